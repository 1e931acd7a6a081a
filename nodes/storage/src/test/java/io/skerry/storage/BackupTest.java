package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Levels;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Backups;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.DataLossException;
import io.skerry.storage.backup.LaterErasures;
import io.skerry.storage.backup.Progress;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import io.skerry.storage.manifest.Holds;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "files settle: {0}")
@ValueSource(booleans = {false, true})
class BackupTest {
  private final boolean settles;
  private final Rig rig;
  private final SimStore source;
  private final SimStore backups;
  private final SimStore restored;

  BackupTest(boolean settles) {
    this.settles = settles;
    rig = new Rig(1, 2, settles ? StorageSettings.tiny() : Rig.UNSETTLED);
    source = rig.world.store();
    backups = emptyStore();
    restored = emptyStore();
  }

  private SimStore emptyStore() {
    return new SimWorld(0, rig.world.cluster()).store();
  }

  @BeforeEach
  void flushBothRegions() throws IOException {
    rig.world.cluster().format(source);
    flushMore(0);
    flushMore(1);
  }

  private void flushMore(int region) {
    rig.write(region, 2, 0);
    rig.flush(region);
  }

  private Progress.Counts backUp(ObjectStore from) throws IOException {
    Copier copier = new Copier(from, backups, Workforce.SERIAL);
    new Backup(copier).run(0);
    return copier.progress().counts();
  }

  private ClusterSpec restore(ObjectStore from, OptionalLong number, boolean acceptLoss)
      throws IOException {
    return new Restore(new Copier(from, restored, Workforce.SERIAL), number, acceptLoss)
        .run("new", rig.world.cluster().founders());
  }

  private ClusterSpec restore(ObjectStore from) throws IOException {
    return restore(from, OptionalLong.empty(), false);
  }

  /** The manifest that the restored cluster's log starts a region from, if it has all its files. */
  private Manifest restoredManifest(int region) throws IOException {
    ManifestKey key =
        Baseline.load(restored, 0).manifests().stream()
            .filter(manifest -> manifest.region() == region)
            .findFirst()
            .orElseThrow();
    assertThat(StoredManifest.load(restored, key).missingFrom(restored)).isEmpty();
    return Manifest.load(restored, region, key.checkpoint());
  }

  private String newestManifest(int region) {
    return rig.log.state(region).checkpoint().key();
  }

  private String newestFile(int region) {
    return rig.manifest(region).files().getLast().name();
  }

  @Test
  void aRepeatCopiesOnlyWhatIsNewAndEachBackupCanBeRestored() throws IOException {
    List<FileInfo> first = rig.manifest(0).files();
    assertThat(backUp(source).filesCopied()).isEqualTo(2);
    assertThat(backUp(source).filesCopied()).isZero();
    flushMore(0);
    assertThat(backUp(source))
        .extracting(Progress.Counts::filesCopied, Progress.Counts::filesKept)
        .containsExactly(1L, 2L);

    assertThat(restore(backups, OptionalLong.of(1), false).id()).isEqualTo("new");
    assertThat(restoredManifest(0).files()).isEqualTo(first);
    assertThat(restoredManifest(0).marks()).isEmpty();
  }

  @Test
  void aRestoreKeepsTheSettingsAndRaisesALevelThatNoNodeRunsAt() throws IOException {
    new LevelStore(source).format(new Levels(1, 2));
    SettingsStore.update(source, settings -> settings.withCoded("any", new byte[] {7}));
    backUp(source);
    restore(backups);
    assertThat(SettingsStore.load(restored).values().get("any")).containsExactly(7);
    assertThat(new LevelStore(restored).level()).isEqualTo(Levels.OF_THIS_RELEASE.oldest());
    assertThat(new LevelStore(restored).firstLevel()).isEqualTo(2);
  }

  @Test
  void aBackupGoesOnFromTheNextManifestWhenItsFilesAreMergedAndDeleted() throws IOException {
    String first = newestFile(0);
    backUp(
        new WatchedStore(
            source,
            key -> {
              while (key.equals(first) && source.get(first).isPresent()) {
                flushMore(0);
                rig.runMillis(1_000);
              }
            }));
    restore(backups);
    assertThat(restoredManifest(0).files()).isEqualTo(rig.manifest(0).files());
    assertThat(backups.get(first)).isEmpty();
  }

