package io.skerry.api.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.wire.GatewayIdentity;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArrivalTimesTest {
  private static final long SECOND = 1_000_000_000;
  private static final GatewayIdentity GATEWAY = new GatewayIdentity(2, 1);

  private Instant now = Instant.ofEpochSecond(100);
  private final ArrivalTimes times = new ArrivalTimes(() -> now);

  @Test
  void requestsThatReadOneTimeGetLaterAndLaterOnes() {
    assertThat(three(times, GATEWAY))
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(nanos -> Math.abs(nanos - 100 * SECOND) < 10_000);
  }

  @Test
  void gatewaysThatReadOneTimeGiveDifferentOnes() {
    List<Long> all = new ArrayList<>();
    for (int slot = 0; slot < 1024; slot++) {
      all.addAll(three(new ArrivalTimes(() -> now), new GatewayIdentity(slot, 1 + slot % 7)));
    }
    assertThat(all).doesNotHaveDuplicates();
  }

  @Test
  void aClockThatIsSetBackIsFollowedWithoutGivingATimeAgain() {
    List<Long> earlier = three(times, GATEWAY);
    now = Instant.ofEpochSecond(160);
    assertThat(times.nextNanos(GATEWAY)).isBetween(160 * SECOND - 5000, 160 * SECOND);
    now = Instant.ofEpochSecond(100);
    List<Long> again = three(times, GATEWAY);
    assertThat(again.getFirst()).isBetween(100 * SECOND - 5000, 100 * SECOND);
    assertThat(again).doesNotContainAnyElementsOf(earlier);
  }

  private static List<Long> three(ArrivalTimes of, GatewayIdentity gateway) {
    return List.of(of.nextNanos(gateway), of.nextNanos(gateway), of.nextNanos(gateway));
  }
}
