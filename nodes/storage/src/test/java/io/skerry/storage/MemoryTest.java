package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.LogMessage;
import io.skerry.series.SeriesSnapshot;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.memory.FairShares;
import io.skerry.storage.services.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** With no disk to spill to, as once that is full. {@link SpillTest} has the time before. */
class MemoryTest {
  private static final long BUDGET = 1 << 20;
  private static final StorageSettings SETTINGS =
      StorageSettings.tiny()
          .withWriteBufferBytes(BUDGET)
          .withSpillBytes(0)
          .withFlushAge(Duration.ofHours(1));

  @Test
  void fairSharesLeaveSmallRegionsAlone() {
    assertThat(FairShares.level(new long[] {10, 70, 20}, 100)).isEqualTo(Long.MAX_VALUE);
    assertThat(FairShares.level(new long[] {10, 90, 20}, 100)).isEqualTo(70);
    assertThat(FairShares.level(new long[] {10, 90, 80}, 100)).isEqualTo(45);
  }

  @Test
  void whenFlushesFailCreditEndsAndReturnsWithNoNewTraffic() {
    Rig rig = new Rig(1, 8, SETTINGS);
    rig.world.store().setErrorChance(1);
    int[] offers = {0, 0};
    rig.keepWriting(2, () -> offers[1] += rig.sender.offer(offers[0]++ % 8, 3_000) ? 0 : 1);
    rig.runMillis(5_000);
    rig.stopWriting();
    assertThat(offers[1]).as("refusals").isGreaterThan(1_000);
    assertThat(rig.memory("s1").used()).isBetween(BUDGET * 8 / 10, BUDGET);
    assertThat(rig.sender.longestWait(0)).isLessThan(Duration.ofMillis(20));
    rig.assertWhole(0);

    rig.world.store().setErrorChance(0);
    rig.await("room", () -> rig.memory("s1").used() <= BUDGET / 2);
    rig.runMillis(2_000);
    boolean[] admitted = {false};
    rig.host("g1").post(() -> admitted[0] = rig.sender.offer(0, 3_000));
    rig.stopWriting();
    assertThat(admitted[0]).isTrue();
  }

  @Test
  void whatWasAdmittedIsAcknowledgedThoughMemoryIsFullAndIsReadOnceThereIsRoom() {
    Rig rig = new Rig(2, 1, SETTINGS);
    rig.world.store().setErrorChance(1);
    rig.write(0, 300, 10_000);
    assertThat(rig.metric("s1", "entries_deferred_total")).isGreaterThan(150);
    assertThat(rig.memory("s1").used()).isLessThan(BUDGET * 11 / 10);
    assertThat(rig.read("s1", 0, false)).as("no answer, rather than a short one").isEmpty();
    rig.world.store().setErrorChance(0);
    rig.runMillis(5_000);
    rig.assertWhole(0);
  }

  @Test
  void writesThatCannotBeAppliedUseUpCredit() {
    Rig rig = new Rig(7, 16, SETTINGS);
    rig.world.store().failPuts(_ -> true);
    for (int region = 0; region < 16; region++) {
      rig.write(region, 15, 10_000);
    }
    rig.host("s1").losePower();
    for (int region = 0; region < 16; region++) {
      rig.order("s2", new RegionOrder.Lead(region, 2, Optional.empty()));
    }
    for (int region = 0; region < 16; region++) {
      rig.awaitLeader("s2", region);
    }
    int[] steps = {0};
    rig.keepWriting(2, () -> rig.sender.offer(steps[0]++ % 16, 3_000));
    rig.runMillis(5_000);
    rig.stopWriting();
    assertThat(rig.metric("s2", "part_bytes_total")).isBetween(1.0, (double) BUDGET);

    rig.world.store().failPuts(_ -> false);
    rig.runMillis(10_000);
    assertThat(rig.memory("s2").creditBytes()).isPositive();
    rig.assertWhole(15);
  }

  /**
   * Two full nodes swap their regions, and each follows the one that it led. Each then holds a
   * buffer that only the other's flush frees, and has no room to replay what it is to flush.
   */
  @Test
  void fullNodesDoNotWaitForEachOthersFlushes() {
    Rig rig = new Rig(9, 2, SETTINGS);
    rig.move(1, "s2");
    rig.world.store().failPuts(_ -> true);
    rig.write(0, 120, 10_000);
    rig.write(1, 120, 10_000);
    rig.order("s1", new RegionOrder.Follow(0));
    rig.order("s2", new RegionOrder.Follow(1));
    rig.runMillis(1_000);
    assertThat(rig.memory("s1").mayApply()).isFalse();
    assertThat(rig.memory("s2").mayApply()).isFalse();

    rig.lead("s2", 0);
    rig.lead("s1", 1);
    rig.world.store().failPuts(_ -> false);
    rig.await(
        "credit on both nodes",
        () -> rig.memory("s1").creditBytes() > 0 && rig.memory("s2").creditBytes() > 0);
    rig.runMillis(5_000);
    rig.assertWhole(0);
    rig.assertWhole(1);
    assertThat(rig.read("s1", 0, true)).as("the follower has caught up again").contains(120L);
  }

