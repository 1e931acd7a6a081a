package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.control.wire.RegionOrder;
import io.skerry.series.SeriesSnapshot;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flushed files wait on the node's disk while the store does not take them. */
class SpillTest {
  private static final long BUDGET = 256 << 10;
  private static final StorageSettings SETTINGS =
      Rig.UNSETTLED
          .withLsm(Rig.UNSETTLED.lsm().withMergeHeapBytes(4 << 20))
          .withWriteBufferBytes(BUDGET)
          .withSpillBytes(64 << 20)
          .withFlushAge(Duration.ofHours(1));

  private int refused;

  @ParameterizedTest
  @ValueSource(strings = {"files", "one region", "manifests", "hung"})
  void tenBuffersOfWritesAreTakenAndReadWhileTheStoreFails(String fault) {
    Rig rig = new Rig(1, 4, SETTINGS);
    switch (fault) {
      case "files" -> rig.world.store().setErrorChance(1);
      case "one region" -> rig.world.store().failPuts(key -> key.startsWith(ObjectKeys.prefix(0)));
      case "manifests" -> rig.world.store().failPuts(key -> key.contains("manifests/"));
      default -> rig.world.store().delayPuts(_ -> true, Duration.ofSeconds(30));
    }
    offer(rig, 4, 10);

    assertThat(refused).isZero();
    assertThat(rig.log.state(0).checkpoint().sequence()).isZero();
    assertThat(rig.metric("s1", "spilled_bytes")).isGreaterThan(BUDGET);
    assertThat(rig.read("s1", 0, false)).contains(rig.sender.written(0));

    mend(rig);
    rig.runMillis(30_000);
    assertAllStored(rig, 4);
  }

