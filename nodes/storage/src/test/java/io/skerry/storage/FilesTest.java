package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.logclient.LogMessage;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.LsmSettings;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FilesTest {
  /** Flushes until one flush starts a compaction. */
  private static int flushesUntilCompaction() {
    Rig rig = new Rig(0, 1);
    int flushes = 0;
    for (; rig.metric("s1", "compactions_total") == 0; flushes++) {
      assertThat(flushes).isLessThan(50);
      rig.write(0, 2, 0);
      rig.flush(0);
      rig.runMillis(50);
    }
    return flushes;
  }

  private static Rig aboutToCompact(long seed, int flushes) {
    Rig rig = new Rig(seed, 1);
    for (int i = 0; i < flushes; i++) {
      rig.write(0, 2, 0);
      rig.flush(0);
    }
    return rig;
  }

  private static void awaitClean(Rig rig) {
    rig.world.await(
        "the store to hold only what is listed",
        Duration.ofSeconds(60),
        () -> {
          assertThat(rig.storedObjects(0)).containsAll(rig.listedObjects(0));
          return Set.copyOf(rig.storedObjects(0)).equals(Set.copyOf(rig.listedObjects(0)));
        });
  }

  @Test
  void aLeaderDeposedAtEachStepOfACompactionLeavesEveryListedFileAndNoOther() {
    int flushes = flushesUntilCompaction();
    for (int micros = 0; micros < 4_000; micros += 200) {
      Rig rig = aboutToCompact(micros, flushes);
      rig.world.runFor(Duration.ofNanos(micros * 1_000L));
      rig.host("s1").pause();
      rig.lead("s2", 0);
      rig.write(0, 2, 0);
      rig.host("s1").resume();
      rig.runMillis(8_000);
      awaitClean(rig);
      rig.assertWhole(0);
    }
  }

  @Test
  void anIdleRegionWithAManifestOfLevel3Settles() throws IOException {
    Rig rig = new Rig(1, 1, StorageSettings.tiny().withDeletionDelay(Duration.ofHours(1)));
    rig.lead("s1", 0);
    rig.write(0, 3, 0);
    rig.flush(0);
    rig.host("s1").kill();
    Manifest flushed = rig.manifest(0);
    assertThat(flushed.files().getLast().isSettled()).isFalse();
    flushed
        .with(new FileSet(flushed.files(), flushed.tombstones(), flushed.rules(), 0))
        .save(rig.world.store(), rig.log.state(0).checkpoint().key());
    assertThat(rig.manifest(0).nextSerial()).isZero();

    rig.start("s1");
    rig.lead("s1", 0);

    rig.await("it to settle", () -> rig.manifest(0).files().getLast().isSettled());
    assertThat(rig.manifest(0).nextSerial()).isPositive();
    rig.assertWhole(0);
  }

  @Test
  void mergedFilesStayForAsLongAsAReaderHoldsThem() {
    Rig rig = aboutToCompact(1, flushesUntilCompaction() - 1);
    List<String> read = rig.manifest(0).files().stream().map(FileInfo::name).toList();
    long written = rig.sender.written(0);
    SeriesSnapshot snapshot = rig.pin("s1", 0, false).orElseThrow();
    rig.write(0, 2, 0);
    rig.flush(0);
    rig.runMillis(60_000);
    assertThat(Content.parts(snapshot, rig.sender)).isEqualTo(written);
    assertThat(rig.listedObjects(0)).doesNotContainAnyElementsOf(read);
    assertThat(rig.storedObjects(0)).containsAll(read);

    snapshot.close();
    awaitClean(rig);
  }

  @Test
  void mergedFilesAlsoStayForAReaderOnTheFormerLeader() {
    Rig rig = aboutToCompact(1, flushesUntilCompaction() - 1);
    List<String> read = rig.manifest(0).files().stream().map(FileInfo::name).toList();
    SeriesSnapshot snapshot = rig.pin("s1", 0, false).orElseThrow();
    rig.move(0, "s2");
    rig.write(0, 2, 0);
    rig.flush(0);
    rig.runMillis(60_000);
    assertThat(rig.listedObjects(0)).doesNotContainAnyElementsOf(read);
    assertThat(rig.storedObjects(0)).containsAll(read);

    snapshot.close();
    awaitClean(rig);
  }

  /** A node whose merges write a file for each of the three metrics, with one merge due. */
  private static Rig aboutToMergeInParts(long seed) {
    LsmSettings lsm = LsmSettings.tiny().withMergeHeapBytes(6_000);
    Rig rig = new Rig(seed, 1, StorageSettings.tiny().withLsm(lsm));
    for (int i = 0; i < lsm.mergeFiles(); i++) {
      rig.write(0, 2, 0);
      rig.flush(0);
    }
    return rig;
  }

  private static void awaitMergedInParts(Rig rig) {
    rig.await("the merge", () -> rig.manifest(0).files().getLast().part() > 0);
    assertThat(rig.manifest(0).files()).extracting(FileInfo::part).containsExactly(0, 1, 2);
    rig.runMillis(8_000);
    awaitClean(rig);
    rig.assertWhole(0);
  }

  @Test
  void aMoveBetweenAnyTwoPartsOfAMergeLeavesNoneOfThemBehind() {
    for (int micros = 0; micros < 6_000; micros += 300) {
      Rig rig = aboutToMergeInParts(micros);
      rig.world.runFor(Duration.ofNanos(micros * 1_000L));
      rig.move(0, "s2");
      awaitMergedInParts(rig);
    }
  }

  @Test
  void aMergeWhoseLastPartCannotBeStoredListsNoneAndLeavesNone() {
    Rig rig = aboutToMergeInParts(1);
    int[] puts = {0};
    rig.world.store().failPuts(key -> key.endsWith(".data") && ++puts[0] == 3);
    rig.await("the failure", () -> rig.metric("s1", "store_failures_total") == 1);
    assertThat(rig.manifest(0).files()).extracting(FileInfo::part).containsExactly(0, 0, 0);
    rig.runMillis(8_000);
    awaitClean(rig);
    rig.assertWhole(0);
  }

  @Test
  void aFailoverIsFollowedByASweepAndAMoveLeavesThatToTheRound() {
    String stray = ObjectKeys.prefix(0) + "1-999.data";
    for (boolean failover : new boolean[] {false, true}) {
      Rig rig = aboutToCompact(1, 1);
      rig.world.store().put(stray, Slice.EMPTY);
      if (failover) {
        rig.lead("s2", 0);
      } else {
        rig.move(0, "s2");
      }
      rig.runMillis(6_000);
      assertThat(rig.storedObjects(0).contains(stray)).isEqualTo(!failover);
      awaitClean(rig);
    }
  }

  @Test
  void replacedObjectsWaitOutTheDelayAndGoInFewRounds() {
    Duration delay = Duration.ofSeconds(50);
    Rig rig = new Rig(1, 1, StorageSettings.tiny().withDeletionDelay(delay));
    long startNanos = rig.world.nowNanos();
    for (int flush = 0; flush < 20; flush++) {
      rig.write(0, 2, 0);
      rig.flush(0);
      rig.runMillis(400);
    }
    Set<Double> totals = new HashSet<>();
    while (rig.storedObjects(0).size() > rig.listedObjects(0).size()) {
      long passedNanos = rig.world.nowNanos() - startNanos;
      assertThat(passedNanos).isLessThan(2 * delay.toNanos());
      if (passedNanos < delay.toNanos()) {
        assertThat(rig.metric("s1", "objects_deleted_total")).isZero();
      }
      rig.runMillis(200);
      totals.add(rig.metric("s1", "objects_deleted_total"));
    }
    assertThat(totals).as("none, and at most two rounds").hasSizeBetween(2, 3);
  }

  @Test
  void manifestsAreDeletedBeforeAnyFile() throws IOException {
    Rig rig = aboutToCompact(1, 2);
    List<String> deleted = new ArrayList<>();
    List<String> filesFirst =
        rig.storedObjects(0).stream().sorted(Comparator.reverseOrder()).toList();
    ObjectKeys.delete(new WatchedStore(rig.world.store(), deleted::add), filesFirst);
    assertThat(deleted)
        .map(key -> key.substring(key.lastIndexOf('.')))
        .containsExactly(".proof", ".proof", ".manifest", ".manifest", ".data", ".data");
  }

  @Test
  void aCommitWhoseReplyIsLostKeepsItsFiles() {
    Rig rig = aboutToCompact(1, flushesUntilCompaction());
    long version = rig.log.state(0).checkpoint().version();
    rig.await("the compaction's commit", () -> rig.metric("s1", "compactions_total") == 1);
    rig.world
        .network()
        .addFilter((_, to, message) -> !(to.equals("s1") && message instanceof LogMessage.State));
    rig.await("the checkpoint", () -> rig.log.state(0).checkpoint().version() > version);
    rig.move(0, "s2");
    rig.runMillis(8_000);
    awaitClean(rig);
    rig.assertWhole(0);
  }

  @Test
  void aSlowScanThroughAnotherNodesCompactionAndCleanUpIsRightOrFails() {
    Rig rig = aboutToCompact(2, flushesUntilCompaction() - 1);
    long written = rig.sender.written(0);
    SeriesSnapshot inTime = rig.pin("s1", 0, false).orElseThrow();
    SeriesSnapshot late = rig.pin("s1", 0, false).orElseThrow();
    rig.move(0, "s2");
    rig.world.network().cut("s1", "s2");
    rig.write(0, 2, 0);
    rig.flush(0);
    rig.runMillis(1_000);
    assertThat(rig.metric("s2", "compactions_total")).isPositive();
    assertThat(Content.parts(inTime, rig.sender)).isEqualTo(written);
    awaitClean(rig);
    try {
      assertThat(Content.parts(late, rig.sender)).isEqualTo(written);
    } catch (RuntimeException e) {
      assertThat(e).hasMessageContaining(ObjectKeys.prefix(0));
    }
  }

  @Test
  void aScanWhoseUncachedFilesAnotherNodeDeletedFailsAndNamesOne() {
    Rig rig = aboutToCompact(2, flushesUntilCompaction() - 1);
    rig.move(0, "s2");
    SeriesSnapshot late = rig.pin("s2", 0, false).orElseThrow();
    rig.move(0, "s1");
    rig.world.network().cut("s2", "s1");
    rig.write(0, 2, 0);
    rig.flush(0);
    rig.runMillis(1_000);
    assertThat(rig.metric("s1", "compactions_total")).isPositive();
    awaitClean(rig);
    assertThatThrownBy(() -> Content.parts(late, rig.sender))
        .hasMessageContaining(ObjectKeys.prefix(0));
  }

  @Test
  void aFailedUploadIsFollowedByNoCheckpointAndLeavesNoOrphan() {
    for (String kind : new String[] {".data", ".manifest"}) {
      Rig rig = new Rig(3, 1);
      rig.world.store().failPuts(key -> key.endsWith(kind));
      rig.write(0, 5, 0);
      rig.askToFlush(0);
      rig.runMillis(10_000);
      assertThat(rig.metric("s1", "store_failures_total")).isGreaterThan(5);
      assertThat(rig.log.state(0).checkpoint().version()).isZero();
      rig.world.store().failPuts(_ -> false);
      rig.await("the checkpoint", () -> rig.log.state(0).checkpoint().sequence() == 5);
      rig.runMillis(4_000);
      awaitClean(rig);
      rig.assertWhole(0);
    }
  }

  @Test
  void powerLossAtEachCallOfAFlushIsFollowedByNoCheckpoint() {
    for (int call = 1; call <= 2; call++) {
      Rig rig = new Rig(4, 1);
      rig.write(0, 5, 0);
      rig.host("s1").losePowerAtCall(call);
      rig.askToFlush(0);
      rig.await("the power loss", () -> !rig.host("s1").running());
      assertThat(rig.log.state(0).checkpoint().version()).isZero();
      rig.start("s1");
      rig.lead("s1", 0);
      rig.assertWhole(0);
      awaitClean(rig);
    }
  }

  @Test
  void retentionHidesPointsAtOnceAndDropsTheirFilesAfterTheGracePeriod() {
    Rig rig = new Rig(5, 1);
    rig.write(0, 5, 0);
    long now = 1_800_000_000_000L;
    long day = Duration.ofDays(1).toMillis();
    Retention shortened = RetentionChange.period(day).applyTo(Retention.KEEP_ALL, now);
    setRetention(rig, shortened.advance(day - 1, now + day - 1));
    assertThat(rig.read("s1", 0, false)).as("points from 1970").contains(0L);
    rig.flush(0);
    rig.runMillis(15_000);
    setRetention(rig, Retention.KEEP_ALL);
    rig.assertWhole(0);

    setRetention(rig, shortened.advance(day, now + day));
    rig.await("the file to go", () -> rig.manifest(0).files().isEmpty());
    awaitClean(rig);
    assertThat(rig.storedObjects(0)).hasSize(1);
  }

  @Test
  void nothingIsDroppedByARetentionThatTheStoreHasReplaced() throws IOException {
    Rig rig = new Rig(5, 1);
    long now = 1_800_000_000_000L;
    long day = Duration.ofDays(1).toMillis();
    Retention shortened = RetentionChange.period(day).applyTo(Retention.KEEP_ALL, now);
    setRetention(rig, shortened.advance(day, now + day));
    SettingsStore.update(
        rig.world.store(), stored -> stored.with(Retention.SETTING, Retention.KEEP_ALL));
    rig.write(0, 5, 0);
    rig.flush(0);
    rig.runMillis(15_000);
    assertThat(rig.manifest(0).files()).isNotEmpty();
    rig.assertWhole(0);
  }

  private static void setRetention(Rig rig, Retention retention) {
    ClusterSettings settings = ClusterSettings.NONE.with(Retention.SETTING, retention);
    rig.host("s1").post(() -> rig.node("s1").services().removals().update(settings));
    rig.runMillis(10);
  }
}
