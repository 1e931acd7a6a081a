package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.wire.RegionOrder;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.StorageSettings;
import io.skerry.write.Room;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A region that is flooded, or cannot flush, leaves the others their reads and writes. */
class FloodNeighboursTest {
  private static final long BUDGET = 1 << 20;
  private static final StorageSettings SETTINGS =
      StorageSettings.tiny()
          .withWriteBufferBytes(BUDGET)
          .withSpillBytes(0)
          .withFlushAge(Duration.ofHours(1));

  @Test
  void calmRegionsAreReadAtOnceAfterAFailoverToANodeWithAFlood() {
    Rig rig = new Rig(1, 7, SETTINGS);
    IntStream.range(4, 7).forEach(region -> rig.move(region, "s2"));
    // No flush ends, so a replay that must wait for one never does.
    rig.world.store().failPuts(_ -> true);
    IntStream.range(0, 7).forEach(region -> fill(rig, region, region % 4 == 0 ? 44 : 10));

    rig.host("s1").losePower();
    IntStream.range(0, 4)
        .forEach(region -> rig.order("s2", new RegionOrder.Lead(region, 2, Optional.empty())));
    rig.runMillis(1_000);

    for (int region = 1; region < 7; region++) {
      assertThat(rig.read("s2", region, false)).contains(rig.sender.written(region));
    }
    assertThat(rig.memory("s2").creditBytes()).isPositive();

    rig.world.store().failPuts(_ -> false);
    rig.await("the flood's replay", () -> rig.node("s2").regions().get(0).settled());
    rig.await("the loan's return", () -> rig.memory("s2").used() < BUDGET * 6 / 10);
    rig.assertWhole(0);
  }

  @Test
  void aRegionThatIsStuckInItsReplayLeavesRoomForALaterOne() {
    Rig rig = new Rig(4, 5, SETTINGS);
    rig.move(4, "s3");
    rig.world.store().failPuts(key -> key.startsWith(ObjectKeys.prefix(0)));
    rig.write(0, 300, 10_000);
    rig.host("s1").losePower();
    IntStream.range(0, 4).forEach(region -> rig.lead("s2", region));
    rig.runMillis(5_000);

    rig.write(4, 1, 0);
    rig.host("s3").losePower();
    rig.lead("s2", 4);
    rig.runMillis(1_000);
    assertThat(rig.read("s2", 4, false)).contains(rig.sender.written(4));
  }

  @Test
  void calmBuffersAreFlushedForTheReplayOfARegionThatCannotFlush() {
    Rig rig = new Rig(2, 22, SETTINGS);
    IntStream.range(2, 22).forEach(region -> rig.move(region, "s2"));
    rig.world.store().failPuts(key -> key.startsWith(ObjectKeys.prefix(0)));
    fill(rig, 0, 85);
    IntStream.range(2, 22).forEach(region -> fill(rig, region, 2));

    rig.host("s1").losePower();
    IntStream.range(0, 2)
        .forEach(region -> rig.order("s2", new RegionOrder.Lead(region, 2, Optional.empty())));
    rig.runMillis(10_000);
    assertThat(rig.read("s2", 0, false)).contains(rig.sender.written(0));
  }

  @Test
  void aReplayThatDoesNotFitBringsNoStormOfFlushes() {
    assertThat(flushesBesideAStuckReplay(200, 1_000, 10_000)).isLessThan(30);
  }

  @Test
  void flushesThatGainAReplayNothingDoNotKeepASlowStoreBusy() {
    double most = 4 * 60; // Each slot takes a second over a flush.
    assertThat(flushesBesideAStuckReplay(500, 1_500, 60_000)).isLessThan(most * 5 / 6);
  }