  @Test
  void aCalmDayNeverTouchesTheDisk() {
    Rig rig = new Rig(2, 8, SETTINGS.withWriteBufferBytes(4 << 20));
    for (int part = 0; part < 400; part++) {
      rig.write(part % 8, 1, 1_000);
      if (part % 50 == 49) {
        rig.flush(part / 50);
      }
    }

    assertThat(rig.metric("s1", "flushes_total")).isEqualTo(8);
    assertThat(rig.metric("s1", "spills_total")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTimeLeftIsWhatAnOutageThenTakesToFillTheDisk(boolean diskIsSmaller) {
    Rig rig = new Rig(6, 4, SETTINGS.withSpillBytes(diskIsSmaller ? 1_000 * BUDGET : 6 * BUDGET));
    int seconds = 0;
    while (seconds < 200) {
      writeForASecond(rig, seconds++);
    }
    if (diskIsSmaller) {
      SimDisk disk = rig.host("s1").disk();
      disk.setCapacity(disk.usedBytes() + 7 * BUDGET);
      while (seconds < 206) {
        writeForASecond(rig, seconds++);
      }
    }
    int before = seconds;
    long forecast = rig.node("s1").orders().backlog().secondsLeft();
    rig.world.store().setErrorChance(1);
    while (rig.node("s1").orders().backlog().secondsLeft() > 1) {
      writeForASecond(rig, seconds++);
    }

    assertThat(forecast).isBetween((seconds - before) * 3L / 4, (seconds - before) * 3L / 2);
    assertThat(rig.node("s1").orders().backlog().spilledBytes()).isGreaterThan(5 * BUDGET);
    assertThat(rig.node("s1").orders().backlog().furthestBehind()).isEqualTo(2);
  }

  /** Region 2 gets half of it. */
  private static void writeForASecond(Rig rig, int second) {
    rig.write(second % 2 == 0 ? 2 : second / 2 % 4, 1, (int) (BUDGET / 50));
    rig.runMillis(1_000);
  }

  @Test
  void aLongOutageLeavesFewFilesAndFewUploads() {
    Rig rig = new Rig(3, 1, SETTINGS);
    rig.world.store().setErrorChance(1);
    offer(rig, 1, 20);

    assertThat(rig.metric("s1", "spills_total")).isGreaterThan(100);
    assertThat(spilled(rig, "s1")).hasSizeLessThan(25);
    mend(rig);
    assertAllStored(rig, 1);
    assertThat(rig.metric("s1", "flushes_total")).isLessThan(30);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesAreRefusedOnceTheBudgetOrTheDiskIsUsedUp(boolean disk) {
    Rig rig = new Rig(4, 4, SETTINGS.withSpillBytes(disk ? 8 * BUDGET : 2 * BUDGET));
    rig.host("s1").disk().setCapacity(disk ? 3 * BUDGET : 100 * BUDGET);
    rig.world.store().setErrorChance(1);
    offer(rig, 4, 10);

    assertThat(refused).isPositive();
    assertThat(rig.host("s1").disk().usedBytes())
        .isBetween(disk ? 2 * BUDGET : BUDGET, disk ? 3 * BUDGET * 7 / 8 : 2 * BUDGET);
    assertThat(rig.memory("s1").used()).isLessThan(BUDGET);
    assertThat(rig.read("s1", 0, false)).contains(rig.sender.written(0));
    mend(rig);
    assertAllStored(rig, 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"damaged", "lost", "short", "another", "unreadable"})
  void aFileThatTheDiskHarmsCostsAReplayAndNeverReachesTheStore(String harm) {
    Rig rig = new Rig(5, 1, SETTINGS);
    rig.world.store().failPuts(_ -> true);
    offer(rig, 1, 3);
    SimDisk disk = rig.host("s1").disk();
    List<String> files = spilled(rig, "s1");
    switch (harm) {
      case "damaged" -> disk.corrupt(files.getLast());
      case "lost" -> disk.lose(files.getLast());
      case "short" -> disk.cutShort(files.getLast(), 100);
      case "another" -> disk.replace(files.getLast(), files.getFirst());
      default -> disk.makeUnreadable(files.getLast(), 100);
    }
    mend(rig);
    rig.await("the loss to be found", () -> rig.metric("s1", "spills_lost_total") == 1);
    rig.awaitLeader("s1", 0);
    rig.write(0, 3, 0);

    assertAllStored(rig, 1);
    rig.host("s1").losePower();
    rig.lead("s2", 0);
    rig.assertWhole(0);
  }

  @Test
  void aReadThatFindsALostFileHasItReplayedWithoutTheStore() {
    Rig rig = new Rig(6, 1, SETTINGS);
    rig.write(0, 3, 0);
    rig.world.store().failPuts(_ -> true);
    offer(rig, 1, 3);
    rig.world.store().setErrorChance(1);
    rig.host("s1").disk().lose(spilled(rig, "s1").getLast());

    assertThatThrownBy(() -> rig.read("s1", 0, false)).hasMessageContaining("this node's disk");
    rig.runMillis(2_000);
    assertThat(rig.read("s1", 0, false)).contains(rig.sender.written(0));
  }

  @Test
  void aSecondLossDoesNotStopWritesForLong() {
    Rig rig = new Rig(6, 1, SETTINGS);
    rig.world.store().failPuts(_ -> true);
    for (int loss = 1; loss <= 2; loss++) {
      offer(rig, 1, 3);
      rig.host("s1").disk().lose(spilled(rig, "s1").getLast());
      assertThatThrownBy(() -> rig.read("s1", 0, false)).hasMessageContaining("this node's disk");
      rig.runMillis(3_000);
    }
    offer(rig, 1, 5);

    assertThat(rig.metric("s1", "spills_lost_total")).isEqualTo(2);
    assertThat(refused).isZero();
    assertThat(rig.read("s1", 0, false)).contains(rig.sender.written(0));
  }

  @Test
  void aNewLeaderReplaysManyBuffersWithoutAnUploadAndTheOldFilesGo() {
    Rig rig = new Rig(7, 2, SETTINGS);
    rig.world.store().failPuts(_ -> true);
    offer(rig, 2, 10);
    rig.host("s1").kill();
    rig.lead("s2", 0);
    rig.lead("s2", 1);
    rig.runMillis(5_000);

    assertThat(rig.read("s2", 0, false)).contains(rig.sender.written(0));
    assertThat(rig.read("s2", 1, false)).contains(rig.sender.written(1));
    rig.start("s1");
    rig.await("the former process's files to go", () -> spilled(rig, "s1").isEmpty());
  }

  @Test
  void aFollowerKeepsUpAndItsFilesAreUploadedWhenItTakesOver() {
    Rig rig = new Rig(8, 1, SETTINGS);
    rig.order("s2", new RegionOrder.Follow(0));
    rig.world.store().failPuts(_ -> true);
    offer(rig, 1, 5);
    rig.runMillis(2_000);
    assertThat(rig.read("s2", 0, true)).contains(rig.sender.written(0));

    double replayed = rig.metric("s2", "replayed_bytes_total");
    rig.host("s1").losePower();
    rig.lead("s2", 0);
    mend(rig);
    assertAllStored(rig, 1);
    assertThat(rig.metric("s2", "replayed_bytes_total")).isEqualTo(replayed);
  }

  @Test
  void aRegionMovesWithABacklogOfSeveralBuffers() {
    Rig rig = new Rig(9, 1, SETTINGS);
    rig.world.store().cutOff("s1", true);
    offer(rig, 1, 4);
    rig.move(0, "s2");

    assertAllStored(rig, 1);
    assertThat(spilled(rig, "s1")).isEmpty();
  }

  @Test
  void aSlowReaderKeepsItsFilesThroughMergesAndTheCheckpoint() {
    Rig rig = new Rig(10, 1, SETTINGS);
    rig.world.store().failPuts(_ -> true);
    offer(rig, 1, 2);
    long written = rig.sender.written(0);
    SeriesSnapshot reader = rig.pin("s1", 0, false).orElseThrow();
    offer(rig, 1, 4);
    mend(rig);
    rig.flush(0);
    rig.runMillis(10_000);

    assertThat(Content.parts(reader, rig.sender)).isEqualTo(written);
    rig.host("s1").post(reader::close);
    assertAllStored(rig, 1);
    assertThat(rig.memory("s1").pinnedBytes()).isZero();
  }

  @Test
  void tablesThatEndInAnOutageDoNotFillTheBuffer() {
    Rig rig = new Rig(11, 1, SETTINGS);
    rig.world.store().failPuts(_ -> true);
    for (int part = 0; part < 400; part++) {
      int[] devices = IntStream.range(20 * part, 20 * part + 20).toArray();
      rig.host("g1").post(() -> rig.sender.write(0, Devices.batch(1, devices)));
      rig.runMillis(20);
    }

    assertThat(rig.metric("s1", "tables_restarted_total")).isGreaterThan(10);
    assertThat(rig.memory("s1").used()).isLessThan(BUDGET / 2);
    assertThat(Devices.shownBy(rig, "s1")).hasSize(8_000);
    mend(rig);
    rig.flush(0);
    rig.lead("s2", 0);
    assertThat(Devices.shownBy(rig, "s2")).hasSize(8_000);
  }

  @Test
  void aBacklogOfSmallFilesGoesUpManyAtATime() {
    Rig rig = new Rig(12, 200, SETTINGS.withWriteBufferBytes(16 << 20));
    for (int region = 0; region < 200; region++) {
      rig.write(region, 1, 0);
    }
    rig.world.store().delayPuts(ObjectKeys::isData, Duration.ofMillis(200));
    IntStream.range(0, 200).forEach(rig::askToFlush);
    rig.runMillis(3_000);

    assertThat(rig.metric("s1", "flushes_total")).as("four at a time would make 60").isEqualTo(200);
  }

  @Test
  void aBacklogThatCrowdsTheLogHoldsBackOnlyItsHeavySenders() {
    Rig rig = new Rig(13, 2, SETTINGS);
    rig.world.store().failPuts(_ -> true);
    offer(rig, 1, 2);
    List<Boolean> heavy = new ArrayList<>();
    List<Boolean> others = new ArrayList<>();
    rig.keepWriting(
        100,
        () -> {
          rig.host("l1").post(() -> rig.log.reportCrowding(0));
          heavy.add(rig.sender.offer(0, 9_000));
          others.add(rig.sender.offer(0, 0) && rig.sender.offer(1, 9_000));
        });
    rig.runMillis(5_000);

    assertThat(heavy).endsWith(false, false, false);
    assertThat(others).containsOnly(true);
  }

  @Test
  void aMoveIsDeclinedIfReadsWouldWaitLongForItsBacklog() {
    Rig rig = new Rig(14, 1, SETTINGS);
    rig.world.store().failPuts(_ -> true);
    offer(rig, 1, 20);
    rig.world.network().slow("s2", new SimNetwork.Drag(Duration.ofMillis(20), 0, false));
    rig.order("s2", rig.takeOver(0));
    rig.runMillis(10_000);

    assertThat(rig.metric("s2", "spills_total")).isPositive();
    assertThat(rig.owner(0)).isEqualTo("s1");
  }

  /** Offers some regions in turn about so many write buffers' worth. */
  private void offer(Rig rig, int regions, int buffers) {
    int[] steps = {0};
    rig.keepWriting(10, () -> refused += rig.sender.offer(steps[0]++ % regions, 2_000) ? 0 : 1);
    rig.runMillis(10L * buffers * BUDGET / 2_000);
    rig.stopWriting();
  }

  private static void mend(Rig rig) {
    rig.world.store().setErrorChance(0);
    rig.world.store().failPuts(_ -> false);
    rig.world.store().delayPuts(_ -> false, Duration.ZERO);
  }

  private static void assertAllStored(Rig rig, int regions) {
    for (int region = 0; region < regions; region++) {
      rig.flush(region);
      rig.assertWhole(region);
    }
    rig.await("an empty disk", () -> spilled(rig, rig.owner(0)).isEmpty());
  }

  private static List<String> spilled(Rig rig, String node) {
    return rig.host(node).disk().fileNames().stream()
        .filter(name -> name.startsWith("cache-local-"))
        .toList();
  }
}
