package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.format.Levels;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.ManifestKey;
import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.series.retention.Unmasker;
import io.skerry.series.retention.UnnotedDoubts;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import io.skerry.storage.manifest.Manifest;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore also reads the audit of a cluster that was not backed up, whose ids are its own. */
class OtherClustersErasuresTest {
  private static final long BACKUP_MILLIS = 1_000;

  private final Rig rig = new Rig(1, 1);
  private final SimStore original = rig.world.store();
  private final SimStore other = emptyStore();
  private final SimStore restored = emptyStore();

  @BeforeEach
  void formatBoth() throws IOException {
    ClusterSpec cluster = rig.world.cluster();
    cluster.format(original);
    new ClusterSpec("other", 1, List.of(), cluster.founders()).format(other);
    rig.write(0, 2, 0);
    rig.flush(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsErasureThatOnlyTheClocksPutBeforeTheBackupIsLeftToTheOperator(boolean ignored)
      throws IOException {
    erase(other, 500, 500, 1);
    erase(other, 1_500, 1_500, 2);
    Restore restore = backUp();
    restore.erasures().learnFrom(other);
    assertThat(restore.erasures().older()).extracting(AuditLine::id).containsExactly(500L);
    if (ignored) {
      restore.erasures().ignoreOlder();
    }
    assertThat(markersAfterRunning(restore)).isEqualTo(ignored ? List.of(2L) : List.of(1L, 2L));
  }

  @Test
  void thePurgeOfAnIgnoredErasureIsNotHandedOn() throws IOException {
    erase(other, 500, 500, 1);
    Restore restore = backUp();
    restore.erasures().learnFrom(other);
    restore.erasures().ignoreOlder();
    assertThat(markersAfterRunning(restore)).isEmpty();
    assertThat(AuditLog.load(restored, 0)).isEmpty();
  }

  @Test
  void theDeletesThatARestoreUndoesAreNamed() throws IOException {
    AuditLog.store(original, new AuditLog.Page(List.of(lineOf(original, 700, 700, 0))));
    finishElsewhere(700);
    Restore restore = backUp();
    erase(original, 1_100, 1_100, 1);
    AuditLog.store(original, new AuditLog.Page(List.of(lineOf(original, 1_200, 1_200, 2))));
    AuditLog.store(other, new AuditLog.Page(List.of(lineOf(other, 1_300, 1_300, 3))));
    restore.erasures().learnFrom(original);
    assertThat(markersAppliedBy(restore)).containsExactly(1L);
    assertThat(restore.erasures().plainDeletes())
        .extracting(AuditLine::id)
        .containsExactly(1_200L, 1_300L);
  }

  @Test
  void itsPlainDeleteIsNeitherAppliedNorHandedOn() throws IOException {
    AuditLog.store(other, new AuditLog.Page(List.of(lineOf(other, 500, 500, 1))));
    finishElsewhere(700);
    assertThat(markersAppliedBy(backUp())).isEmpty();
    assertThat(AuditLog.load(restored, 0)).isEmpty();
  }

  @Test
  void itsErasureIsAppliedThoughTheOriginalsIdsHaveRunAhead() throws IOException {
    finishElsewhere(90_000);
    erase(other, 1_500, 1_500, 1);
    assertThat(markersAppliedBy(backUp())).containsExactly(1L);
    assertThat(AuditLog.erasures(restored)).extracting(AuditLine::id).containsExactly(1_500L);
  }

  @Test
  void twoErasuresWithOneIdAreBothApplied() throws IOException {
    Restore restore = backUp();
    erase(original, 90_001, 1_400, 1);
    erase(other, 90_001, 1_500, 2);
    restore.erasures().learnFrom(original);
    assertThat(markersAppliedBy(restore)).containsExactly(1L, 2L);
    assertThatIOException().isThrownBy(() -> restore.erasures().undo(Set.of(90_001L)));
  }

  @Test
  void anErasureThatASuccessorInheritedCountsOnceAndWhateverTheClockSaid() throws IOException {
    Restore restore = backUp();
    erase(original, 600, 600, 1);
    AuditLog.store(other, new AuditLog.Page(AuditLog.load(original, 0)));
    restore.erasures().learnFrom(other);
    assertThat(restore.erasures().ids()).containsExactly(600L);
    restore.erasures().learnFrom(original);
    assertThat(markersAppliedBy(restore)).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeleteThatASuccessorHasKeptIsKnownWithoutTheOriginal(boolean alsoFromOriginal)
      throws IOException {
    AuditLog.store(original, new AuditLog.Page(List.of(lineOf(original, 700, 700, 0))));
    finishElsewhere(700);
    Restore restore = backUp();
    AuditLog.store(original, new AuditLog.Page(List.of(lineOf(original, 1_200, 1_200, 2))));
    AuditLog.store(other, new AuditLog.Page(AuditLog.load(original, 0)));
    if (alsoFromOriginal) {
      restore.erasures().learnFrom(original);
    }
    restore.erasures().learnFrom(other);
    assertThat(restore.erasures().plainDeletes()).extracting(AuditLine::id).containsExactly(1_200L);
    restore.erasures().keepPlainDeletes();
    assertThat(markersAfterRunning(restore)).containsExactly(2L);
  }

  @Test
  void aDeleteThatIsUndoneAmongKeptOnesIsNotHandedOn() throws IOException {
    Restore restore = backUp();
    AuditLog.store(
        original,
        new AuditLog.Page(
            List.of(lineOf(original, 1_100, 1_100, 1), lineOf(original, 1_200, 1_200, 2))));
    AuditLog.store(
        other,
        new AuditLog.Page(List.of(lineOf(other, 1_300, 1_300, 3), lineOf(other, 1_400, 1_400, 4))));
    restore.erasures().learnFrom(original);
    restore.erasures().learnFrom(other);
    restore.erasures().keepPlainDeletes();
    restore.erasures().undo(Set.of(1_200L, 1_400L));
    assertThat(markersAfterRunning(restore)).containsExactly(1L, 3L);
    assertThat(AuditLog.load(restored, 0))
        .extracting(AuditLine::id)
        .containsExactly(1_100L, 1_300L);
  }

  @Test
  void aCopyOfTheStoreLacksTheDeletesThatItsClusterMadeSince() throws IOException {
    AuditLog.store(original, new AuditLog.Page(List.of(lineOf(original, 700, 700, 0))));
    finishElsewhere(700);
    SimStore wentOn = copyOfOriginal();
    AuditLog.store(wentOn, new AuditLog.Page(List.of(lineOf(wentOn, 1_200, 1_200, 2))));
    var restore =
        new Restore(new Copier(original, restored, Workforce.SERIAL), OptionalLong.empty(), false);
    restore.erasures().learnFrom(wentOn);
    assertThat(restore.erasures().plainDeletes()).extracting(AuditLine::id).containsExactly(1_200L);
    restore.erasures().keepPlainDeletes();
    assertThat(markersAfterRunning(restore)).containsExactly(2L);
  }

  @Test
  void aCopyThatHasMadeADeleteOfItsOwnStillLacksItsOriginalsEarlierErasure() throws IOException {
    SimStore wentOn = copyOfOriginal();
    erase(wentOn, 500, 500, 1);
    AuditLog.store(original, new AuditLog.Page(List.of(lineOf(original, 700, 700, 0))));
    finishElsewhere(700);
    SettingsStore.update(
        original, old -> old.with(Deletes.SETTING, old.get(Deletes.SETTING).reached(700, 700)));
    var restore =
        new Restore(new Copier(original, restored, Workforce.SERIAL), OptionalLong.empty(), false);
    restore.erasures().learnFrom(wentOn);
    assertThat(markersAfterRunning(restore)).containsExactly(1L);
  }

  @Test
  void anErasureDuringARestoreStopsIt() throws IOException {
    Restore restore = backUp();
    restore.erasures().learnFrom(original);
    erase(original, 1_100, 1_100, 1);
    assertThatIOException()
        .isThrownBy(() -> markersAfterRunning(restore))
        .withMessageContaining("[1100] were erased during the restore");
    assertThat(ClusterSpec.load(restored)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeleteThatWasUnfinishedWhenTheBackupBeganIsALaterOne(boolean kept) throws IOException {
    Deletes applying = Deletes.NONE.with(1, 1_100, deletion(1), Deletes.Reach.EVERYWHERE);
    var page = new AuditLog.Page(List.of(lineOf(original, 1_100, 1_100, 1)));
    SettingsStore.update(
        original, old -> old.with(Deletes.SETTING, applying).with(AuditLog.RECENT, page));
    Restore restore = backUp();
    assertThat(restore.erasures().plainDeletes()).extracting(AuditLine::id).containsExactly(1_100L);
    if (kept) {
      restore.erasures().keepPlainDeletes();
    } else {
      assertThat(restore.erasures().undoPlainDeletes()).hasSize(1);
    }
    assertThat(markersAfterRunning(restore)).isEqualTo(kept ? List.of(1L) : List.of());
    assertThat(AuditLog.load(restored, 0)).hasSize(kept ? 1 : 0);
  }

  private SimStore copyOfOriginal() throws IOException {
    SimStore copy = emptyStore();
    for (String key : original.list("")) {
      copy.put(key, Slice.of(original.get(key).orElseThrow()));
    }
    return copy;
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void anInfluxDbErasureIsInDoubtIfItMayBeFromBeforeDoubtsWereNoted(int level) throws IOException {
    original.deleteAll(original.list("formats/levels/"));
    new LevelStore(original).format(new Levels(level, level));
    Restore restore = backUp();
    var sure =
        Selector.of(
            List.of(
                Matcher.equal("db", "grid"),
                Matcher.equal("rp", ""),
                new Matcher(Matcher.Type.REGEX, "__name__", "meter_[^_]+")));
    var delete =
        new Deletes.Delete(
            1_200, 0, 1_200, new Deletion(List.of(sure), 0, 9), Deletes.Reach.EVERYWHERE);
    AuditLine line = AuditLine.ofDelete(delete, "", "salt");
    AuditLog.store(original, new AuditLog.Page(List.of(line, AuditLine.ofPurge(1_200, 1_200, ""))));
    restore.erasures().learnFrom(original);
    assertThat(restore.erasures().withDoubts()).hasSize(level < 6 ? 1 : 0);

    var doubts = new Unmasker(List.of(UnnotedDoubts.addTo(line).onlyDoubts()));
    doubts.offer("db", "grid");
    assertThat(doubts.deletes().getFirst().deletion().selectors())
        .map(Selector::toString)
        .containsExactly(
            "{__name__=~\"meter_[^_]+\",db=\"grid\",rp!=\"\"}",
            "{db=\"grid\",__name__=~\"meter_.*_.*\"}",
            "{db=\"grid\",__name__=~\"meter_.+::.+\"}");
  }

  @ParameterizedTest
  @CsvSource({"north, grid/north", "'', grid/autogen"})
  void anOldErasureInABucketMayHaveMeantTheDbOfThatName(String policy, String namesake) {
    var sure = Selector.of(List.of(Matcher.equal("db", "grid"), Matcher.equal("rp", policy)));
    var delete =
        new Deletes.Delete(1, 0, 1, new Deletion(List.of(sure), 0, 9), Deletes.Reach.EVERYWHERE);
    var doubts =
        new Unmasker(
            List.of(UnnotedDoubts.addTo(AuditLine.ofDelete(delete, "", "salt")).onlyDoubts()));
    for (String db : List.of("grid/south", "gas/north", namesake, namesake + "/x")) {
      doubts.offer("db", db);
    }
    assertThat(doubts.deletes().getFirst().deletion().selectors())
        .containsExactly(Selector.of(List.of(Matcher.equal("db", namesake))));
  }

  /** The original has finished a delete that did not reach its region, and has not purged it. */
  private void finishElsewhere(long id) throws IOException {
    Deletes deletes =
        Deletes.NONE.with(1, id, deletion(0), new Deletes.Reach(List.of(), 1)).reached(id, 0);
    SettingsStore.update(original, old -> old.with(Deletes.SETTING, deletes));
  }

  private static void erase(SimStore cluster, long id, long atMillis, long marker)
      throws IOException {
    AuditLog.store(
        cluster,
        new AuditLog.Page(
            List.of(lineOf(cluster, id, atMillis, marker), AuditLine.ofPurge(id, atMillis, ""))));
  }

  private static AuditLine lineOf(SimStore cluster, long id, long atMillis, long marker)
      throws IOException {
    return AuditLine.ofDelete(
        new Deletes.Delete(id, 0, atMillis, deletion(marker), Deletes.Reach.EVERYWHERE),
        "",
        ClusterSpec.load(cluster).orElseThrow().id());
  }

  /** The marker is its start, by which a tombstone tells which delete it is. */
  private static Deletion deletion(long marker) {
    return new Deletion(List.of(Selector.of(List.of())), marker, Long.MAX_VALUE);
  }

  private Restore backUp() throws IOException {
    SimStore backups = emptyStore();
    new Backup(new Copier(original, backups, Workforce.SERIAL)).run(BACKUP_MILLIS);
    return new Restore(
        new Copier(backups, restored, Workforce.SERIAL), OptionalLong.empty(), false);
  }

  private List<Long> markersAppliedBy(Restore restore) throws IOException {
    restore.erasures().learnFrom(other);
    return markersAfterRunning(restore);
  }

  private List<Long> markersAfterRunning(Restore restore) throws IOException {
    restore.run("new", rig.world.cluster().founders());
    ManifestKey key = Baseline.load(restored, 0).manifests().getFirst();
    return Manifest.load(restored, 0, key.checkpoint()).tombstones().list().stream()
        .map(tombstone -> tombstone.deletion().minNanos())
        .toList();
  }

  private SimStore emptyStore() {
    return new SimWorld(0, rig.world.cluster()).store();
  }
}
