package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.format.Levels;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.LostEntry;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Origin;
import io.skerry.lsm.Tombstones;
import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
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
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A delete has finished, and then the store loses the manifest that has its tombstone. */
class LostManifestTest {
  enum Way {
    RESTORE,
    BACKUP_AND_RESTORE,
    FORCED_RECOVERY
  }

  private static final long ID = 7;
  private static final Deletion SENDER = of("by", "g1");

  private final Rig rig = new Rig(1, 1);
  private final SimStore store = rig.world.store();
  private Checkpoint before = Checkpoint.NONE;
  private Checkpoint after = Checkpoint.NONE;

  /** A delete is no longer listed once 100 others have finished after it. */
  @ParameterizedTest
  @CsvSource({
    "RESTORE, true, 0",
    "RESTORE, false, 0",
    "RESTORE, false, 150",
    "BACKUP_AND_RESTORE, false, 0",
    "BACKUP_AND_RESTORE, false, 150",
    "FORCED_RECOVERY, true, 0",
    "FORCED_RECOVERY, false, 0",
    "FORCED_RECOVERY, false, 150"
  })
  void theRegionGoesOnWithTheDeleteApplied(Way way, boolean damaged, int laterDeletes)
      throws IOException {
    writeAndDelete(laterDeletes);
    SimStore source = store.copy();
    if (damaged) {
      source.put(after.key(), Slice.of(new byte[20]));
    } else {
      source.delete(after.key());
    }

    SimStore target = way == Way.FORCED_RECOVERY ? source : emptyStore();
    Baseline baseline =
        switch (way) {
          case RESTORE -> restore(source, target);
          case BACKUP_AND_RESTORE -> {
            SimStore backups = emptyStore();
            new Backup(new Copier(source, backups, Workforce.SERIAL)).run(0);
            yield restore(backups, target);
          }
          case FORCED_RECOVERY -> RecoveryBaseline.prepare(source, rig.world.cluster(), 0);
        };

    ManifestKey key = baseline.manifests().getFirst();
    Manifest manifest = Manifest.load(target, 0, key.checkpoint());
    assertThat(manifest.files()).hasSize(1);
    assertThat(manifest.tombstones().list()).contains(new Tombstones.Tombstone(ID, SENDER, 0, 1));
    assertThat(manifest.tombstones().appliedThrough()).isEqualTo(ID + laterDeletes);
    assertThat(key.epoch()).isLessThanOrEqualTo(baseline.epoch());
    if (way == Way.FORCED_RECOVERY) {
      // It takes the place of whichever checkpoint the surviving log has.
      assertThat(key.isLater(before) && key.isLater(after)).isTrue();
    }
  }

  @Test
  void aForcedRecoveryChangesNoRegionThatLacksNothingOrThatTheDeleteDidNotReach()
      throws IOException {
    writeAndDelete(0);
    assertThat(RecoveryBaseline.prepare(store, rig.world.cluster(), 0))
        .isEqualTo(StoredRegion.baseline(store, rig.world.cluster(), 0));
    assertThat(StoredRegion.baseline(store, rig.world.cluster(), 0).manifests())
        .map(ManifestKey::checkpoint)
        .containsExactly(after);
    assertThat(after.origin()).contains(new Origin(rig.log.state(0).owner().claimOf(1), 0, ID));
    Deletes.Reach elsewhere = new Deletes.Reach(List.of(), 1);
    SettingsStore.update(
        store,
        old ->
            old.with(
                Deletes.SETTING,
                old.get(Deletes.SETTING).with(2, 8, SENDER, elsewhere).reached(8, 0)));
    assertThat(RecoveryBaseline.prepare(store, rig.world.cluster(), 0))
        .isEqualTo(StoredRegion.baseline(store, rig.world.cluster(), 0));
  }

  @Test
  void fromLevel3TheLogMayGoOnFromItsOwnCheckpointWithTheDeleteApplied() throws IOException {
    writeAndDelete(0);
    new LevelStore(store).format(new Levels(1, 3));
    store.delete(after.key());

    ManifestKey key =
        RecoveryBaseline.prepare(store, rig.world.cluster(), 0).manifests().getFirst();
    assertThat(key.checkpoint().origin()).contains(Origin.ofForcedRecovery(ID));
    assertThat(key.sequence()).isEqualTo(before.sequence());
    assertThat(key.isLater(before) && key.isLater(after)).isTrue();
    assertThat(List.of(before, after))
        .map(Checkpoint::origin)
        .map(origin -> origin.orElseThrow().deletedThrough())
        .containsExactly(0L, ID);
    Manifest manifest =
        Manifest.load(store, 0, new Checkpoint(key.version(), after.sequence(), key.key()));
    assertThat(manifest.sequence()).isEqualTo(after.sequence());
    assertThat(manifest.tombstones().list()).contains(new Tombstones.Tombstone(ID, SENDER, 0, 1));
  }