  @Test
  void whileFlushesFailAFollowerGivesItsRoomToWrites() {
    Rig rig = new Rig(14, 4, SETTINGS);
    rig.move(3, "s2");
    rig.order("s1", new RegionOrder.Follow(3));
    rig.runMillis(100);
    rig.world.store().setErrorChance(1);
    while (rig.memory("s2").used() < BUDGET * 3 / 10) {
      rig.write(3, 1, 10_000);
    }
    rig.runMillis(2_000);
    assertThat(rig.read("s1", 3, true)).as("with room to spare").contains(rig.sender.written(3));

    int[] steps = {0};
    rig.keepWriting(20, () -> rig.sender.offer(steps[0]++ % 3, 3_000));
    rig.runMillis(10_000);
    rig.stopWriting();
    long ledBytes = 0;
    for (int region = 0; region < 3; region++) {
      ledBytes += rig.node("s1").regions().get(region).data().bytes();
    }
    assertThat(ledBytes).isGreaterThan(BUDGET * 2 / 3);
    long askedNanos = rig.world.nowNanos();
    assertThat(rig.read("s1", 3, true)).as("no answer, rather than an older one").isEmpty();
    assertThat(rig.world.nowNanos()).as("the leader can be asked at once").isEqualTo(askedNanos);

    rig.world.store().setErrorChance(0);
    rig.runMillis(5_000);
    assertThat(rig.read("s1", 3, true)).contains(rig.sender.written(3));
    rig.assertWhole(0);
  }

  @Test
  void afterAnOutageTheFirstFlushThatSucceedsStartsTheOthers() {
    Rig rig = new Rig(15, 3, SETTINGS);
    rig.world.store().setErrorChance(1);
    for (int region = 0; region < 3; region++) {
      rig.write(region, 1, 0);
      rig.askToFlush(region);
      rig.runMillis(600);
    }
    rig.runMillis(10_000);
    rig.world.store().setErrorChance(0);
    rig.await("a flush", () -> rig.metric("s1", "flushes_total") > 0);
    rig.runMillis(100);
    assertThat(rig.metric("s1", "flushes_total")).isEqualTo(3);
  }

  @Test
  void backFillLeavesLiveWritesRoomUntilFlushesEnd() {
    Rig rig = new Rig(16, 16, SETTINGS);
    rig.world.store().setErrorChance(1);
    for (int part = 0; rig.sender.hasRoomForBackFill(0); part++) {
      rig.write(part % 16, 1, 3_000);
    }
    assertThat(rig.memory("s1").creditBytes()).isBetween(BUDGET / 10, BUDGET / 5);

    rig.world.store().setErrorChance(0);
    rig.await("room for back-fill", () -> rig.sender.hasRoomForBackFill(0));
  }

  @Test
  void aHotRegionThatCannotFlushIsSlowedThenClosedAlone() {
    Rig rig = new Rig(3, 10, SETTINGS);
    rig.world.store().failPuts(key -> key.startsWith(ObjectKeys.prefix(0)));
    int[] steps = {0};
    int[] coldRefused = {0};
    List<String> phases = new ArrayList<>(List.of("open"));
    rig.keepWriting(
        4,
        () -> {
          coldRefused[0] += rig.sender.offer(1 + steps[0]++ % 9, 2_000) ? 0 : 1;
          String phase =
              rig.sender.offer(0, 9_000) ? "open" : rig.sender.offer(0, 2_000) ? "slow" : "closed";
          if (!phases.contains(phase)) {
            phases.add(phase);
          }
        });
    rig.runMillis(8_000);
    rig.stopWriting();
    assertThat(phases).containsExactly("open", "slow", "closed");
    assertThat(coldRefused[0]).isZero();
    assertThat(rig.metric("s1", "flushes_total")).isGreaterThan(20);
    rig.assertWhole(0);
    rig.assertWhole(5);
  }

