package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.LogMessage;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.region.Region;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimNetwork;
import io.skerry.write.Room;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayTest {
  private static final long BUDGET = StorageSettings.tiny().writeBufferBytes();

  @Test
  void aCrashAtEachStepOfAFlushAppliesEachEntryOnce() {
    boolean flushed = false;
    for (int micros = 0; !flushed; micros += 40) {
      Rig rig = new Rig(1, 1);
      rig.write(0, 5, 0);
      rig.flush(0);
      rig.write(0, 5, 0);
      rig.askToFlush(0);
      rig.world.runFor(Duration.ofNanos(micros * 1_000L));
      flushed = rig.node("s1").regions().get(0).data().checkpoint().version() == 2;
      rig.host("s1").losePower();
      rig.lead("s2", 0);
      rig.write(0, 2, 0);
      rig.assertWhole(0);
    }
  }

  @Test
  void aRegionMayBeDroppedOrClaimedWhileAnotherThreadLoadsItsPage() {
    for (long seed = 0; seed < 10; seed++) {
      Rig rig = new Rig(seed, 1);
      rig.write(0, 200, 100);
      rig.world.setSlowJobChance(0.3);
      rig.order("s3", new RegionOrder.Follow(0));
      rig.runMillis(1 + seed);
      rig.order("s3", new RegionOrder.Drop(0));

      rig.move(0, "s2");

      rig.assertWhole(0);
      rig.await("the dropped follower's memory", () -> rig.memory("s3").used() == 0);
    }
  }

  @Test
  void aBacklogOfManyBudgetsOpensWithinTheBudgetAndTakesWritesAtOnce() {
    Rig rig = new Rig(2, 2);
    rig.world.store().failPuts(_ -> true);
    int huge = (int) BUDGET / 8;
    for (int i = 0; i < 25; i++) {
      for (int region = 0; region < 2; region++) {
        rig.write(region, 1, huge);
        rig.write(region, 8, 0);
      }
    }
    assertThat(rig.log.entries(0).stream().mapToLong(Slice::length).sum())
        .as("half of the backlog")
        .isGreaterThan(3 * BUDGET);
    assertThat(rig.memory("s1").used()).isLessThan(BUDGET + 3L * huge);
    rig.host("s1").losePower();
    rig.world.store().failPuts(_ -> false);
    rig.world.setSlowJobChance(0.3);

    rig.lead("s2", 0);
    rig.lead("s2", 1);
    rig.write(0, 1, 0);
    RegionData data = rig.node("s2").regions().get(0).data();
    assertThat(data.applied()).as("entries applied at the first acknowledgement").isLessThan(200);
    rig.await(
        "the replay",
        () -> {
          assertThat(rig.memory("s2").used()).isLessThan(BUDGET + 3L * huge);
          return rig.node("s2").regions().all().stream().allMatch(Region::settled);
        });
    rig.assertWhole(0);
    rig.assertWhole(1);
  }

  @Test
  void writesThatQueueBehindAReplayWakeNoWaitingRead() {
    Rig rig = new Rig(1, 1);
    rig.write(0, 5, 0);
    var heldUp = new AtomicBoolean(true);
    rig.world
        .network()
        .addFilter(
            (_, _, message) ->
                !(heldUp.get() && message instanceof LogMessage.Read read && read.replay()));
    rig.host("s1").kill();
    rig.lead("s2", 0);
    var woken = new AtomicBoolean();
    rig.node("s2").regions().get(0).data().await(() -> woken.set(true));

    rig.write(0, 5, 0);
    rig.runMillis(2_000);
    assertThat(woken).isFalse();

    heldUp.set(false);
    rig.await("the replay", woken::get);
    rig.assertWhole(0);
  }

  @Test
  void aFloodedRegionLeavesTheRoomToReplaysThatCanFinish() {
    Rig rig = new Rig(2, 8, StorageSettings.tiny().withFlushAge(Duration.ofHours(1)));
    rig.move(0, "s2");
    IntStream.range(4, 8).forEach(region -> rig.move(region, "s2"));
    // No flush ends, so a replay that must wait for one never does.
    rig.world.store().failPuts(_ -> true);
    fill(rig, 0, BUDGET * 48 / 100);
    fill(rig, 1, BUDGET * 40 / 100);
    fill(rig, 2, BUDGET * 11 / 100);
    fill(rig, 3, BUDGET * 11 / 100);

    rig.host("s1").losePower();
    IntStream.range(1, 4)
        .forEach(region -> rig.order("s2", new RegionOrder.Lead(region, 2, Optional.empty())));
    rig.runMillis(1_000);
    for (int region : List.of(2, 3)) {
      assertThat(rig.read("s2", region, false)).contains(rig.sender.written(region));
    }
    assertThat(rig.node("s2").regions().get(1).settled()).isFalse();

    rig.world.store().failPuts(_ -> false);
    rig.await("the flood's replay", () -> rig.node("s2").regions().get(1).settled());
    rig.assertWhole(1);
  }

  @Test
  void theShortestReplaysOfLeadersComeFirstAndFollowersLast() {
    Rig rig = new Rig(1, 4, StorageSettings.tiny().withFlushAge(Duration.ofHours(1)));
    List<Integer> parts = List.of(120, 40, 80, 40);
    IntStream.range(0, 4).forEach(region -> rig.write(region, parts.get(region), 100));
    List<Integer> laterPages = new ArrayList<>();
    rig.world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof LogMessage.Read read
                  && read.replay()
                  && read.fromSequence() > 1) {
                laterPages.add(read.region());
              }
              return true;
            });
    rig.world.network().delay("l1", LogMessage.Entries.class, Duration.ofMillis(20));
    rig.host("s1").losePower();

    IntStream.range(0, 3)
        .forEach(region -> rig.order("s2", new RegionOrder.Lead(region, 2, Optional.empty())));
    rig.order("s2", new RegionOrder.Follow(3));
    rig.runMillis(1);
    rig.await(
        "the replays", () -> rig.node("s2").regions().all().stream().allMatch(Region::settled));

    // While one's page is loaded, the next in rank is asked for.
    assertThat(laterPages.subList(0, laterPages.lastIndexOf(1))).containsOnly(1, 2);
    assertThat(laterPages.subList(0, laterPages.lastIndexOf(2))).doesNotContain(3);
  }

  private static void fill(Rig rig, int region, long bytes) {
    RegionData data = rig.node(rig.owner(region)).regions().get(region).data();
    while (data.bytes() < bytes) {
      rig.write(region, 1, (int) BUDGET / 400);
    }
  }

  @Test
  void aReplayWaitsBrieflyForTheNodesOtherFailovers() {
    Rig rig = new Rig(3, 3);
    rig.move(2, "s2");
    rig.write(0, 5, 0);
    rig.write(1, 5, 0);
    rig.flush(1);
    rig.host("s1").losePower();
    rig.world.store().cutOff("s2", true);
    rig.order("s2", new RegionOrder.Lead(1, 2, Optional.empty()));
    rig.lead("s2", 0);

    rig.write(0, 1, 0);
    rig.runMillis(500);
    Region claimed = rig.node("s2").regions().get(0);
    assertThat(claimed.data().applied()).isZero();
    rig.runMillis(1_500);
    assertThat(claimed.settled()).isTrue();
    assertThat(rig.leads("s2", 1)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"the replay ends", "the log is full", "ten seconds pass"})
  void flushesForTheLogWaitForAFailoversReplayUntil(String what) {
    Rig rig = new Rig(4, 2, StorageSettings.tiny().withFlushAge(Duration.ofHours(1)));
    rig.move(1, "s2");
    rig.write(0, 3, 0);
    rig.write(1, 3, 0);
    SimNetwork.Filter slow = (_, _, m) -> !(m instanceof LogMessage.Read r) || r.maxBytes() == 0;
    rig.world.network().addFilter(slow);
    rig.host("s1").losePower();
    rig.lead("s2", 0);
    assertThat(flushesForLog(rig)).isFalse();

    switch (what) {
      case "the replay ends" -> {
        rig.world.network().removeFilter(slow);
        rig.await("the replay", rig.node("s2").regions().get(0)::settled);
      }
      case "the log is full" -> rig.host("l1").post(() -> rig.log.reportPressure(1));
      default -> rig.runMillis(10_000);
    }
    assertThat(flushesForLog(rig)).isTrue();
  }

  private static boolean flushesForLog(Rig rig) {
    rig.host("l1").post(() -> rig.log.askToFlush(1));
    rig.runMillis(500);
    return rig.log.state(1).checkpoint().sequence() > 0;
  }

  @Test
  void aRegionTakesWritesHoweverLongItsReplayWaitsForTheLog() {
    Rig rig = new Rig(4, 1);
    rig.write(0, 3, 0);
    SimNetwork.Filter slow = (_, _, m) -> !(m instanceof LogMessage.Read r) || r.maxBytes() == 0;
    rig.world.network().addFilter(slow);
    rig.host("s1").losePower();
    rig.lead("s2", 0);
    for (int second = 0; second < 20; second++) {
      rig.runMillis(1_000);
      assertThat(rig.sender.offer(0, (int) BUDGET / 16)).as("second " + second).isTrue();
    }
    assertThat(rig.node("s2").regions().get(0).data().applied()).isZero();
    rig.world.network().removeFilter(slow);
    rig.runMillis(4_000);
    rig.assertWhole(0);
  }

  @Test
  void aRegionThatIsDamagedOnEveryReplicaTakesNoWritesAndHoldsUpNoOther() {
    Rig rig = new Rig(4, 5);
    IntStream.range(0, 5).forEach(region -> rig.write(region, 3, 0));
    IntStream.range(0, 4).forEach(region -> rig.log.setDamaged(region, true));
    rig.host("s1").losePower();
    IntStream.range(0, 5).forEach(region -> rig.lead("s2", region));
    rig.runMillis(1_000);

    assertThat(rig.sender.offer(0, 0)).isFalse();
    assertThat(rig.sender.limitsAtLeaderOf(0))
        .contains(Room.Limit.closing(0, Room.Closure.UNREADABLE));
    rig.write(4, 1, 0);
    rig.assertWhole(4);

    rig.log.setDamaged(0, false);
    rig.runMillis(4_000);
    assertThat(rig.sender.offer(0, 0)).isTrue();
  }

  @Test
  void aReadAfterEachAcknowledgementSeesItThoughTheTargetsReplayIsLate() {
    Rig rig = new Rig(3, 1);
    rig.world
        .network()
        .addFilter((_, _, m) -> !(m instanceof LogMessage.Entries) || rig.world.chance(0.5));
    for (int round = 0; round < 30; round++) {
      rig.write(0, 3, 0);
      String next = round % 2 == 0 ? "s2" : "s1";
      String last = rig.owner(0);
      rig.lead(next, 0);
      rig.write(0, 1, 0);
      assertThat(rig.read(last, 0, false)).isEmpty();
      rig.order(last, new RegionOrder.Drop(0));
      rig.await("an answer", () -> rig.node(next).regions().get(0) != null);
      var seen = rig.read(next, 0, false);
      while (seen.isEmpty()) {
        seen = rig.read(next, 0, false);
      }
      assertThat(seen).contains(rig.sender.written(0));
    }
  }

  @Test
  void aFollowerShowsAGrowingPrefixThroughFlushesMovesAndTrims() {
    for (long seed = 0; seed < 5; seed++) {
      Rig rig = new Rig(seed, 1);
      rig.order("s3", new RegionOrder.Follow(0));
      rig.runMillis(200);
      rig.world.network().setFaults(new SimNetwork.Faults(0.01, 0.05, 0.05, 30));
      rig.keepWriting(10, () -> rig.sender.write(0, 500));
      long shown = 0;
      for (int round = 0; round < 60; round++) {
        rig.runMillis(40);
        if (round % 20 == 5) {
          rig.move(0, rig.owner(0).equals("s1") ? "s2" : "s1");
        } else if (round % 20 == 15) {
          rig.host("s3").pause();
          rig.runMillis(100);
          rig.flush(0);
          rig.host("s3").resume();
        }
        long now = rig.read("s3", 0, true).orElse(shown);
        assertThat(now).isGreaterThanOrEqualTo(shown);
        shown = now;
      }
      rig.stopWriting();
      rig.runMillis(3_000);
      assertThat(rig.read("s3", 0, true)).contains(rig.sender.written(0));
      assertThat(rig.read("s3", 0, false)).isEmpty();
    }
  }

  @Test
  void aFollowerThatIsShortOfMemoryHasItsLeadersFlush() {
    Rig rig = new Rig(4, 8, StorageSettings.tiny().withFlushAge(Duration.ofHours(1)));
    for (int region = 0; region < 8; region++) {
      rig.order("s3", new RegionOrder.Follow(region));
      if (region % 2 == 0) {
        rig.move(region, "s2");
      }
    }
    for (int round = 0; round < 20; round++) {
      for (int region = 0; region < 8; region++) {
        rig.write(region, 1, 1_000);
      }
    }
    rig.runMillis(5_000);
    assertThat(rig.memory("s3").used()).isLessThan(BUDGET / 2);
    for (int region : List.of(0, 3, 7)) {
      assertThat(rig.read("s3", region, true)).contains(20L);
    }
  }
}