  private static double flushesBesideAStuckReplay(int callMillis, int padding, int forMillis) {
    Rig rig = new Rig(5, 22, SETTINGS);
    IntStream.range(2, 22).forEach(region -> rig.move(region, "s2"));
    refuseRegionsBelow(rig, 1);
    fill(rig, 0, 85);
    rig.write(0, 100, (int) BUDGET / 400);
    IntStream.range(2, 22).forEach(region -> fill(rig, region, 2));
    rig.host("s1").losePower();
    IntStream.range(0, 2).forEach(region -> rig.lead("s2", region));
    rig.world.store().setLatency(Duration.ofMillis(callMillis));
    rig.keepWriting(50, () -> rig.sender.write(rig.world.random().nextInt(2, 22), padding));
    rig.runMillis(20_000);

    double before = rig.metric("s2", "flushes_total");
    rig.runMillis(forMillis);
    assertThat(rig.node("s2").regions().get(0).settled()).isFalse();
    return rig.metric("s2", "flushes_total") - before;
  }

  @Test
  void aRefusedRegionIsTriedAgainAmongEndlessSmallFlushes() {
    Rig rig = new Rig(6, 22, SETTINGS);
    refuseRegionsBelow(rig, 1);
    fill(rig, 0, 13);
    rig.world.store().setLatency(Duration.ofMillis(100));
    rig.keepWriting(
        200,
        () -> {
          for (int region = 1; region < 22; region++) {
            rig.sender.write(region);
            rig.askToFlush(region);
          }
        });
    rig.runMillis(5_000);

    refuseRegionsBelow(rig, 0);
    rig.runMillis(5_000);
    assertThat(rig.manifest(0).files()).isNotEmpty();
  }

  @Test
  void regionsThatFailSlowlyLeaveTheOthersTheirTurns() {
    Rig rig = new Rig(7, 13, SETTINGS);
    refuseRegionsBelow(rig, 12);
    rig.world.store().setLatency(Duration.ofSeconds(2));
    for (int region = 0; region < 12; region++) {
      fill(rig, region, 3);
      rig.askToFlush(region);
    }
    for (int round = 0; round < 2; round++) {
      int files = rig.manifest(12).files().size();
      fill(rig, 12, 5);
      rig.askToFlush(12);
      rig.world.await(
          "a flush", Duration.ofMinutes(2), () -> rig.manifest(12).files().size() > files);
    }
  }

  @Test
  void aRegionThatHasRestedFlushesAheadOfThoseThatKeepFailing() {
    Rig rig = besideSmallRegionsThatFailSlowly();
    awaitFlush(rig, 12, Duration.ofSeconds(10));
    rig.runMillis(30_000);
    awaitFlush(rig, 12, Duration.ofSeconds(4));
  }

  @Test
  void aBusyRegionKeepsFlushingBesideSmallOnesThatFailSlowly() {
    Rig rig = besideSmallRegionsThatFailSlowly();
    for (int round = 0; round < 10; round++) {
      awaitFlush(rig, 12, Duration.ofSeconds(10));
      rig.runMillis(500L * round);
    }
  }

  @Test
  void aBusyRegionKeepsFlushingWhileSmallFlushesSucceedBetweenSlowFailures() {
    Rig rig = new Rig(9, 14, SETTINGS);
    refuseRegionsBelow(rig, 12);
    rig.world.store().delayPuts(ofRegionsBelow(12), Duration.ofSeconds(4));
    for (int region = 0; region < 12; region++) {
      rig.write(region, 1, 0);
      rig.askToFlush(region);
    }
    rig.keepWriting(
        1_000,
        () -> {
          rig.sender.write(13);
          rig.askToFlush(13);
        });
    rig.runMillis(20_000);
    for (int round = 0; round < 5; round++) {
      fill(rig, 12, 10);
      long last = rig.log.state(12).nextSequence() - 1;
      rig.askToFlush(12);
      rig.world.await(
          "a flush",
          Duration.ofSeconds(10),
          () -> rig.log.state(12).checkpoint().sequence() >= last);
    }
  }

