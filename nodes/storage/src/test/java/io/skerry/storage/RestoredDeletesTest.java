package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.control.wire.ControlMessage.RegionProgress;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.Tombstones;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Lapses.Lapse;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Selector;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.RecoveryBaseline;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.StoredRegion;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup has a region from before a delete, and the settings from during or after it. */
class RestoredDeletesTest {
  private static final Deletion ALL =
      new Deletion(List.of(Selector.of(List.of())), Long.MIN_VALUE, Long.MAX_VALUE);
  private static final Deletion EXPIRED =
      Deletion.of(
          List.of(
              new Lapse(
                  Lapse.UNNUMBERED, List.of(Policy.KEEP_ALL.withPeriod(1)), 4_000_000_000_000L)));

  private final Rig rig = new Rig(1, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDeleteCoversWhatWasRestoredAndNothingLater(boolean finished) throws IOException {
    SimStore source = rig.world.store();
    rig.world.cluster().format(source);
    rig.write(0, 2, 0);
    rig.flush(0);
    Deletes deletes =
        Deletes.NONE.with(1, 7, ALL, Deletes.Reach.EVERYWHERE).reached(finished ? 7 : 0, 0);
    ObjectStore deleting =
        new WatchedStore(
            source,
            key -> {
              if (key.endsWith(".data")) {
                SettingsStore.update(source, old -> old.with(Deletes.SETTING, deletes));
              }
            });

    SimStore backups = emptyStore();
    SimStore restored = emptyStore();
    new Backup(new Copier(deleting, backups, Workforce.SERIAL)).run(0);
    new Restore(new Copier(backups, restored, Workforce.SERIAL), OptionalLong.empty(), false)
        .run("new", rig.world.cluster().founders());

    ManifestKey key = Baseline.load(restored, 0).manifests().getFirst();
    assertThat(Manifest.load(restored, 0, key.checkpoint()).tombstones())
        .isEqualTo(Tombstones.NONE.allRanked().with(7, ALL, 1));
    ClusterSettings settings = SettingsStore.load(restored);
    assertThat(settings.get(Deletes.SETTING).appliedThrough()).isEqualTo(7);

    // Even a region that lacks the delete, as this one does, never begins it again.
    rig.host("s1")
        .post(
            () -> {
              rig.node("s1").services().removals().update(settings);
              rig.node("s1").deleter().survey(0);
            });
    rig.runMillis(1_000);
    rig.assertWhole(0);
  }

  /** 0.4.0 restored the manifest as it was, and left the delete to the new cluster's nodes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderMakesUpAFinishedDeleteAndSparesTheClustersOwnWrites(boolean asRestored)
      throws IOException {
    SimStore store = rig.world.store();
    rig.world.cluster().format(store);
    rig.write(0, 2, 0);
    rig.flush(0);
    if (asRestored) {
      rig.manifest(0).withMarks(List.of()).save(store, rig.log.state(0).checkpoint().key());
    }
    rig.write(0, 2, 0);
    Deletes deletes = Deletes.NONE.with(1, 7, ALL, Deletes.Reach.EVERYWHERE).reached(7, 0);
    SettingsStore.update(store, old -> old.with(Deletes.SETTING, deletes));
    var purging = ClusterSettings.NONE.with(Deletes.SETTING, deletes.purging(false));
    StorageNode next = rig.node("s2");
    rig.host("s2").post(() -> next.services().removals().update(purging));

    rig.lead("s2", 0);
    List<RegionProgress> progress = new ArrayList<>();
    rig.host("s2").post(() -> progress.addAll(next.deleter().survey(0).regions()));
    rig.await("the delete", () -> rig.manifest(0).tombstones().appliedThrough() == 7);

    assertThat(progress).allMatch(region -> region.purgedThrough() == 0);
    assertThat(rig.manifest(0).tombstones())
        .isEqualTo(Tombstones.NONE.allRanked().with(7, ALL, asRestored ? 1 : 0));
    assertThat(RecoveryBaseline.prepare(store, rig.world.cluster(), 0))
        .isEqualTo(StoredRegion.baseline(store, rig.world.cluster(), 0));
  }

  @Test
  void aFlushInTheSameManifestAsTheMakingUpIsSpared() throws IOException {
    SimStore store = rig.world.store();
    rig.world.cluster().format(store);
    rig.write(0, 2, 0);
    rig.flush(0);
    rig.manifest(0).withMarks(List.of()).save(store, rig.log.state(0).checkpoint().key());
    rig.write(0, 2, 0);
    Deletes deletes = Deletes.NONE.with(1, 7, ALL, Deletes.Reach.EVERYWHERE).reached(7, 0);
    var settings = ClusterSettings.NONE.with(Deletes.SETTING, deletes);
    StorageNode next = rig.node("s2");
    rig.host("s2").post(() -> next.services().removals().update(settings));

    store.failPuts(key -> key.startsWith(ManifestKey.PREFIX));
    rig.lead("s2", 0);
    rig.askToFlush(0);
    rig.await("the upload", () -> rig.metric("s2", "flushes_total") > 0);
    store.failPuts(_ -> false);
    rig.await("the delete", () -> rig.manifest(0).tombstones().appliedThrough() == 7);

    assertThat(rig.manifest(0).tombstones()).isEqualTo(Tombstones.NONE.allRanked().with(7, ALL, 1));
  }

  @Test
  void aLeaderMakesUpAFinishedDeleteInTheRestoredFilesAlone() throws IOException {
    SimStore store = rig.world.store();
    rig.write(0, 2, 0);
    rig.flush(0);
    ManifestKey restored = ManifestKey.parse(rig.log.state(0).checkpoint().key()).orElseThrow();
    new Baseline(restored.epoch(), List.of(restored)).store(store, 0);
    rig.lead("s2", 0);
    rig.write(0, 2, 0);
    rig.flush(0);
    assertThat(rig.manifest(0).files()).hasSize(2);

    Deletes deletes = Deletes.NONE.with(1, 7, ALL, Deletes.Reach.EVERYWHERE).reached(7, 0);
    var settings = ClusterSettings.NONE.with(Deletes.SETTING, deletes);
    rig.host("s1").post(() -> rig.node("s1").services().removals().update(settings));
    rig.lead("s1", 0);
    rig.await("the delete", () -> rig.manifest(0).tombstones().appliedThrough() == 7);
    assertThat(rig.manifest(0).tombstones()).isEqualTo(Tombstones.NONE.allRanked().with(7, ALL, 1));
  }

  /** A node of 0.4.0 applies every unpurged delete that a region's manifest lacks. */
  @Test
  void aRegionWithNoManifestInTheBackupRecordsTheDeletesAllTheSame() throws IOException {
    SimStore source = rig.world.store();
    rig.world.cluster().format(source);
    Deletes deletes = Deletes.NONE.with(1, 7, ALL, Deletes.Reach.EVERYWHERE);
    SettingsStore.update(source, old -> old.with(Deletes.SETTING, deletes));

    SimStore restored = restore(backUp(source), source);

    Baseline baseline = Baseline.load(restored, 0);
    assertThat(baseline.manifests()).hasSize(1);
    ManifestKey key = baseline.manifests().getFirst();
    assertThat(baseline.epoch()).isPositive().isEqualTo(key.epoch());
    assertThat(Manifest.load(restored, 0, key.checkpoint()).tombstones())
        .isEqualTo(new Tombstones(7, List.of(), 0));
  }

  @Test
  void anErasureThatHadFinishedBeforeTheBackupTakesNoLaterWrites() throws IOException {
    SimStore source = rig.world.store();
    rig.world.cluster().format(source);
    Deletes begun = Deletes.NONE.with(1, 7, ALL, Deletes.Reach.EVERYWHERE);
    rig.host("s1")
        .post(
            () -> {
              var settings = ClusterSettings.NONE.with(Deletes.SETTING, begun);
              rig.node("s1").services().removals().update(settings);
              rig.node("s1").deleter().survey(0);
            });
    rig.await("the delete", () -> rig.manifest(0).tombstones().appliedThrough() == 7);
    Deletes deletes = begun.reached(7, 0);
    SettingsStore.update(source, old -> old.with(Deletes.SETTING, deletes));
    AuditLog.store(
        source,
        new AuditLog.Page(
            List.of(
                AuditLine.ofDelete(deletes.list().getFirst(), "", "salt"),
                AuditLine.ofPurge(7, 8, ""))));
    rig.write(0, 2, 0);
    rig.flush(0);

    SimStore backups = emptyStore();
    SimStore restored = emptyStore();
    new Backup(new Copier(source, backups, Workforce.SERIAL)).run(0);
    new Restore(new Copier(backups, restored, Workforce.SERIAL), OptionalLong.empty(), false)
        .run("new", rig.world.cluster().founders());

    ManifestKey key = Baseline.load(restored, 0).manifests().getFirst();
    assertThat(Manifest.load(restored, 0, key.checkpoint()).tombstones().list()).isEmpty();
    assertThat(AuditLog.erasures(restored)).extracting(AuditLine::id).containsExactly(7L);
  }

  @Test
  void aDeleteThatARestoreUndidIsNoErasureOnceTheNewClusterPurges() throws IOException {
    SimStore source = rig.world.store();
    rig.world.cluster().format(source);
    rig.write(0, 2, 0);
    rig.flush(0);
    SimStore backups = backUp(source);
    Deletes mistaken = Deletes.NONE.with(1, 7, ALL, Deletes.Reach.EVERYWHERE);
    AuditLog.store(
        source,
        new AuditLog.Page(List.of(AuditLine.ofDelete(mistaken.list().getFirst(), "", "salt"))));
    SimStore second = restore(backups, source);

    SimStore laterBackups = backUp(second);
    Deletion elsewhen = new Deletion(ALL.selectors(), -2, -1);
    Deletes wanted = Deletes.NONE.with(2, 9, elsewhen, Deletes.Reach.EVERYWHERE);
    AuditLog.store(
        second,
        new AuditLog.Page(
            List.of(
                AuditLine.ofDelete(wanted.list().getFirst(), "", "salt"),
                AuditLine.ofPurge(9, 10, ""))));
    SimStore third = restore(laterBackups, second);

    ManifestKey key = Baseline.load(third, 0).manifests().getFirst();
    assertThat(Manifest.load(third, 0, key.checkpoint()).tombstones())
        .isEqualTo(Tombstones.NONE.allRanked().with(9, elsewhen, 1));
  }

  /**
   * Such a delete has no audit line, so nothing tells of it once the settings have forgotten it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupThatOutlastsTheDeleteOfALongerRetentionHidesWhatHadExpired(boolean purged)
      throws IOException {
    SimStore backups = emptyStore();
    new Backup(new Copier(lengthenedDuringCopy(purged), backups, Workforce.SERIAL)).run(0);
    assertHidesWhatHadExpired(restore(backups, rig.world.store()));
  }

  @Test
  void aRestoreFromARunningClusterThatOutlastsItMustBeRunAgain() throws IOException {
    ObjectStore source = lengthenedDuringCopy(true);
    SimStore restored = emptyStore();
    Callable<?> restore =
        () ->
            new Restore(new Copier(source, restored, Workforce.SERIAL), OptionalLong.empty(), false)
                .run("new", rig.world.cluster().founders());

    assertThatThrownBy(restore::call).hasMessageContaining("Run it again");
    assertThatCode(restore::call).doesNotThrowAnyException();
    assertHidesWhatHadExpired(restored);
  }

  /**
   * As a file is read, the region applies the delete. It is then purged, or others crowd it out.
   */
  private ObjectStore lengthenedDuringCopy(boolean purged) throws IOException {
    SimStore source = rig.world.store();
    rig.world.cluster().format(source);
    rig.write(0, 2, 0);
    rig.flush(0);
    Deletes begun = Deletes.NONE.with(0, 7, EXPIRED, Deletes.Reach.EVERYWHERE);
    Deletes later = begun;
    for (int call = 1; !purged && call <= 100; call++) {
      later = later.with(call, 8, new Deletion(ALL.selectors(), -2, -1), Deletes.Reach.EVERYWHERE);
    }
    Deletes finished = later.reached(later.lastId(), purged ? 7 : 0);
    return new WatchedStore(
        source,
        key -> {
          if (key.endsWith(".data") && !SettingsStore.load(source).has(Deletes.SETTING)) {
            var settings = ClusterSettings.NONE.with(Deletes.SETTING, begun);
            rig.host("s1")
                .post(
                    () -> {
                      rig.node("s1").services().removals().update(settings);
                      rig.node("s1").deleter().survey(0);
                    });
            rig.await("the delete", () -> rig.manifest(0).tombstones().appliedThrough() == 7);
            SettingsStore.update(source, old -> old.with(Deletes.SETTING, finished));
          }
        });
  }

  @Test
  void aLapseThatHasLeftTheListStillReachesAnOlderManifest() throws IOException {
    SimStore source = rig.world.store();
    rig.world.cluster().format(source);
    rig.write(0, 2, 0);
    rig.flush(0);
    Deletes all = Deletes.NONE.with(0, 7, EXPIRED, Deletes.Reach.EVERYWHERE);
    for (int call = 1; call <= 110; call++) {
      all = all.with(call, 8, ALL, new Deletes.Reach(List.of(), 1));
    }
    Deletes finished = all.reached(all.lastId(), 0).keepingLapsesOf(all);
    SettingsStore.update(source, old -> old.with(Deletes.SETTING, finished));
    assertHidesWhatHadExpired(restore(source, source));
    assertThat(finished.reached(0, 7).unlistedLapses()).isEmpty();
  }

  private static void assertHidesWhatHadExpired(SimStore restored) throws IOException {
    ManifestKey key = Baseline.load(restored, 0).manifests().getFirst();
    Manifest manifest = Manifest.load(restored, 0, key.checkpoint());
    assertThat(manifest.files()).hasSize(1);
    assertThat(manifest.tombstones().list())
        .containsAll(Tombstones.NONE.with(7, EXPIRED, 1).list());
  }

  private SimStore backUp(SimStore cluster) throws IOException {
    SimStore backups = emptyStore();
    new Backup(new Copier(cluster, backups, Workforce.SERIAL)).run(0);
    return backups;
  }

  private SimStore restore(SimStore backups, SimStore origin) throws IOException {
    SimStore restored = emptyStore();
    var restore =
        new Restore(new Copier(backups, restored, Workforce.SERIAL), OptionalLong.empty(), false);
    restore.erasures().learnFrom(origin);
    restore.run("new", rig.world.cluster().founders());
    return restored;
  }

  private SimStore emptyStore() {
    return new SimWorld(0, rig.world.cluster()).store();
  }
}