  @Test
  void aBackupThatIsSlowerThanTheMergesFinishesByHoldingItsFiles() throws IOException {
    backUp(new WatchedStore(source, this::mergeAwayIfOfRegionZero));
    restore(backups);
    assertThat(restoredManifest(0).files()).isNotEmpty();
    assertThat(Holds.list(source)).isEmpty();
    rig.runMillis(10_000);
    assertThat(rig.storedObjects(0)).containsExactlyInAnyOrderElementsOf(rig.listedObjects(0));
  }

  /** The backup's first region takes so long that the second's replaced files would be gone. */
  @Test
  void aDeleteDuringABackupIsLeftOutOfTheRegionsThatAreCopiedAfterIt() throws IOException {
    new LevelStore(source).format(Levels.OF_THIS_RELEASE);
    List<FileInfo> atStart = rig.manifest(1).files();
    String slow = newestFile(0);
    long[] nanos = {0};
    WatchedStore.Step step =
        key -> {
          if (key.equals(slow) && nanos[0] == 0) {
            nanos[0] = Duration.ofMinutes(1).toNanos();
            deleteAll(7);
          } else if (key.startsWith("manifests/0/1/") && nanos[0] > 0) {
            flushMore(1);
            rig.runMillis(10_000);
          }
        };
    Backup backup =
        new Backup(new Copier(new WatchedStore(source, step), backups, Workforce.SERIAL));
    backup.expect(List.of(newestManifest(0), newestManifest(1)));
    backup.watchBy(() -> nanos[0]);

    Catalog catalog = backup.run(0);

    StoredManifest copied = StoredManifest.load(backups, catalog.manifests().getLast());
    assertThat(copied.tombstones().appliedThrough()).isZero();
    assertThat(copied.files()).map(FileInfo::name).contains(atStart.getFirst().name());
    assertThat(catalog.source().undoesFrom()).isBetween(1L, 7L);
    assertThat(Holds.list(source)).isEmpty();
  }

  private void deleteAll(long id) throws IOException {
    var all = new Deletion(List.of(Selector.of(List.of())), Long.MIN_VALUE, Long.MAX_VALUE);
    Deletes deletes = Deletes.NONE.with(0, id, all, Deletes.Reach.EVERYWHERE);
    var settings = SettingsStore.update(source, old -> old.with(Deletes.SETTING, deletes));
    StorageNode leader = rig.node("s1");
    rig.host("s1").post(() -> leader.services().removals().update(settings));
    rig.host("s1").post(() -> leader.deleter().survey(0));
    rig.await("the delete", () -> rig.manifest(1).tombstones().appliedThrough() == id);
  }

  /** Gives the cluster the time to replace a file and to delete it. */
  private void mergeAwayIfOfRegionZero(String key) {
    if (key.matches("regions/0/.+")) {
      for (int flush = 0; flush < 100 && rig.listedObjects(0).contains(key); flush++) {
        flushMore(0);
        rig.runMillis(100);
      }
      rig.runMillis(10_000);
    }
  }

  @Test
  void theHoldOfADeadBackupKeepsOnlyItsRegionAndLapses() throws IOException {
    source.put(Holds.key(0, 1, 1), Slice.EMPTY);
    String held = newestFile(0);
    flushMore(1);
    mergeAwayIfOfRegionZero(held);
    rig.runMillis(Holds.LEASE.toMillis() / 2);
    assertThat(rig.listedObjects(0)).doesNotContain(held);
    assertThat(source.get(held)).isPresent();
    assertThat(rig.storedObjects(1)).containsExactlyInAnyOrderElementsOf(rig.listedObjects(1));

    rig.runMillis(Holds.LEASE.toMillis() / 2 + 10_000);
    assertThat(source.get(held)).isEmpty();
    assertThat(Holds.list(source)).isEmpty();
  }

  @Test
  void aCopyOfTheWrongSizeIsMendedByTheNextBackup() throws IOException {
    backUp(source);
    backups.put(newestFile(0), Slice.of(new byte[5]));
    assertThat(problems(1)).singleElement().asString().contains(newestFile(0));
    assertThat(backUp(source).filesMended()).isEqualTo(1);
    assertThat(problems(1)).isEmpty();
  }

