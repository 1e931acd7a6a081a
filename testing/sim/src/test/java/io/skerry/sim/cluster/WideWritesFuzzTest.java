package io.skerry.sim.cluster;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.provider.MethodSource;

/** Off unless it is run as {@code docs/testing.md} says, since its agent would slow other tests. */
@EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
final class WideWritesFuzzTest {
  static Stream<byte[]> seeds() {
    return IntStream.range(0, 60).mapToObj(seed -> WideWritesTest.choices(seed % 6, seed));
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "10m")
  void whatIsAcceptedIsReadBack(byte[] choices) {
    if (choices != null) {
      // A timeout by annotation would count the whole run.
      var _ = assertTimeoutPreemptively(Duration.ofMinutes(2), () -> WideWrite.check(choices));
    }
  }
}
