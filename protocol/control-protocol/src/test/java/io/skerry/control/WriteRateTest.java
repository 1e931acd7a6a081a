package io.skerry.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class WriteRateTest {
  private static final long MB = 1_000_000;

  private static WriteRate after(long inherited, int seconds, IntToLongFunction bytesInSecond) {
    var rate = new WriteRate(0, inherited, 0);
    long count = 0;
    for (int second = 1; second <= seconds; second++) {
      count += bytesInSecond.applyAsLong(second);
      rate.sample(count, second * 1_000_000_000L);
    }
    return rate;
  }

  @Test
  void aBurstLeavesNoTraceAndALastingRiseCounts() {
    assertThat(after(MB, 104, second -> second > 100 ? 50 * MB : MB).perSecond()).isEqualTo(MB);

    WriteRate risen = after(MB, 160, second -> second > 100 ? 50 * MB : MB);
    assertThat(risen.perSecond()).isGreaterThan(45 * MB);
    assertThat(risen.steadyPerSecond()).isEqualTo(50 * MB);
  }

  @Test
  void aRegionThatIsWrittenOnAClockGetsItsRateAndKeepsItAfterAMove() {
    IntToLongFunction clocked = second -> second % 10 == 0 ? 10 * MB : 0;

    assertThat(after(0, 405, clocked).perSecond()).isBetween(MB * 8 / 10, MB * 12 / 10);
    assertThat(after(MB, 125, clocked).perSecond()).isBetween(MB / 2, MB * 12 / 10);
    assertThat(after(MB, 405, clocked).steadyPerSecond()).isZero();
  }
}
