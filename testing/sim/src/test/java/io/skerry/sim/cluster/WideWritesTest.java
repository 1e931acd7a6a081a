package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The seeded part of {@link WideWritesFuzzTest}. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class WideWritesTest {
  private static final int REQUESTS = 8;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void whatAProtocolAcceptsIsReadBack(int protocol) {
    long accepted =
        IntStream.range(0, REQUESTS)
            .filter(seed -> WideWrite.check(choices(protocol, seed)))
            .count();

    assertThat(accepted).isGreaterThanOrEqualTo(REQUESTS / 4);
  }

  static byte[] choices(int protocol, int seed) {
    byte[] choices = new byte[200];
    new Random(1000L * seed + protocol).nextBytes(choices);
    choices[0] = (byte) protocol;
    return choices;
  }
}
