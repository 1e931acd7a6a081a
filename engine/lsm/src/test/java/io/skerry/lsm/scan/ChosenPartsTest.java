package io.skerry.lsm.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection.Use;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChosenPartsTest {
  private static final long MINUTE = Duration.ofMinutes(1).toNanos();

  @ParameterizedTest
  @EnumSource(names = {"POINTS", "COUNTERS"})
  void veryManyReplicasOfOneTimeTakeLittleWork(Use use) {
    Points shown = new Points();
    var threads = ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadCpuTime();
    of(50_000, 0, use, ScanGuard.NONE).next(shown);

    // Work that grows with their square takes half a minute.
    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - before))
        .isLessThan(Duration.ofSeconds(3));
    assertThat(shown.size()).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"POINTS", "COUNTERS"})
  void theChoiceAmongReplicasCanBeCancelled(Use use) {
    var checks = new AtomicInteger();
    ScanGuard guard =
        () -> {
          // Each copy is read after one check.
          if (checks.incrementAndGet() > 150) {
            throw new CancellationException();
          }
        };

    assertThatThrownBy(() -> of(100, 10 * MINUTE, use, guard).next(new Points()))
        .isInstanceOf(CancellationException.class);
  }

  /** Each has one sample. */
  private static ChosenParts of(int replicas, long stepNanos, Use use, ScanGuard guard) {
    List<Slice> marks = new ArrayList<>(List.of(Slice.EMPTY));
    List<Parts> copies = new ArrayList<>(List.of(partsOf(new Points())));
    for (int replica = 0; replica < replicas; replica++) {
      Points sample = new Points();
      sample.addFloat(replica * stepNanos, replica);
      marks.add(Slice.of(new byte[] {0, 2, 'a', -1}));
      copies.add(partsOf(sample));
    }
    return new ChosenParts(
        marks, copies, new ReplicaChoice(MINUTE, use), 0, replicas * stepNanos, guard);
  }

  private static Parts partsOf(Points all) {
    return new Parts() {
      private boolean given;

      @Override
      public boolean next(Points into) {
        into.clear();
        if (!given) {
          into.addAll(all);
        }
        given = true;
        return into.size() > 0;
      }

      @Override
      public void rewind() {
        given = false;
      }
    };
  }
}
