package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.query.protocol.ReadClient;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExportPlacesTest {
  private final ExportPlaces places = new ExportPlaces(32, 32);

  static ReadLimits limits(String token, int concurrentMax) {
    return new ReadLimits(new ReadClient(ReadClient.Rank.DASHBOARD, token, 0), concurrentMax);
  }

  private long takeAll(ReadLimits limits) {
    return IntStream.range(0, 100).filter(_ -> places.tryTake(limits)).count();
  }

  @Test
  void exportsThatWaitForTheirOwnTokenCostOthersNothing() {
    assertThat(takeAll(limits("reports", 2))).isEqualTo(2 + 32);
    assertThat(takeAll(limits("billing", 0))).isEqualTo(30);
  }

  @Test
  void aTokenWithNoneGetsOneThoughAnotherHasTakenAll() {
    assertThat(takeAll(limits("greedy", 0))).isEqualTo(32);
    assertThat(IntStream.range(0, 100).mapToLong(n -> takeAll(limits("t" + n, 0))).sum())
        .isEqualTo(16);
    places.release(limits("t0", 0));
    assertThat(takeAll(limits("greedy", 0))).isZero();
    assertThat(takeAll(limits("late", 0))).isEqualTo(1);
  }
}
