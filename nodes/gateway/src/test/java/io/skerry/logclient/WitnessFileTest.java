package io.skerry.logclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.base.codec.StoredFormat;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessFileTest {
  private static final long PATIENCE_NANOS = 50_000_000;

  private final SimWorld world = new SimWorld(1, SimWorld.spec(2, 2, 3));
  private final SimHost host = world.addHost(Role.GATEWAY, "g1");
  private final WitnessFile file =
      host.start(context -> new WitnessFile(context, new LogClient(context)));
  private final List<Long> released = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 20, 45})
  void eachTaskRunsOnceAndOnlyWhenTheFileHasItsCommit(int writeMillis) {
    world.runFor(Duration.ofSeconds(1));
    host.disk().setWriteCost(Duration.ofMillis(writeMillis));
    for (long next = 1; next <= 2000; next++) {
      long task = next;
      long index = 1 + task / 3;
      host.post(
          () -> {
            file.witness(List.of(new CommitPoint(0, 1, index)));
            Runnable check =
                () -> {
                  assertThat(indexOnDisk()).isGreaterThanOrEqualTo(index);
                  released.add(task);
                };
            if (world.chance(0.7)) {
              file.whenWrittenOnAnyThread(check);
            } else {
              file.whenWritten(check);
            }
          });
      world.runFor(Duration.ofNanos(world.random().nextLong(1L << world.random().nextInt(1, 24))));
    }
    world.runFor(Duration.ofSeconds(1));
    assertThat(released.stream().sorted())
        .isEqualTo(LongStream.rangeClosed(1, 2000).boxed().toList());
  }

  @Test
  void aDiskThatHangsHoldsNoTaskForLong() {
    world.runFor(Duration.ofSeconds(1));
    host.disk().setWriteCost(Duration.ofHours(1));
    for (long next = 1; next <= 5; next++) {
      long index = next;
      host.post(
          () -> {
            file.witness(List.of(new CommitPoint(0, 1, index)));
            file.whenWrittenOnAnyThread(() -> released.add(index));
          });
      world.await("the task", Duration.ofNanos(2 * PATIENCE_NANOS), () -> released.contains(index));
    }
  }

  private long indexOnDisk() {
    Slice bytes = new ByteReader(Slice.of(host.disk().image().files().get("witness"))).readSized();
    var format = StoredFormat.of("skerry-witness", 1, WitnessFile.Content.class);
    return format.decode(bytes).commits().getFirst().index();
  }
}
