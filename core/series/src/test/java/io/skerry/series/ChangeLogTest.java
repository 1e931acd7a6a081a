package io.skerry.series;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  private static final long DAY = 86_400_000_000_000L;

  private final ChangeLog log = new ChangeLog();

  private record Held(ChangeLog.Version version, int writes) {}

  @Test
  void twoVersionsDifferByJustTheWritesBetweenThemWhicheverOthersAreReleased() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      List<Held> held = new ArrayList<>();
      for (int writes = 0; writes < 50; writes++) {
        for (int more = random.nextInt(3); more > 0; more--) {
          held.add(new Held(log.now(0), writes));
        }
        if (held.size() > 2 && random.nextBoolean()) {
          held.remove(random.nextInt(held.size())).version.release();
        }
        write(writes * 37 % 50);
      }
      Held one = held.get(random.nextInt(held.size()));
      Held other = held.get(random.nextInt(held.size()));
      ChangedTimes times = one.version.differenceFrom(other.version, false).orElseThrow();
      for (int write = 0; write < 50; write++) {
        assertThat(covers(times, write * 37 % 50))
            .isEqualTo((write < one.writes) != (write < other.writes));
      }
      var all =
          one.version.differencesFrom(held.stream().map(Held::version).collect(toSet()), false);
      for (Held each : held) {
        for (int write = 0; write < 50; write++) {
          assertThat(covers(all.get(each.version), write * 37 % 50))
              .isEqualTo((write < one.writes) != (write < each.writes));
        }
      }
      held.forEach(each -> each.version.release());
      log.record(_ -> fail("nothing is kept while no version is held"));
    }
  }

  @Test
  void anyNumberOfTimesAreCoveredByFewRanges() {
    for (int seed = 0; seed < 64; seed++) {
      int shift = seed;
      long[] added = new Random(seed).longs(2000).map(nanos -> nanos >> shift).toArray();
      added[0] = Long.MIN_VALUE;
      added[1] = Long.MAX_VALUE;
      var times = new ChangedTimes();
      for (long nanos : added) {
        times.add(nanos, nanos);
        assertThat(times.size()).isLessThan(64);
      }
      for (long nanos : added) {
        assertThat(covers(times, nanos)).isTrue();
      }
    }
  }

  @Test
  void aLatePointAmongLiveOnesLeavesTheMonthsBetweenAlone() {
    var times = new ChangedTimes();
    times.add(10 * DAY, 10 * DAY);
    new Random(1).longs(10_000, 400 * DAY, 401 * DAY).forEach(nanos -> times.add(nanos, nanos));

    assertThat(times.maxNanos(0)).isEqualTo(10 * DAY);
    assertThat(times.minNanos(1)).isGreaterThanOrEqualTo(400 * DAY);
  }

  @Test
  void onlyAReadOfAPairHeedsItsReach() {
    ChangeLog.Version first = log.now(10);
    write(100);
    ChangeLog.Version second = log.now(10);
    ChangeLog.Version third = log.now(20);

    assertThat(covers(second.differenceFrom(first, true).orElseThrow(), 90)).isTrue();
    assertThat(covers(third.differenceFrom(first, false).orElseThrow(), 99)).isFalse();
    assertThat(third.differenceFrom(second, true)).isEmpty();
  }

  @Test
  void nothingIsKnownOfAnotherCopyOrAReleasedVersion() {
    ChangeLog.Version first = log.now(0);
    assertThat(first.differenceFrom(new ChangeLog().now(0), false)).isEmpty();

    first.release();
    assertThat(first.tryHold()).isFalse();
    assertThat(log.now(0).differenceFrom(first, false)).isEmpty();
  }

  private void write(long nanos) {
    log.record(times -> times.add(nanos, nanos));
  }

  private static boolean covers(ChangedTimes times, long nanos) {
    return IntStream.range(0, times.size())
        .anyMatch(range -> times.minNanos(range) <= nanos && nanos <= times.maxNanos(range));
  }
}