  @Test
  void damageThatNoListingShowsIsMendedByTheNextBackup() throws IOException {
    backUp(source);
    flipABit(newestFile(0));
    flipABit(newestFile(1));
    assertThat(problems(1)).hasSize(2);
    assertThat(backUp(source).filesMended()).isEqualTo(2);
    restore(backups);
    assertThat(restoredManifest(0).files()).isEqualTo(rig.manifest(0).files());
  }

  @Test
  void theFirstBackupAfterThoseOfTheLastReleaseReadsEveryCopy() throws IOException {
    Catalog made = new Backup(new Copier(source, backups, Workforce.SERIAL)).run(0);
    Catalog old = new Catalog(1, 0, made.cluster(), ClusterSettings.NONE, made.manifests(), 1);
    backups.put(
        "backup/catalogs/1", StoredFormat.of("skerry-backup", 1, Catalog.class).encode(old));
    flipABit(newestFile(0));
    flipABit(newestFile(1));
    assertThat(backUp(source).filesMended()).isEqualTo(2);
  }

  @Test
  void aDamagedCatalogOrManifestFailsItsOwnBackupAndNoLaterOne() throws IOException {
    backUp(source);
    String manifest = backups.list("backup/manifests/").getFirst();
    flipABit(manifest);
    assertThat(problems(1)).containsExactly(manifest + " is missing or damaged");
    flipABit("backup/catalogs/1");
    flipABit(newestFile(0));
    assertThat(problems(1)).singleElement().asString().contains("catalog");

    Backup backup = new Backup(new Copier(source, backups, Workforce.SERIAL));
    backup.run(0);
    backup.prune(1);
    assertThat(new Backups(backups).numbers()).containsExactly(2L);
    assertThat(problems(2)).isEmpty();
  }

  @Test
  void regionsWithNoFilesCountInABackupAndInItsRestore() throws IOException {
    rig.storedObjects(1).forEach(source::delete);
    assertThat(backUp(source).regionsDone()).isEqualTo(2);
    Copier copier = new Copier(backups, restored, Workforce.SERIAL);
    new Restore(copier, OptionalLong.empty(), false).run("new", rig.world.cluster().founders());
    assertThat(copier.progress().counts())
        .extracting(Progress.Counts::regionsDone, Progress.Counts::regions)
        .containsExactly(2L, 2L);
  }

  private List<String> problems(long number) throws IOException {
    return new Backups(backups).verify(number, Workforce.SERIAL).problems();
  }

  private void flipABit(String key) {
    byte[] content = backups.get(key).orElseThrow();
    content[8] ^= 1;
    backups.put(key, Slice.of(content));
  }

  @Test
  void anInterruptedBackupLeavesTheOneBeforeAndIsResumed() throws IOException {
    backUp(source);
    List<FileInfo> before = rig.manifest(0).files();
    flushMore(0);
    flushMore(1);
    ObjectStore failing =
        new WatchedStore(
            source,
            key -> {
              if (key.equals(newestFile(1))) {
                throw new IOException("cut off");
              }
            });
    assertThatThrownBy(() -> backUp(failing)).hasMessage("cut off");
    restore(backups);
    assertThat(restoredManifest(0).files()).isEqualTo(before);
    assertThat(backUp(source).filesCopied()).isEqualTo(1);
  }

  @Test
  void aRepeatMendsALostCopy() throws IOException {
    backUp(source);
    backups.delete(newestFile(0));
    backups.list("backup/manifests/").forEach(backups::delete);
    assertThat(backUp(source).filesCopied()).isEqualTo(1);
    restore(backups);
    assertThat(restoredManifest(1).files()).isEqualTo(rig.manifest(1).files());
  }

  @Test
  void pruningKeepsExactlyWhatTheLatestBackupsList() throws IOException {
    backUp(source);
    String merged = newestFile(0);
    while (rig.listedObjects(0).contains(merged)) {
      flushMore(0);
      rig.runMillis(100);
    }
    Backup backup = new Backup(new Copier(source, backups, Workforce.SERIAL));
    Catalog latest = backup.run(0);
    assertThat(backup.prune(1)).as("a file and its manifest").isEqualTo(2);
    assertThat(backups.get(merged)).isEmpty();
    assertThatThrownBy(() -> restore(backups, OptionalLong.of(1), false))
        .hasMessage("the source has no backup 1, only [2]");
    restore(backups, OptionalLong.of(latest.number()), false);
    assertThat(restoredManifest(0).files()).isEqualTo(rig.manifest(0).files());
    assertThat(restoredManifest(1).files()).isEqualTo(rig.manifest(1).files());
  }

