package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Sighting;
import io.skerry.storage.region.Leader;
import io.skerry.storage.region.PeerMessage;
import io.skerry.storage.services.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MoveTest {
  @Test
  void backAndForthWithFlushesLosesNothingAndPausesBriefly() {
    Rig rig = new Rig(1, 1);
    rig.keepWriting(2, () -> rig.sender.write(0));
    for (int move = 0; move < 40; move++) {
      rig.runMillis(30);
      if (move % 3 == 0) {
        rig.askToFlush(0);
        rig.runMillis(move % 5);
      }
      rig.move(0, move % 2 == 0 ? "s2" : "s1");
    }
    rig.stopWriting();
    rig.assertWhole(0);
    assertThat(rig.log.state(0).checkpoint().version()).isGreaterThan(5);
    assertThat(rig.sender.longestWait(0)).isLessThan(Duration.ofMillis(70));
    assertThat(rig.memory("s2").used()).isZero();
  }

  @Test
  void aRegionThatFlushesFasterThanItsManifestsLoadStillMoves() {
    Rig rig = new Rig(1, 1);
    rig.world.store().delayGets(key -> key.startsWith("manifests/"), Duration.ofMillis(300));
    rig.keepWriting(2, () -> rig.sender.write(0));
    for (int flush = 0; flush < 80 && !rig.owner(0).equals("s2"); flush++) {
      rig.askToFlush(0);
      rig.runMillis(100);
      if (flush == 2) {
        rig.order("s2", rig.takeOver(0));
      }
    }
    rig.awaitLeader("s2", 0);
    rig.stopWriting();
    rig.assertWhole(0);
  }

  @Test
  void aBurstOfMovesLeavesTheTargetOneReplayToOweAtATime() {
    Rig rig = new Rig(1, 8, StorageSettings.tiny().withFlushAge(Duration.ofHours(1)));
    List<Integer> regions = IntStream.range(0, 8).boxed().toList();
    regions.forEach(region -> rig.write(region, 40, 100));
    rig.world.network().delay("l1", LogMessage.Entries.class, Duration.ofMillis(400));

    regions.forEach(region -> rig.order("s2", rig.takeOver(region)));
    var mostOwed = new LongAccumulator(Math::max, 0);
    rig.await(
        "the moves",
        () -> {
          mostOwed.accumulate(
              rig.node("s2").regions().all().stream()
                  .filter(region -> region.role() instanceof Leader leader && leader.replaying())
                  .count());
          return regions.stream().allMatch(region -> rig.leads("s2", region));
        });

    assertThat(mostOwed.get()).isOne();
    rig.world.network().heal();
    regions.forEach(rig::assertWhole);
  }

  /** A log that is rolled back to before a move knows of no other node to ask. */
  @Test
  void aFormerLeaderTestifiesThatItWasReplaced() {
    Rig rig = new Rig(3, 1);
    rig.write(0, 3, 0);
    long next = rig.log.state(0).epoch() + 1;
    // So that it hears of the move only from its successor.
    rig.world
        .network()
        .addFilter((_, to, message) -> !(to.equals("s1") && message instanceof LogMessage.Entries));
    rig.move(0, "s2");
    rig.runMillis(100);

    List<Sighting> seen = new ArrayList<>();
    rig.world
        .addHost(Role.LOG, "summoner")
        .start(
            context -> {
              context
                  .network()
                  .open(
                      LogMessage.PROTOCOL,
                      (_, message) -> {
                        if (message instanceof LogMessage.Testimony testimony) {
                          seen.addAll(testimony.sightings());
                        }
                      })
                  .send(rig.address("s1"), new LogMessage.Summons(0));
              return context;
            });
    rig.await("a testimony", () -> !seen.isEmpty());

    assertThat(seen).anyMatch(sighting -> sighting.epoch() == next);
  }

  @Test
  void catchUpOnASilentTrimmedTopicEndsAtOnce() {
    Rig rig = new Rig(2, 1);
    rig.write(0, 10, 0);
    rig.flush(0);
    rig.order("s2", rig.takeOver(0));
    rig.world.await("the move", Duration.ofMillis(200), () -> rig.leads("s2", 0));
    assertThat(rig.metric("s2", "replayed_bytes_total")).isZero();
    rig.assertWhole(0);
  }

  @Test
  void repeatedAndRivalOrdersGiveOneLeaderAndOneReplay() {
    for (long seed = 0; seed < 20; seed++) {
      Rig rig = new Rig(seed, 1);
      rig.write(0, 20, 0);
      RegionOrder.Lead order = rig.takeOver(0);
      for (String id : List.of("s2", "s3", "s2", "s3")) {
        rig.order(id, new RegionOrder.Follow(0));
        rig.order(id, order);
        rig.order(id, order);
        rig.runMillis(seed % 3);
      }
      rig.runMillis(300);
      if (!rig.leads(rig.owner(0), 0)) {
        // The winner was told to follow after it had won; an epoch is never taken up twice.
        rig.lead(rig.owner(0), 0);
      }
      rig.runMillis(200);
      String winner = rig.owner(0);
      assertThat(List.of("s1", "s2", "s3")).filteredOn(id -> rig.leads(id, 0)).hasSize(1);
      assertThat(rig.metric(winner, "replayed_bytes_total"))
          .isEqualTo(rig.metric("s1", "part_bytes_total"));
      rig.assertWhole(0);
    }
  }

  @Test
  void aTargetThatDiesBeforeItsClaimPausesNothing() {
    Rig rig = new Rig(3, 1);
    rig.world.network().addFilter((_, _, message) -> !(message instanceof LogMessage.Claim));
    rig.keepWriting(2, () -> rig.sender.write(0));
    rig.order("s2", rig.takeOver(0));
    rig.runMillis(200);
    rig.host("s2").losePower();
    rig.runMillis(2_000);
    rig.stopWriting();
    assertThat(rig.log.state(0).epoch()).isEqualTo(1);
    assertThat(rig.sender.longestWait(0)).isLessThan(Duration.ofMillis(20));
  }

  @Test
  void theOldLeaderClaimsBackFromATargetThatFreezesAsItsClaimLands() {
    Rig rig = new Rig(4, 1);
    rig.keepWriting(2, () -> rig.sender.write(0));
    rig.runMillis(50);
    rig.order("s2", rig.takeOver(0));
    rig.await("the claim", () -> rig.owner(0).equals("s2"));
    rig.host("s2").pause();
    rig.runMillis(3_000);
    assertThat(rig.leads("s1", 0)).isTrue();
    rig.host("s2").resume();
    rig.runMillis(3_000);
    rig.stopWriting();
    assertThat(rig.log.state(0).epoch()).isEqualTo(3);
    assertThat(rig.sender.longestWait(0)).isLessThan(Duration.ofMillis(1_200));
    rig.assertWhole(0);
  }

  @Test
  void aLiveTargetIsNotClaimedFromThoughItsFirstWordIsLost() {
    Rig rig = new Rig(5, 1);
    int[] seen = {0};
    rig.world
        .network()
        .addFilter((_, _, message) -> !(message instanceof PeerMessage.Took) || seen[0]++ > 0);
    rig.keepWriting(2, () -> rig.sender.write(0));
    rig.order("s2", rig.takeOver(0));
    rig.runMillis(3_000);
    assertThat(rig.leads("s2", 0)).isTrue();
    assertThat(seen[0]).isEqualTo(2);
  }

  @Test
  void aWokenLeaderIsRefusedItsAppendCheckpointAndRead() {
    Rig rig = new Rig(6, 1, Rig.UNSETTLED);
    rig.write(0, 5, 0);
    rig.host("s1").pause();
    rig.askToFlush(0);
    rig.host("g1").post(() -> rig.sender.write(0));
    rig.runMillis(10);
    rig.lead("s2", 0);
    rig.await("the new leader's acknowledgement", rig.sender::idle);
    rig.write(0, 5, 0);
    rig.flush(0);
    var checkpoint = rig.log.state(0).checkpoint();

    rig.host("s1").resume();
    assertThat(rig.read("s1", 0, false)).isEmpty();
    rig.runMillis(10_000);
    assertThat(rig.log.fencedRecords()).isPositive();
    assertThat(rig.log.state(0).checkpoint()).isEqualTo(checkpoint);
    assertThat(rig.log.entries(0)).hasSize(11);
    rig.assertWhole(0);
  }

  @Test
  void aTargetThatCannotLoadTheManifestDoesNotClaim() {
    Rig rig = new Rig(8, 1);
    rig.write(0, 5, 0);
    rig.flush(0);
    rig.world.store().setErrorChance(1);
    rig.keepWriting(100, () -> rig.sender.write(0));
    rig.order("s2", rig.takeOver(0));
    rig.runMillis(15_000);
    rig.stopWriting();
    assertThat(rig.log.state(0).epoch()).isEqualTo(1);
    assertThat(rig.sender.longestWait(0)).isLessThan(Duration.ofMillis(20));
  }

  @Test
  void aTargetWithNoRoomDoesNotClaim() {
    Rig rig = new Rig(9, 2, StorageSettings.tiny().withSpillBytes(0));
    rig.move(1, "s2");
    rig.world.store().failPuts(_ -> true);
    rig.write(0, 10, 10_000);
    rig.write(1, 20, 10_000);
    rig.order("s2", rig.takeOver(0));
    rig.runMillis(15_000);
    assertThat(rig.log.state(0).epoch()).isEqualTo(1);
    rig.assertWhole(0);
  }

  @Test
  void aFullTargetDoesNotClaimEvenARegionWithNothingToReplay() {
    Rig rig = new Rig(10, 2, StorageSettings.tiny().withSpillBytes(0));
    rig.move(1, "s2");
    rig.world.store().failPuts(_ -> true);
    rig.write(1, 30, 10_000);
    rig.order("s2", rig.takeOver(0));
    rig.runMillis(15_000);
    assertThat(rig.log.state(0).epoch()).isEqualTo(1);
  }

  @Test
  void aSuccessorFencesNobodyUntilItHasTheManifest() {
    Rig rig = new Rig(11, 1);
    rig.write(0, 10, 0);
    rig.flush(0);
    rig.world.store().setErrorChance(1);
    rig.order("s2", new RegionOrder.Lead(0, 2, Optional.empty()));
    rig.runMillis(15_000);
    rig.write(0, 10, 0);
    assertThat(rig.leads("s1", 0)).isTrue();
    rig.world.store().setErrorChance(0);
    rig.awaitLeader("s2", 0);
    rig.assertWhole(0);
  }

  @Test
  void aHeldRegionTakesWritesButIsNotReplayedOrRead() {
    Rig rig = new Rig(12, 1);
    rig.write(0, 10, 0);
    rig.order("s2", new RegionOrder.Lead(0, 2, Optional.empty(), true));
    rig.awaitLeader("s2", 0);
    rig.write(0, 10, 0);
    rig.runMillis(5_000);
    assertThat(rig.node("s2").regions().get(0).data().applied()).isZero();
    assertThat(rig.read("s2", 0, false)).isEmpty();
    rig.order("s2", new RegionOrder.Lead(0, 2, Optional.empty(), false));
    rig.assertWhole(0);
  }

  @Test
  void aLateOrderDeposesNobody() {
    Rig rig = new Rig(7, 1);
    rig.lead("s2", 0);
    rig.order("s3", new RegionOrder.Lead(0, 2, Optional.empty()));
    rig.runMillis(3_000);
    assertThat(rig.leads("s2", 0)).isTrue();
  }
}
