package io.skerry.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The figures are what Linux reported at the accept. Only root can make it send SYN cookies. */
final class HandshakeAgeTest {
  /** Without a cookie, with one, and with one but without timestamps. */
  @ParameterizedTest
  @CsvSource({"2, 3031000, 3030", "0, 3374000, 3330", "0, 0, 3130"})
  void aHandshakeThatWasHeldUpIsNeverTakenForShorter(
      int repeats, int roundTripMicros, int tookMillis) {
    assertThat(Sockets.handshake(repeats, roundTripMicros))
        .isGreaterThanOrEqualTo(Duration.ofMillis(tookMillis));
  }

  /** Without a cookie, and with one. */
  @ParameterizedTest
  @ValueSource(ints = {25, 49_000})
  void aPromptHandshakeIsShorterThanAnyClientsPatience(int roundTripMicros) {
    assertThat(Sockets.handshake(0, roundTripMicros)).isLessThan(Duration.ofMillis(100));
  }
}