  @Test
  void aFileThatAnotherRegionWroteIsCopiedForARegionThatOnlyAManifestNames() throws IOException {
    Manifest parent = rig.manifest(0);
    String key = "manifests/0/7/1-1-1-" + parent.sequence() + ".manifest";
    new Manifest(7, parent.sequence(), parent.files(), List.of()).save(source, key);
    new Manifest(0, parent.sequence(), List.of(), List.of()).save(source, newestManifest(0));
    assertThat(backUp(source).filesCopied()).isEqualTo(2);
    assertThat(backups.get(parent.files().getFirst().name())).isPresent();
    assertThat(backups.get("backup/" + key)).isPresent();
  }

  @Test
  void aDamagedFileFailsTheCopyUnlessTheLossIsAccepted() throws IOException {
    flushMore(0);
    String damaged = newestFile(0);
    byte[] content = source.get(damaged).orElseThrow();
    content[8] ^= 1;
    source.put(damaged, Slice.of(content));
    assertThatThrownBy(() -> backUp(source)).hasMessageContaining(damaged + " is damaged");
    assertThatThrownBy(() -> restore(source)).isInstanceOf(DataLossException.class);
    assertThat(ClusterSpec.load(restored)).isEmpty();

    restore(source, OptionalLong.empty(), true);
    assertThat(restoredManifest(0).files()).isEqualTo(rig.manifest(0).files().subList(0, 1));
  }

  @Test
  void aMissingFileIsNeverPassedOverInSilence() throws IOException {
    List<FileInfo> before = rig.manifest(0).files();
    flushMore(0);
    source.delete(newestFile(0));
    assertThatThrownBy(() -> restore(source)).hasMessageContaining(newestFile(0) + " is missing");
    restore(source, OptionalLong.empty(), true);
    assertThat(restoredManifest(0).files()).isEqualTo(before);
  }

  @Test
  void aFileThatIsCutShortIsLeftOutOnlyIfTheLossIsAccepted() throws IOException {
    flushMore(0);
    backUp(source);
    backups.put(newestFile(0), Slice.of(new byte[5]));
    assertThatThrownBy(() -> restore(backups))
        .isInstanceOf(DataLossException.class)
        .hasMessageContaining(newestFile(0));
    restore(backups, OptionalLong.empty(), true);
    assertThat(restoredManifest(0).files()).isEqualTo(rig.manifest(0).files().subList(0, 1));
  }

  @Test
  void aRegionWhoseManifestIsLostFailsABackupAndARestore() throws IOException {
    source.list("manifests/0/1/").forEach(source::delete);
    assertThatThrownBy(() -> backUp(source)).hasMessageContaining("such as [1]");
    assertThat(new Backups(backups).numbers()).isEmpty();
    assertThatThrownBy(() -> restore(source))
        .isInstanceOf(DataLossException.class)
        .hasMessageContaining("region 1");
    restore(source, OptionalLong.empty(), true);

    flushMore(1);
    backUp(source);
    assertThat(problems(1)).isEmpty();
  }

  @Test
  void aFirstFlushThatIsUnderWayIsNoLoss() throws IOException {
    Rig young = new Rig(2, 1);
    SimStore store = young.world.store();
    young.world.cluster().format(store);
    store.failPuts(key -> key.startsWith("manifests/"));
    young.write(0, 2, 0);
    young.askToFlush(0);
    young.await("its file", () -> store.list("regions/").stream().anyMatch(ObjectKeys::isData));
    // Sweeps come meanwhile, and a failed put may have landed.
    young.runMillis(60_000);
    SimStore stopped = store.copy();
    stopped.list("manifests/").forEach(stopped::delete);

    assertThat(backUp(stopped).filesCopied()).isZero();
    new Restore(new Copier(stopped, restored, Workforce.SERIAL), OptionalLong.empty(), false)
        .run("new", young.world.cluster().founders());

    store.failPuts(_ -> false);
    young.flush(0);
    store.list("manifests/").forEach(store::delete);
    assertThatThrownBy(() -> backUp(store)).hasMessageContaining("such as [0]");
  }