  @Test
  void aFloodIsSlowedWhileItsFollowerCanStillHoldItAllSoAFailoverStopsNobody() {
    Rig rig = new Rig(11, 2, SETTINGS);
    rig.order("s2", new RegionOrder.Follow(0));
    rig.world.store().failPuts(_ -> true);
    List<Boolean> light = floodBesideALightSender(rig);
    rig.runMillis(3_000);
    assertThat(rig.memory("s1").used()).isLessThan(BUDGET / 2);

    rig.host("s1").losePower();
    rig.lead("s2", 0);
    rig.runMillis(3_000);
    rig.stopWriting();

    assertThat(light).hasSizeGreaterThan(50).containsOnly(true);
    rig.assertWhole(0);
  }

  @Test
  void aHotRegionsNextLeaderFreesItsMemoryPieceByPiece() {
    Rig rig = new Rig(13, 2, SETTINGS);
    rig.world.store().failPuts(_ -> true);
    while (rig.memory("s1").used() < BUDGET * 4 / 10) {
      rig.write(0, 1, 10_000);
      rig.runMillis(20);
    }
    rig.move(0, "s2");
    rig.runMillis(1_000);

    assertThat(rig.node("s2").regions().get(0).data().buffers().frozen())
        .hasSizeGreaterThan(1)
        .allMatch(piece -> piece.bytes() < BUDGET / 5);
    rig.world.store().failPuts(_ -> false);
    rig.runMillis(5_000);
    rig.assertWhole(0);
  }

  @Test
  void aFloodWaitsForARegionsReplayAndDoesNotCloseIt() {
    Rig rig = new Rig(12, 1, SETTINGS);
    rig.write(0, 3, 0);
    rig.host("s1").losePower();
    rig.order("s2", new RegionOrder.Lead(0, 2, Optional.empty(), true));
    rig.awaitLeader("s2", 0);

    List<Boolean> light = floodBesideALightSender(rig);
    rig.runMillis(3_000);
    rig.stopWriting();

    assertThat(light).hasSizeGreaterThan(20).containsOnly(true);
    assertThat(rig.metric("s2", "part_bytes_total")).isLessThan(BUDGET / 8.0);
  }

  /** Returns whether each of the light sender's writes was admitted. */
  private static List<Boolean> floodBesideALightSender(Rig rig) {
    List<Boolean> light = new ArrayList<>();
    int[] steps = {0};
    rig.keepWriting(
        4,
        () -> {
          if (steps[0]++ % 25 == 0) {
            light.add(rig.sender.offer(0, 0));
          } else if (rig.sender.idle()) {
            rig.sender.offer(0, 9_000);
          }
        });
    return light;
  }

  @Test
  void aSlowedRegionIsClosedForItsOwnGrowthAndNotForItsNeighbours() {
    Rig rig = new Rig(10, 40, SETTINGS);
    rig.world.store().failPuts(_ -> true);
    while (rig.memory("s1").used() < BUDGET * 4 / 10) {
      rig.write(0, 1, 10_000);
    }
    for (int i = 0; rig.memory("s1").used() < BUDGET * 3 / 4; i++) {
      rig.write(1 + i % 39, 1, 1_000);
      // A later flush would make room, since a file is smaller than its buffer.
      rig.askToFlush(1 + i % 39);
      rig.runMillis(10);
    }
    var hot = rig.node("s1").regions().get(0).data();
    long before = hot.bytes() - hot.buffers().spareBytes();
    List<Boolean> admitted = new ArrayList<>();
    rig.keepWriting(200, () -> admitted.add(rig.sender.offer(0, 1_000)));
    rig.runMillis(20_000);
    rig.stopWriting();
    assertThat(admitted).startsWith(true, true, true).endsWith(false);
    assertThat(hot.bytes() - hot.buffers().spareBytes()).isLessThan(before + BUDGET / 16);
    rig.assertWhole(0);
  }

  @Test
  void aLagInFlushingDoesNotLimitTheLargerColdRegionsAlongWithAHotOne() {
    Rig rig = new Rig(8, 40, SETTINGS);
    rig.world.store().failPuts(_ -> true);
    rig.write(0, 14, 10_000);
    while (rig.node("s1").regions().get(1).data().bytes() < BUDGET / 10) {
      rig.write(1, 1, 1_000);
    }
    for (int i = 0; rig.memory("s1").used() < BUDGET * 3 / 4; i++) {
      rig.write(2 + i % 38, 1, 1_000);
    }
    assertThat(rig.node("s1").regions().get(1).data().bytes()).isLessThan(BUDGET / 8);
    // Enough traffic for both regions' rates to be measured, if they are slowed.
    rig.keepWriting(100, () -> List.of(0, 1).forEach(rig.sender::write));
    rig.runMillis(1_500);
    List<Boolean> admitted = new ArrayList<>();
    rig.host("g1").post(() -> admitted.add(rig.sender.offer(0, 9_000)));
    rig.host("g1").post(() -> admitted.add(rig.sender.offer(1, 9_000)));
    rig.stopWriting();
    assertThat(admitted).containsExactly(false, true);
  }