  @Test
  void aForcedRecoveryNamesALostEntryAndLeavesTheOthersToBeReplayed() throws IOException {
    rig.world.cluster().format(store);
    rig.write(0, 2, 0);
    rig.flush(0);
    rig.write(0, 2, 0);
    LostEntry.replace(store, 0, List.of(new LostEntry(0, 2)));
    assertThat(RecoveryBaseline.lostEntries(store, rig.world.cluster(), 0)).isEmpty();

    LostEntry.replace(store, 0, List.of(new LostEntry(0, 3)));
    assertThat(RecoveryBaseline.lostEntries(store, rig.world.cluster(), 0))
        .containsExactly(new LostEntry(0, 3));
    assertThat(RecoveryBaseline.prepare(store, rig.world.cluster(), 0))
        .isEqualTo(StoredRegion.baseline(store, rig.world.cluster(), 0));
  }

  @Test
  void aForcedRecoveryNamesTheFilesThatTheStoreHasLost() throws IOException {
    rig.world.cluster().format(store);
    for (int flush = 0; flush < 2; flush++) {
      rig.write(0, 2, 0);
      rig.flush(0);
    }
    assertThat(RecoveryBaseline.lostObjects(store, rig.world.cluster(), 0)).isEmpty();
    String file = rig.manifest(0).files().getFirst().name();
    store.delete(file);
    assertThat(RecoveryBaseline.lostObjects(store, rig.world.cluster(), 0))
        .isEqualTo(Map.of(0, List.of(file)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatALaterReleaseWroteIsNotTakenForDamage(boolean manifest) throws IOException {
    writeAndDelete(0);
    if (manifest) {
      store.put(
          after.key(),
          StoredFormat.of("skerry-manifest", 99, Manifest.class).encode(rig.manifest(0)));
    } else {
      new LevelStore(store).format(new Levels(1, 99));
    }
    assertThatThrownBy(() -> RecoveryBaseline.prepare(store, rig.world.cluster(), 0))
        .hasMessageContaining("Use the newer release");
    assertThatThrownBy(() -> restore(store, emptyStore()))
        .hasMessageContaining("Use the newer release");
    assertThatThrownBy(() -> new Backup(new Copier(store, emptyStore(), Workforce.SERIAL)).run(0))
        .hasMessageContaining("Use the newer release");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLastReleaseCannotReadTheSettingsAtLevel3(boolean upgraded) throws Exception {
    writeAndDelete(0);
    LevelStore levels = new LevelStore(store);
    if (upgraded) {
      levels.format(new Levels(1, 2));
      assertThat(settingsByLastRelease(store).has(Deletes.SETTING)).isTrue();
      levels.raise(3);
    } else {
      levels.format(new Levels(1, 3));
    }
    SettingsStore.update(store, old -> old.withCoded("any", new byte[1]));
    SimStore restored = emptyStore();
    restore(store, restored);
    for (SimStore each : List.of(store, restored)) {
      assertThatThrownBy(() -> settingsByLastRelease(each))
          .hasMessageContaining("version 2 where this release reads");
      assertThat(SettingsStore.load(each).get(Deletes.SETTING).appliedThrough()).isEqualTo(ID);
    }
  }

  private static ClusterSettings settingsByLastRelease(SimStore store) {
    return StoredFormat.of("skerry-settings", 1, ClusterSettings.class)
        .decode(store.get(store.list(SettingsStore.PREFIX).getLast()).orElseThrow());
  }

  private void writeAndDelete(int laterDeletes) throws IOException {
    rig.world.cluster().format(store);
    rig.write(0, 2, 0);
    rig.flush(0);
    before = rig.log.state(0).checkpoint();
    rig.write(0, 2, 0);
    Deletes deletes = Deletes.NONE.with(1, ID, SENDER, Deletes.Reach.EVERYWHERE);
    AuditLog.store(
        store, new AuditLog.Page(List.of(AuditLine.ofDelete(deletes.list().getFirst(), "", "s"))));
    ClusterSettings begun = ClusterSettings.NONE.with(Deletes.SETTING, deletes);
    rig.host("s1")
        .post(
            () -> {
              rig.node("s1").services().removals().update(begun);
              rig.node("s1").deleter().survey(0);
            });
    rig.await("the delete", () -> rig.manifest(0).tombstones().appliedThrough() == ID);
    after = rig.log.state(0).checkpoint();
    for (int later = 0; later < laterDeletes; later++) {
      deletes = deletes.with(2 + later, 0, of("by", "others"), new Deletes.Reach(List.of(), 1));
    }
    Deletes finished = deletes.reached(deletes.lastId(), 0);
    SettingsStore.update(store, old -> old.with(Deletes.SETTING, finished));
  }

  private Baseline restore(SimStore source, SimStore target) throws IOException {
    new Restore(new Copier(source, target, Workforce.SERIAL), OptionalLong.empty(), true)
        .run("new", rig.world.cluster().founders());
    return Baseline.load(target, 0);
  }

  private SimStore emptyStore() {
    return new SimWorld(0, rig.world.cluster()).store();
  }

  private static Deletion of(String label, String value) {
    Selector selector = Selector.of(List.of(Matcher.equal(label, value)));
    return new Deletion(List.of(selector), Long.MIN_VALUE, Long.MAX_VALUE);
  }
}