  @Test
  void aLostManifestThatNoBackupHasFailsOneThoughItsPredecessorIsThere() throws IOException {
    String first = newestManifest(1);
    byte[] content = source.get(first).orElseThrow();
    flushMore(1);
    String committed = rig.log.state(1).checkpoint().key();
    Backup backup = new Backup(new Copier(source, backups, Workforce.SERIAL));
    backup.expect(List.of(rig.log.state(0).checkpoint().key(), committed));
    source.delete(committed);
    source.put(first, Slice.of(content));
    assertThatThrownBy(() -> backup.run(0)).hasMessageContaining("such as [1]");

    flushMore(1);
    assertThat(backup.run(0).number()).isEqualTo(1);
  }

  @Test
  void aRegionThatHasLessThanInTheBackupBeforeFailsTheNext() throws IOException {
    String first = newestManifest(1);
    byte[] content = source.get(first).orElseThrow();
    flushMore(1);
    backUp(source);
    rig.storedObjects(1).forEach(source::delete);
    assertThatThrownBy(() -> backUp(source)).hasMessageContaining("such as [1]");
    source.put(first, Slice.of(content));
    assertThatThrownBy(() -> backUp(source)).hasMessageContaining("such as [1]");
    assertThat(new Backups(backups).numbers()).containsExactly(1L);
  }

  @Test
  void aDamagedAuditPageNeverReplacesASoundCopy() throws IOException {
    AuditLog.store(source, new AuditLog.Page(List.of(AuditLine.ofPurge(7, 8, ""))));
    String page = source.list(AuditLog.PREFIX).getFirst();
    backUp(source);
    flipABit(page);
    assertThat(problems(1)).singleElement().asString().contains(page);
    backUp(source);

    source.put(page, Slice.of(new byte[9]));
    backUp(source);
    assertThat(problems(1)).isEmpty();
    assertThat(AuditLog.load(backups, 0)).hasSize(1);

    backups.delete(page);
    assertThatThrownBy(() -> backUp(source)).hasMessageContaining(page + " is damaged");
    assertThat(backups.get(page)).isEmpty();
  }

  @Test
  void aLostAuditPageIsMissedUntilTheNextBackupCopiesItAgain() throws IOException {
    backUp(source);
    AuditLog.store(source, new AuditLog.Page(List.of(AuditLine.ofPurge(7, 8, ""))));
    String page = source.list(AuditLog.PREFIX).getFirst();
    backUp(source);
    backups.delete(page);
    assertThat(problems(1)).singleElement().asString().contains(page);

    Restore restore =
        new Restore(new Copier(backups, restored, Workforce.SERIAL), OptionalLong.of(1), false);
    assertThat(restore.erasures().unreadPages()).containsExactly(page);
    restore.erasures().learnFrom(source);
    assertThat(restore.erasures().unreadPages()).isEmpty();

    backUp(source);
    assertThat(problems(1)).isEmpty();
  }

  @Test
  void anAuditPageThatBothStoresHaveLostIsMissedByEveryRestoreFromBeforeIt() throws IOException {
    backUp(source);
    AuditLog.store(source, new AuditLog.Page(List.of(AuditLine.ofPurge(7, 8, ""))));
    SettingsStore.update(source, old -> old.with(Deletes.SETTING, Deletes.NONE.reached(7, 7)));
    String page = source.list(AuditLog.PREFIX).getFirst();
    backUp(source);
    backups.delete(page);
    source.delete(page);
    backUp(source);
    backUp(source);

    for (int number = 1; number <= 4; number++) {
      Restore restore =
          new Restore(
              new Copier(backups, restored, Workforce.SERIAL), OptionalLong.of(number), false);
      assertThat(restore.erasures().unreadPages())
          .isEqualTo(number == 1 ? List.of(page) : List.of());
    }
  }

