package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Levels;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Backups;
import io.skerry.storage.backup.Claims;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import io.skerry.storage.manifest.Holds;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores beside a working cluster, other runs, other stores and a faulty service. */
class CopyBesideOthersTest {
  private static final Deletion ALL =
      new Deletion(List.of(Selector.of(List.of())), Long.MIN_VALUE, Long.MAX_VALUE);

  private final Rig rig = new Rig(1, 1);
  private final SimStore source = rig.world.store();
  private final SimStore backups = emptyStore();
  private final SimStore restored = emptyStore();

  @BeforeEach
  void flushOnce() throws IOException {
    rig.world.cluster().format(source);
    flushMore();
  }

  @Test
  void pruningSparesAStoreOfBackupsInTheTargetsFolder() throws IOException {
    SimStore inner = emptyStore();
    backUp(source, inner);
    List<String> keys = nest(inner);
    backUp(source, backups).prune(1);
    assertThat(backups.list("backup/")).containsAll(keys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTargetWithAClusterInItsFolderIsRefused(boolean formatted) throws IOException {
    SimStore begun = emptyStore();
    Claims.forCluster(begun);
    List<String> keys = nest(formatted ? source : begun);
    assertThatIOException()
        .isThrownBy(() -> backUp(source, backups))
        .withMessageContaining("folder backup/");
    assertThat(backups.list("")).isEqualTo(keys);
  }

  private List<String> nest(SimStore inner) {
    inner
        .list("")
        .forEach(key -> backups.put("backup/" + key, Slice.of(inner.get(key).orElseThrow())));
    return backups.list("");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeleteThatIsPurgedDuringTheCopyCoversWhatWasCopiedBefore(boolean throughBackup)
      throws IOException {
    Deletes begun = Deletes.NONE.with(1, 7, ALL, Deletes.Reach.EVERYWHERE);
    ObjectStore deleting = whileCopying(begun, begun.purging(false).reached(7, 7));
    if (throughBackup) {
      backUp(deleting, backups);
    }
    restore(throughBackup ? backups : deleting, restored, false);

    assertThat(restoredManifest().tombstones())
        .isEqualTo(Tombstones.NONE.with(7, ALL, 1).rankingFrom(0));
    Deletes listed = SettingsStore.load(restored).get(Deletes.SETTING);
    assertThat(listed.purgedThrough()).isLessThan(7);
    assertThat(listed.purgeThrough()).isEqualTo(7);
    assertThat(AuditLog.load(restored, 0)).extracting(AuditLine::id).containsExactly(7L);
  }

  @Test
  void aDeleteThatLeavesTheListDuringARestoreCoversWhatWasCopiedBefore() throws IOException {
    Deletes begun = Deletes.NONE.with(1, 7, ALL, Deletes.Reach.EVERYWHERE);
    Deletes later = begun;
    for (int call = 2; call < 200; call++) {
      later = later.with(call, 0, new Deletion(ALL.selectors(), -2, -1), Deletes.Reach.EVERYWHERE);
    }
    restore(whileCopying(begun, later.reached(later.lastId(), 0)), restored, false);
    assertThat(restoredManifest().tombstones().through(7))
        .isEqualTo(Tombstones.NONE.with(7, ALL, 1).list());
  }

  /** The source, in which a delete is audited and reaches a later stage as a file is read. */
  private ObjectStore whileCopying(Deletes begun, Deletes later) {
    AuditLine line = AuditLine.ofDelete(begun.list().getFirst(), "", "salt");
    return new WatchedStore(
        source,
        key -> {
          if (ObjectKeys.isData(key)) {
            AuditLog.store(source, new AuditLog.Page(List.of(line)));
            SettingsStore.update(source, old -> old.with(Deletes.SETTING, later));
          }
        });
  }

  @Test
  void aRestoreLeavesAnEarlierRunsFileToTheNewCluster() throws IOException {
    backUp(source, backups);
    rig.move(0, "s2");
    flushMore();
    String newer = rig.manifest(0).files().getLast().name();
    ObjectStore cutOffAfterTheFile =
        new WatchedStore(restored, _ -> failIf(restored.get(newer).isPresent()));
    assertThatIOException().isThrownBy(() -> restore(source, cutOffAfterTheFile, false));
    restore(backups, restored, false);

    assertThat(restored.get(newer)).isPresent();
    assertThat(restoredManifest().files()).extracting(FileInfo::name).doesNotContain(newer);
    assertThat(Baseline.load(restored, 0).epoch())
        .isGreaterThanOrEqualTo(ObjectKeys.epochOf(newer).orElseThrow());
  }

  @Test
  void aRestoreThatAcceptsLossCanBeRepeatedAtItsLastStep() throws IOException {
    flushMore();
    backUp(source, backups);
    backups.delete(rig.manifest(0).files().getFirst().name());
    ObjectStore cutOff =
        new WatchedStore(restored, _ -> failIf(!restored.list("manifests/").isEmpty()));
    assertThatIOException().isThrownBy(() -> restore(backups, cutOff, true));
    restore(backups, restored, true);
    assertThat(restoredManifest().files()).hasSize(1);
  }

  /** No region would sweep it away, and a later split could reuse its name. */
  @Test
  void anEarlierRunsFileOfAnUnknownRegionIsRefused() throws IOException {
    ObjectStore cutOff =
        new WatchedStore(restored, _ -> failIf(!restored.list("regions/").isEmpty()));
    assertThatIOException().isThrownBy(() -> restore(source, cutOff, false));
    restored.put("regions/7/1-1.data", Slice.EMPTY);
    assertThatIOException()
        .isThrownBy(() -> restore(source, restored, false))
        .withMessageContainingAll("regions/7/1-1.data", "empty store");
  }

  @ParameterizedTest
  @ValueSource(strings = {".manifest", "regions/0/", ".data"})
  void aRestoreThatAcceptsLossFollowsAMerge(String readsLate) throws IOException {
    String first = rig.manifest(0).files().getFirst().name();
    restore(
        new WatchedStore(
            source,
            key -> {
              if (key.endsWith(readsLate)) {
                mergeAway(first);
              }
            }),
        restored,
        true);
    assertThat(restoredManifest().files()).isEqualTo(rig.manifest(0).files());
  }

  @Test
  void aRestoreThatAcceptsLossLeavesOutADamagedFileOfARegionThatHasFlushedSince()
      throws IOException {
    FileInfo damaged = rig.manifest(0).files().getFirst();
    source.put(damaged.name(), Slice.of(new byte[Math.toIntExact(damaged.bytes())]));
    ManifestKey newest = ManifestKey.among(source.list("manifests/0/0/")).getLast();
    long[] counter = {100};
    restore(
        new WatchedStore(
            source,
            key -> {
              if (key.equals(damaged.name())) {
                long next = ++counter[0];
                ManifestKey later =
                    ManifestKey.of(
                        rig.world.cluster(), 0, newest.epoch(), next, next, newest.sequence());
                source.put(later.key(), Slice.of(source.get(newest.key()).orElseThrow()));
              }
            }),
        restored,
        true);
    assertThat(restoredManifest().files()).isEmpty();
  }

  @Test
  void aBackupOutlastsManyPurges() throws IOException {
    long[] purges = {0};
    backUp(purgedAtEachRead(purges, 30), backups);
    assertThat(purges[0]).isEqualTo(30);
    assertThat(verify(backups).problems()).isEmpty();
  }

  @Test
  void aBackupThatPurgesAlwaysOvertakeEndsAndSaysSo() {
    assertThatThrownBy(() -> backUp(purgedAtEachRead(new long[1], 200), backups))
        .hasMessageContaining("purges have replaced the files of region 0");
  }

  @Test
  void aBackupThatPurgesKeepOvertakingHasThemWait() throws IOException {
    new LevelStore(source).format(Levels.OF_THIS_RELEASE);
    long[] purges = new long[1];
    ObjectStore cluster = purgedAtEachRead(purges, 200);
    backUp(cluster, backups);
    assertThat(purges[0]).isEqualTo(3);
    assertThat(verify(backups).problems()).isEmpty();
    assertThat(Holds.list(cluster)).isEmpty();
  }

  private ObjectStore purgedAtEachRead(long[] purges, int most) {
    SimStore store = source.copy();
    return new WatchedStore(
        store,
        key -> {
          if (ObjectKeys.isData(key)
              && purges[0] < most
              && Holds.list(store).stream().noneMatch(Holds::isFirm)) {
            long id = ++purges[0];
            Deletes deletes = new Deletes(List.of(), id, id, id, id, 0, List.of());
            SettingsStore.update(store, old -> old.with(Deletes.SETTING, deletes));
            flushMore();
            FileInfo rewritten = rig.manifest(0).files().getLast();
            store.put(rewritten.name(), Slice.of(source.get(rewritten.name()).orElseThrow()));
            new Manifest(0, id, List.of(rewritten), List.of())
                .save(store, ManifestKey.of(rig.world.cluster(), 0, 2, id, id + 1, id).key());
            store.delete(key);
          }
        });
  }

  @Test
  void aBackupStoresAgainWhatAnotherRunHasCleared() throws IOException {
    Set<Object> cleared = new HashSet<>();
    backUp(
        source,
        proxy(
            (_, method, arguments) -> {
              if (method.getName().startsWith("put") && cleared.add(arguments[0])) {
                throw new ObjectStore.UploadClearedException("any", new IOException());
              }
              return method.invoke(backups, arguments);
            }));
    assertThat(cleared).containsExactlyInAnyOrderElementsOf(backups.list(""));
    assertThat(verify(backups).problems()).isEmpty();
  }

  @Test
  void aFailedReadIsDamageOnlyIfTheListingAgrees() throws IOException {
    backUp(source, backups);
    String file = rig.manifest(0).files().getFirst().name();
    ObjectStore throttling =
        proxy(
            (_, method, arguments) -> {
              failIf(method.getName().equals("getRange"));
              return method.invoke(backups, arguments);
            });
    assertThat(verify(throttling).problems()).isEmpty();
    assertThat(verify(throttling).unread()).singleElement().asString().contains(file);
    backups.delete(file);
    assertThat(verify(throttling).problems()).containsExactly(file + " is missing");
  }

  private static void failIf(boolean condition) throws IOException {
    if (condition) {
      throw new IOException("cut off");
    }
  }

  private static ObjectStore proxy(InvocationHandler handler) {
    InvocationHandler unwrapping =
        (proxy, method, arguments) -> {
          try {
            return handler.invoke(proxy, method, arguments);
          } catch (InvocationTargetException wrapped) {
            throw wrapped.getTargetException();
          }
        };
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, unwrapping);
  }

  private void flushMore() {
    rig.write(0, 2, 0);
    rig.flush(0);
  }

  private void mergeAway(String file) {
    while (source.get(file).isPresent()) {
      flushMore();
      rig.runMillis(1_000);
    }
  }

  private static Backup backUp(ObjectStore from, ObjectStore to) throws IOException {
    Backup backup = new Backup(new Copier(from, to, Workforce.SERIAL));
    backup.run(0);
    return backup;
  }

  private static Backups.Verdict verify(ObjectStore store) throws IOException {
    return new Backups(store).verify(1, Workforce.SERIAL);
  }

  private void restore(ObjectStore from, ObjectStore to, boolean acceptLoss) throws IOException {
    new Restore(new Copier(from, to, Workforce.SERIAL), OptionalLong.empty(), acceptLoss)
        .run("new", rig.world.cluster().founders());
  }

  private Manifest restoredManifest() throws IOException {
    return Manifest.load(
        restored, 0, Baseline.load(restored, 0).manifests().getFirst().checkpoint());
  }

  private SimStore emptyStore() {
    return new SimWorld(0, rig.world.cluster()).store();
  }
}
