package io.skerry.api.write;

import static io.skerry.api.write.ArrivalTimes.SPACED_MAX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.control.wire.GatewayIdentity;
import io.skerry.runtime.http.HttpException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThat(one(times, GATEWAY)).isBetween(160 * SECOND - 5000, 160 * SECOND);
    now = Instant.ofEpochSecond(100);
    List<Long> again = three(times, GATEWAY);
    assertThat(again.getFirst()).isBetween(100 * SECOND - 5000, 100 * SECOND);
    assertThat(again).doesNotContainAnyElementsOf(earlier);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void requestsOfAnySizeShareNoTime(int seed) {
    var random = new Random(seed);
    Set<Long> given = new HashSet<>();
    for (int request = 0; request < 1500; request++) {
      now = now.plusNanos(random.nextInt(4) == 0 ? random.nextInt(20_000_000) - 200_000 : 0);
      int count = List.of(1, 1, 2, 1 + random.nextInt(2 * SPACED_MAX)).get(random.nextInt(4));
      IntToLongFunction run = times.reserve(GATEWAY, "a", count);
      assertThat(run.applyAsLong(0)).isGreaterThan(times.nowNanos() - 5000);
      long gap = count <= SPACED_MAX ? 1_000_000 : 1;
      assertThat(IntStream.range(0, count))
          .allMatch(turn -> given.add(run.applyAsLong(turn)))
          .allMatch(turn -> turn == 0 || run.applyAsLong(turn) - run.applyAsLong(turn - 1) >= gap);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {SPACED_MAX, 100_000})
  void aFloodOfOneSeriesIsRefusedAndDelaysNoPlainSender(int count) {
    assertThatThrownBy(
            () -> IntStream.range(0, 400).forEach(_ -> times.reserve(GATEWAY, "a", count)))
        .isInstanceOfSatisfying(
            HttpException.class, refusal -> assertThat(refusal.status()).isEqualTo(503));
    assertThat(one(times, GATEWAY)).isLessThan(100 * SECOND + 2_000_000);
  }

  @Test
  void aTokenThatFloodsLeavesLanesToAnother() {
    assertThatThrownBy(
            () -> IntStream.range(0, 400).forEach(_ -> times.reserve(GATEWAY, "a", SPACED_MAX)))
        .isInstanceOf(HttpException.class);

    assertThat(times.reserve(GATEWAY, "b", 2).applyAsLong(0)).isLessThan(100 * SECOND + 2_000_000);
  }

  @Test
  void aTokenThatFloodsWithLongRunsLeavesAnotherItsTurn() {
    for (int turn = 0; turn < 100; turn++) {
      assertThatThrownBy(
              () -> IntStream.range(0, 400).forEach(_ -> times.reserve(GATEWAY, "a", 200_000)))
          .isInstanceOf(HttpException.class);
      long last = times.reserve(GATEWAY, "b", SPACED_MAX + 1).applyAsLong(SPACED_MAX);
      assertThat(last).isLessThan(times.nowNanos() + 4 * SECOND);
      now = Instant.EPOCH.plusNanos(last + 2_000_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {SPACED_MAX, 100_000})
  void timesThatAreGivenBackDelayNobody(int count) {
    IntStream.range(0, 400).forEach(_ -> times.reserve(GATEWAY, "a", count).giveBack());

    assertThat(times.reserve(GATEWAY, "a", count).applyAsLong(0))
        .isLessThan(100 * SECOND + 2_000_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void givingBackFreesNoTimeOfAnotherRequest(int seed) {
    var random = new Random(seed);
    Set<Long> kept = new HashSet<>();
    List<ArrivalTimes.Times> refused = new ArrayList<>();
    for (int request = 0; request < 3000; request++) {
      now = now.plusNanos(random.nextInt(400_000));
      int count = random.nextInt(30) == 0 ? SPACED_MAX + 1 : 1 + random.nextInt(100);
      var run = times.reserve(GATEWAY, "t" + random.nextInt(3), count);
      if (random.nextBoolean()) {
        refused.add(run);
      } else {
        assertThat(IntStream.range(0, count)).allMatch(turn -> kept.add(run.applyAsLong(turn)));
      }
      if (refused.size() > 5) {
        refused.remove(random.nextInt(refused.size())).giveBack();
      }
    }
  }

  private static List<Long> three(ArrivalTimes of, GatewayIdentity gateway) {
    return List.of(one(of, gateway), one(of, gateway), one(of, gateway));
  }

  private static long one(ArrivalTimes of, GatewayIdentity gateway) {
    return of.reserve(gateway, "a", 1).applyAsLong(0);
  }
}