  @Test
  void aDamagedAuditPageThatNoBackupHadIsMissedOnceItIsDeleted() throws IOException {
    backUp(source);
    String page = AuditLog.store(source, new AuditLog.Page(List.of(AuditLine.ofPurge(7, 8, ""))));
    source.put(page, Slice.of(new byte[9]));
    assertThatThrownBy(() -> backUp(source)).hasMessageContaining(page + " is damaged");
    source.delete(page);
    backUp(source);

    assertThat(erasuresSince(1).unreadPages()).containsExactly(page);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anAuditPageThatNoBackupSawIsMissedByItsSuccessor(int lost) throws IOException {
    backUp(source);
    String first = AuditLog.store(source, new AuditLog.Page(List.of(AuditLine.ofPurge(6, 8, ""))));
    String last =
        AuditLog.store(source, new AuditLog.Page(List.of(AuditLine.ofPurge(7, 9, "")), first));
    SettingsStore.update(
        source,
        old ->
            old.with(Deletes.SETTING, Deletes.NONE.reached(7, 7))
                .with(AuditLog.RECENT, new AuditLog.Page(List.of(), last)));
    String page = List.of(first, last).get(lost);
    source.delete(page);

    LaterErasures own = erasuresSince(1);
    own.learnFrom(source);
    assertThat(own.unreadPages()).containsExactly(page);
    LaterErasures others = erasuresSince(1);
    others.learnFromAnother(source);
    assertThat(others.unreadPages()).containsExactly(page);

    backUp(source);
    assertThat(erasuresSince(1).unreadPages()).containsExactly(page);
    LaterErasures afterwards = erasuresSince(2);
    afterwards.learnFrom(source);
    assertThat(afterwards.unreadPages()).isEmpty();
  }

  @Test
  void anErasureOnADamagedAuditPageIsKnownFromThePagesCopy() throws IOException {
    backUp(source);
    var all = new Deletion(List.of(Selector.of(List.of())), Long.MIN_VALUE, Long.MAX_VALUE);
    var delete = new Deletes.Delete(7, 0, 7, all, Deletes.Reach.EVERYWHERE);
    AuditLine line = AuditLine.ofDelete(delete, List.of(), List.of(1L), "", "salt");
    String page =
        AuditLog.store(source, new AuditLog.Page(List.of(line, AuditLine.ofPurge(7, 8, ""))));
    source.put(page, Slice.of(new byte[9]));

    var restore =
        new Restore(new Copier(backups, restored, Workforce.SERIAL), OptionalLong.of(1), false);
    restore.erasures().learnFrom(source);
    assertThat(restore.erasures().unreadPages()).isEmpty();
    restore.run("new", rig.world.cluster().founders());
    assertThat(restoredManifest(0).tombstones().appliedThrough()).isEqualTo(7);
    assertThat(AuditLog.erasures(restored)).containsExactly(line);

    backUp(source);
    assertThat(erasuresSince(1).ids()).containsExactly(7L);
  }

  @Test
  void aLostAuditPageIsStillMissedAfterRestores() throws IOException {
    backUp(source);
    String page = AuditLog.store(source, new AuditLog.Page(List.of(AuditLine.ofPurge(7, 8, ""))));
    SettingsStore.update(
        source, old -> old.with(AuditLog.RECENT, new AuditLog.Page(List.of(), page)));
    source.delete(page);
    new LevelStore(source).format(Levels.OF_THIS_RELEASE);
    restore(source);

    SimStore third = emptyStore();
    var again =
        new Restore(new Copier(restored, third, Workforce.SERIAL), OptionalLong.empty(), false);
    assertThat(again.erasures().unreadPages()).isEmpty();
    again.run("third", rig.world.cluster().founders());

    for (SimStore successor : List.of(restored, third)) {
      LaterErasures erasures = erasuresSince(1);
      erasures.learnFrom(successor);
      assertThat(erasures.unreadPages()).containsExactly(page);
    }
  }

  private LaterErasures erasuresSince(int backup) throws IOException {
    return new Restore(
            new Copier(backups, emptyStore(), Workforce.SERIAL), OptionalLong.of(backup), false)
        .erasures();
  }

  @Test
  void aDamagedClaimIsNamedAndOnlyItsOwnerMendsIt() throws IOException {
    backUp(source);
    restore(backups);
    flipABit("cluster/claims/1");
    assertThatThrownBy(() -> backUp(restored)).hasMessageContaining("use another store");
    assertThat(problems(1)).containsExactly("cluster/claims/1 is damaged");
    backUp(source);
    assertThat(problems(2)).isEmpty();
  }

  @Test
  void damageToTheOwnersNameStopsNoBackup() throws IOException {
    backUp(source);
    flipABit("backup/cluster-id");
    backUp(source);
    assertThat(problems(2)).isEmpty();
  }

  @Test
  void strayFilesStopNothing() throws Exception {
    LevelStore levels = new LevelStore(source);
    levels.format(new Levels(1, 2));
    List<String> strays =
        Stream.of("cluster/audit", "formats/levels", "formats/nodes", "formats/nodes/s1")
            .flatMap(folder -> Stream.of(folder + "/Thumbs.db", folder + "/0.bak"))
            .toList();
    strays.forEach(key -> source.put(key, Slice.of(new byte[9])));
    assertThat(levels.join("s1", 1, new Levels(1, 2))).isEqualTo(2);
    assertThat(levels.nodes()).containsOnlyKeys("s1");
    assertThat(source.list("")).containsAll(strays);
    backUp(source);
    backups.put("cluster/audit/Thumbs.db", Slice.EMPTY);
    assertThat(problems(1)).isEmpty();
    restore(backups);
  }

  @Test
  void pruningTakesWhatAnInterruptedBackupLeftButNothingOfOneUnderWay() throws IOException {
    backUp(source);
    backups.delete("backup/catalogs/1");
    backups.put("regions/0/notes.txt", Slice.EMPTY);
    String merged = newestFile(0);
    mergeAwayIfOfRegionZero(merged);
    Backup backup = new Backup(new Copier(source, backups, Workforce.SERIAL));
    backup.run(0);
    flushMore(1);
    backups.put(newestFile(1), Slice.of(source.get(newestFile(1)).orElseThrow()));

    assertThat(backup.prune(1))
        .as("a file and its manifest, and the same of the other region if it has settled")
        .isEqualTo(settles ? 4 : 2);
    assertThat(backups.list("regions/"))
        .contains("regions/0/notes.txt", newestFile(1))
        .doesNotContain(merged);
    assertThat(problems(1)).isEmpty();
  }

  @Test
  void pruningAndRestoringClearBrokenUploads() throws IOException {
    Set<SimStore> cleared = new HashSet<>();
    Backup backup = new Backup(new Copier(source, noting(backups, cleared), Workforce.SERIAL));
    backup.run(0);
    backup.prune(1);
    assertThat(cleared).containsExactly(backups);

    Copier copier = new Copier(backups, noting(restored, cleared), Workforce.SERIAL);
    new Restore(copier, OptionalLong.empty(), false).run("new", rig.world.cluster().founders());
    assertThat(cleared).contains(restored);
  }

  private static ObjectStore noting(SimStore store, Set<SimStore> cleared) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("clearUploads")) {
            cleared.add(store);
          }
          return method.invoke(store, arguments);
        };
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
  }

  @Test
  void aTargetThatHasLostItsOwnersNameStillRefusesAnotherCluster() throws IOException {
    backUp(source);
    restore(backups);
    backups.delete("backup/cluster-id");
    backups.list("cluster/").forEach(backups::delete);
    assertThatThrownBy(() -> backUp(restored)).hasMessageContaining("backups of cluster simulated");
  }

  @Test
  void anotherFileUnderTheSameNameIsNoticed() throws IOException {
    backUp(source);
    String first = newestFile(0);
    flushMore(0);
    backups.put(newestFile(0), Slice.of(source.get(first).orElseThrow()));
    assertThatThrownBy(() -> backUp(source)).hasMessageContaining("another file under the name");
  }

  @Test
  void noClusterAndNoOtherClustersBackupIsOverwritten() throws IOException {
    backUp(source);
    restore(backups);
    assertThatThrownBy(() -> restore(backups)).hasMessageContaining("restore to an empty store");
    assertThatThrownBy(() -> backUp(restored)).hasMessageContaining("backups of cluster simulated");
    assertThatThrownBy(() -> new Backup(new Copier(source, source, Workforce.SERIAL)))
        .hasMessageContaining("a cluster's own store");
    assertThatThrownBy(() -> restore(emptyStore())).hasMessageContaining("no finished backup");
  }
}