  @Test
  void aRegionThatFailedOnceGetsItsTurnAmongRefusedOnesWithSeveralBuffers() {
    Rig rig = new Rig(10, 10, SETTINGS);
    refuseRegionsBelow(rig, 8);
    rig.world.store().delayPuts(ofRegionsBelow(8), Duration.ofSeconds(2));
    for (int buffer = 0; buffer < 3; buffer++) {
      for (int region = 0; region < 8; region++) {
        rig.write(region, 1, 0);
        rig.askToFlush(region);
      }
      rig.runMillis(1_000);
    }
    rig.keepWriting(
        2_000,
        () -> {
          rig.sender.write(9, (int) BUDGET / 100);
          rig.askToFlush(9);
        });
    rig.runMillis(20_000);

    var uploads = new AtomicInteger();
    Predicate<String> first =
        key ->
            key.startsWith(ObjectKeys.prefix(8))
                && key.endsWith(".data")
                && uploads.incrementAndGet() == 1;
    rig.world.store().failPuts(ofRegionsBelow(8).or(first));
    rig.write(8, 1, 0);
    rig.askToFlush(8);
    rig.world.await("a retry", Duration.ofSeconds(15), () -> !rig.manifest(8).files().isEmpty());
    assertThat(uploads).hasValue(2);
  }

  @Test
  void quickFailuresDoNotCostARegionARoundOfTheSlowOnesEach() {
    Rig rig = new Rig(11, 20, SETTINGS);
    refuseRegionsBelow(rig, 18);
    rig.world.store().delayPuts(ofRegionsBelow(18), Duration.ofSeconds(2));
    for (int region = 0; region < 18; region++) {
      rig.write(region, 1, 0);
      rig.askToFlush(region);
    }
    rig.keepWriting(
        2_000,
        () -> {
          rig.sender.write(19, (int) BUDGET / 100);
          rig.askToFlush(19);
        });
    rig.runMillis(20_000);

    var uploads = new AtomicInteger();
    Predicate<String> firstSix =
        key ->
            key.startsWith(ObjectKeys.prefix(18))
                && key.endsWith(".data")
                && uploads.incrementAndGet() <= 6;
    rig.world.store().failPuts(ofRegionsBelow(18).or(firstSix));
    rig.write(18, 1, 0);
    rig.askToFlush(18);
    rig.world.await("a file", Duration.ofSeconds(20), () -> !rig.manifest(18).files().isEmpty());
  }

  private static Rig besideSmallRegionsThatFailSlowly() {
    Rig rig = new Rig(8, 13, SETTINGS);
    refuseRegionsBelow(rig, 12);
    rig.world.store().setLatency(Duration.ofMillis(500));
    for (int region = 0; region < 12; region++) {
      rig.write(region, 1, 0);
      rig.askToFlush(region);
    }
    rig.world.await(
        "a failure of each",
        Duration.ofMinutes(1),
        () -> rig.metric("s1", "store_failures_total") >= 12);
    return rig;
  }

  private static void awaitFlush(Rig rig, int region, Duration within) {
    double flushes = rig.metric(rig.owner(region), "flushes_total");
    fill(rig, region, 10);
    rig.askToFlush(region);
    rig.world.await(
        "a flush", within, () -> rig.metric(rig.owner(region), "flushes_total") > flushes);
  }

  @Test
  void inAnOutageOfTheStoreAFullRegionIsClosedToAllAndStaysReadable() {
    Rig rig = new Rig(3, 4, SETTINGS);
    rig.write(1, 1, 0);
    rig.flush(1);
    rig.world.store().failPuts(_ -> true);
    rig.write(1, 1, 0);
    fill(rig, 0, 45);
    rig.runMillis(3_000);
    for (int step = 0; step < 500 && data(rig, 0).bytes() < BUDGET * 86 / 100; step++) {
      rig.write(0, 1, 2_000);
      rig.runMillis(50);
    }
    assertThat(rig.sender.limitsAtLeaderOf(0))
        .containsExactly(Room.Limit.closing(0, Room.Closure.MEMORY));
    rig.assertWhole(0);
  }

  private static void refuseRegionsBelow(Rig rig, int end) {
    rig.world.store().failPuts(ofRegionsBelow(end));
  }

  private static Predicate<String> ofRegionsBelow(int end) {
    return key -> IntStream.range(0, end).mapToObj(ObjectKeys::prefix).anyMatch(key::startsWith);
  }

  private static void fill(Rig rig, int region, int percent) {
    while (data(rig, region).bytes() < BUDGET * percent / 100) {
      rig.write(region, 1, (int) BUDGET / 400);
    }
  }

  private static RegionData data(Rig rig, int region) {
    return rig.node(rig.owner(region)).regions().get(region).data();
  }
}