  @Test
  void slowReadersNeverStallWritersAndTheOldestAreEnded() {
    Rig rig = new Rig(4, 1, SETTINGS);
    int[] refused = {0};
    rig.keepWriting(4, () -> refused[0] += rig.sender.offer(0, 4_000) ? 0 : 1);
    List<SeriesSnapshot> readers = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      rig.runMillis(60);
      readers.add(rig.pin("s1", 0, false).orElseThrow());
      assertThat(rig.memory("s1").pinnedBytes()).isLessThan(BUDGET * 5 / 4);
    }
    rig.stopWriting();
    assertThat(refused[0]).isZero();
    assertThatThrownBy(() -> Content.parts(readers.getFirst(), rig.sender))
        .hasMessageContaining("the read was ended");
    assertThat(Content.parts(readers.getLast(), rig.sender)).isGreaterThan(500);
    readers.forEach(SeriesSnapshot::close);
    assertThat(rig.memory("s1").pinnedBytes()).isZero();
  }

  @Test
  void theLogCanAskForAFlushOrCloseARegion() {
    Rig rig = new Rig(5, 1, SETTINGS);
    rig.write(0, 3, 0);
    rig.host("l1").post(() -> rig.log.askToFlush(0));
    rig.await("the checkpoint", () -> rig.log.state(0).checkpoint().sequence() == 3);

    rig.host("l1").post(() -> rig.log.reportPressure(0));
    List<Boolean> admitted = new ArrayList<>();
    rig.keepWriting(50, () -> admitted.add(rig.sender.offer(0, 0)));
    rig.runMillis(3_000);
    assertThat(admitted).contains(false).endsWith(true);
  }

  @Test
  void aFlushThatAFullLogAsksForDoesNotWaitForTheAppendsThatItHasNoRoomFor() {
    Rig rig = new Rig(5, 1, SETTINGS);
    rig.write(0, 3, 0);
    AtomicBoolean full = new AtomicBoolean(true);
    rig.world
        .network()
        .addFilter(
            (_, _, message) ->
                !(full.get()
                    && (message instanceof LogMessage.Append
                        || message instanceof LogMessage.Appends)));
    rig.host("g1").post(() -> assertThat(rig.sender.offer(0, 0)).isTrue());
    for (int notice = 0; notice < 10; notice++) {
      rig.runMillis(200);
      rig.host("l1").post(() -> rig.log.reportPressure(0));
      rig.host("l1").post(() -> rig.log.askToFlush(0));
    }
    assertThat(rig.log.state(0).nextSequence()).isEqualTo(4);
    assertThat(rig.log.state(0).checkpoint().sequence()).isEqualTo(3);

    full.set(false);
    rig.await("the rest", () -> rig.log.state(0).checkpoint().sequence() == 4);
  }

  @Test
  void theAcknowledgementAfterTheLogsWarningClosesTheRegion() {
    Rig rig = new Rig(5, 1, SETTINGS);
    rig.write(0, 3, 0);
    rig.host("l1").post(() -> rig.log.reportPressure(0));
    rig.write(0, 1, 0);
    List<Boolean> admitted = new ArrayList<>();
    rig.host("g1").post(() -> admitted.add(rig.sender.offer(0, 0)));
    rig.runMillis(1);
    assertThat(admitted).containsExactly(false);
  }

  @Test
  void oldEntriesAreFlushedWithoutPressure() {
    Rig rig = new Rig(6, 1, SETTINGS.withFlushAge(Duration.ofSeconds(10)));
    rig.write(0, 1, 0);
    rig.runMillis(9_000);
    assertThat(rig.log.state(0).checkpoint().sequence()).isZero();
    rig.runMillis(3_000);
    assertThat(rig.log.state(0).checkpoint().sequence()).isEqualTo(1);
  }

  @Test
  void aMoveDoesNotRestartAnEntrysAge() {
    Rig rig = new Rig(6, 1, SETTINGS.withFlushAge(Duration.ofSeconds(160)));
    rig.write(0, 1, 0);
    rig.runMillis(145_000);
    assertThat(rig.log.state(0).checkpoint().sequence()).isZero();
    rig.move(0, rig.owner(0).equals("s1") ? "s2" : "s1");
    rig.runMillis(14_000);
    assertThat(rig.log.state(0).checkpoint().sequence()).isEqualTo(1);
  }
}
