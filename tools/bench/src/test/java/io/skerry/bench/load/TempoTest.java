package io.skerry.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TempoTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void burstsKeepTheMean() {
    Tempo tempo = new Tempo(200, 600);

    assertThat(tempo.requestsWithin(2 * SECOND)).isEqualTo(1_200);
    assertThat(tempo.requestsWithin(3 * SECOND)).isEqualTo(1_300);
    assertThat(tempo.requestsWithin(31 * SECOND)).isEqualTo(6_600);
    assertThat(tempo.nanosUntil(1_300)).isEqualTo(3 * SECOND);
    assertThat(tempo.nanosUntil(6_600)).isEqualTo(31 * SECOND);
  }

  @Test
  void equalRatesGiveAnEvenFlow() {
    Tempo tempo = new Tempo(4, 4);

    for (int request = 0; request < 100; request++) {
      assertThat(tempo.nanosUntil(request)).isEqualTo(request * SECOND / 4);
    }
  }
}
