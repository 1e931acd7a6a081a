package io.skerry.api.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArrivalTimesTest {
  private static final long SECOND = 1_000_000_000;

  private Instant now = Instant.ofEpochSecond(100);
  private final ArrivalTimes times = new ArrivalTimes(() -> now);

  @Test
  void requestsThatReadOneTimeGetDifferentOnes() {
    assertThat(LongStream.generate(times::nextNanos).limit(3))
        .containsExactly(100 * SECOND, 100 * SECOND + 1, 100 * SECOND + 2);
  }

  @Test
  void aClockThatIsSetBackIsFollowed() {
    assertThat(times.nextNanos()).isEqualTo(100 * SECOND);
    now = Instant.ofEpochSecond(40);
    assertThat(times.nextNanos()).isEqualTo(40 * SECOND);
  }
}
