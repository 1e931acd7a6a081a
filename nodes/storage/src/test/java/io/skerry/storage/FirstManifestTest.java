package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.RecoveryBaseline;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restored region's first manifest, like a split child's, lists all that the region holds. */
class FirstManifestTest {
  private final Rig rig = new Rig(1, 1);
  private final ClusterSpec cluster = rig.world.cluster();
  private final SimStore store = new SimWorld(0, cluster).store();
  private List<FileInfo> files = List.of();

  @BeforeEach
  void restoreTwoFiles() throws IOException {
    cluster.format(rig.world.store());
    for (int flush = 0; flush < 2; flush++) {
      rig.write(0, 2, 0);
      rig.flush(0);
    }
    files = rig.manifest(0).files();
    assertThat(files).hasSize(2);
    restore(rig.world.store(), store);
  }

  @Test
  void aMissingFileCostsNoOther() throws IOException {
    store.delete(files.getFirst().name());
    assertThat(forced()).isEqualTo(Baseline.load(store, 0).manifests());

    SimStore next = new SimWorld(0, cluster).store();
    restore(store, next);
    assertThat(Baseline.load(next, 0).manifests()).hasSize(1);
    assertThat(StoredManifest.load(next, Baseline.load(next, 0).manifests().getFirst()).files())
        .containsExactly(files.getLast());
  }

  /** A region that went on from nothing would delete its sound files. */
  @Test
  void aDamagedOneIsNotTakenForNone() throws IOException {
    List<ManifestKey> first = Baseline.load(store, 0).manifests();
    store.put(first.getFirst().key(), Slice.of(new byte[9]));
    assertThat(forced()).isEqualTo(first);
  }

  /** So looks the late upload of a first flush that was given up. */
  @Test
  void oneWithNoFileLeftIsPassedOver() throws IOException {
    files.forEach(file -> store.delete(file.name()));
    assertThat(forced()).isEmpty();
  }

  @Test
  void theTableOfAFirstFlushThatWasCutShortShowsNoLoss() throws IOException {
    Rig cut = new Rig(1, 1);
    cluster.format(cut.world.store());
    cut.world.store().delayPuts(key -> key.startsWith(ManifestKey.PREFIX), Duration.ofHours(1));
    cut.host("g1").post(() -> cut.sender.write(0, Devices.batch(1, 1, 2, 3, 4, 5, 6, 7, 8, 9)));
    cut.runMillis(100);
    cut.askToFlush(0);
    cut.await("a table", () -> cut.storedObjects(0).stream().anyMatch(ObjectKeys::isTable));

    SimStore next = new SimWorld(0, cluster).store();
    new Restore(new Copier(cut.world.store(), next, Workforce.SERIAL), OptionalLong.empty(), false)
        .run("new", cluster.founders());
    assertThat(Baseline.load(next, 0).manifests()).isEmpty();
  }

  private List<ManifestKey> forced() throws IOException {
    return RecoveryBaseline.prepare(store, cluster, 0).manifests();
  }

  private void restore(SimStore from, SimStore to) throws IOException {
    new Restore(new Copier(from, to, Workforce.SERIAL), OptionalLong.empty(), true)
        .run("new", cluster.founders());
  }
}
