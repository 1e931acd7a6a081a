package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.LostEntry;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Origin;
import io.skerry.logclient.Waiver;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.SeriesTable;
import io.skerry.rows.Digests;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.storage.manifest.KeptTables;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.ManifestProofs;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.storage.manifest.StoredRegion;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a forced recovery has a topic go on from. A delete finishes only once each region that it
 * reaches has committed a manifest with it. If the best that is left of a region lacks a finished
 * delete, the store has lost that manifest, and the region gets a new one that applies the delete.
 */
public final class RecoveryBaseline {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryBaseline.class);

  /** Far more checkpoints than a region can have had since a manifest that is left. */
  private static final long JUMP = 1L << 40;

  private final ObjectStore store;
  private final RegionLayout layout;
  private final Deletes listed;
  private final MissedDeletes missed;
  private final List<AuditLine> unlisted;

  private RecoveryBaseline(ObjectStore store, ClusterSpec cluster) throws IOException {
    this.store = store;
    ClusterSettings settings = SettingsStore.load(store);
    var _ = new LevelStore(store).readableLevel();
    layout = RegionLayout.of(cluster, settings);
    missed = new MissedDeletes(cluster, settings);
    listed = settings.get(Deletes.SETTING);
    unlisted =
        AuditLog.load(store, listed.purgedThrough()).stream()
            .filter(line -> AuditedDeletes.isUnlisted(line, listed))
            .toList();
  }

  /** Blocks. The topic must then be forced, as it cannot go on beside the manifests stored here. */
  public static Baseline prepare(ObjectStore store, ClusterSpec cluster, int topic)
      throws IOException {
    RecoveryBaseline recovery = new RecoveryBaseline(store, cluster);
    Baseline found = StoredRegion.baseline(store, cluster, topic);
    Map<Integer, ManifestKey> byRegion = new TreeMap<>();
    found.manifests().forEach(key -> byRegion.put(key.region(), key));
    for (int region : recovery.layout.leaves().toArray()) {
      if (cluster.topicOf(region) == topic) {
        recovery
            .mend(region, byRegion.get(region), found.epoch())
            .ifPresent(mended -> byRegion.put(region, mended));
      }
    }
    keepTables(store, recovery.layout, topic, found);
    return new Baseline(found.epoch(), List.copyOf(byRegion.values()));
  }

  /** Keeps the sound tables for disks that turn up later, and gives up the others. */
  private static void keepTables(ObjectStore store, RegionLayout layout, int topic, Baseline found)
      throws IOException {
    Map<Integer, Long> lost = new TreeMap<>();
    for (ManifestKey key : ofPoints(found, layout)) {
      Manifest manifest = Manifest.loadIfStored(store, key.region(), key.checkpoint());
      Optional<SeriesTable> table = manifest.loadTable(store, new Digests(0), _ -> {});
      KeptTables.keep(store, key.epoch(), manifest, table);
      if (table.isEmpty()) {
        manifest.table().ifPresent(stored -> lost.put(key.region(), stored.state().id()));
      }
    }
    Waiver.giveUpTables(store, topic, lost);
  }

  /** Blocks. By region, what is wrong with the table of the manifest that it would use. */
  public static Map<Integer, String> lostTables(ObjectStore store, ClusterSpec cluster, int topic)
      throws IOException {
    Map<Integer, String> lost = new TreeMap<>();
    Baseline found = StoredRegion.baseline(store, cluster, topic);
    for (ManifestKey key : ofPoints(found, RegionLayout.load(cluster, store))) {
      var _ =
          Manifest.loadIfStored(store, key.region(), key.checkpoint())
              .loadTable(store, new Digests(0), loss -> lost.put(key.region(), loss));
    }
    return lost;
  }

  private static List<ManifestKey> ofPoints(Baseline baseline, RegionLayout layout) {
    return baseline.manifests().stream()
        .filter(key -> key.region() != layout.cluster().controlRegion())
        .filter(key -> !layout.isRetired(key.region()))
        .toList();
  }

  /** Blocks. The unflushed entries that a topic's leader has found every replica to lack. */
  public static List<LostEntry> lostEntries(ObjectStore store, ClusterSpec cluster, int topic)
      throws IOException {
    List<LostEntry> unflushed = new ArrayList<>();
    for (LostEntry lost : LostEntry.list(store, topic)) {
      Optional<ManifestKey> best = StoredRegion.of(cluster, lost.region()).best(store);
      if (best.map(ManifestKey::sequence).orElse(0L) < lost.sequence()) {
        unflushed.add(lost);
      }
    }
    return unflushed;
  }

  /**
   * Blocks. By region, its lost or damaged manifest, or the missing files of the one it would use.
   */
  public static Map<Integer, List<String>> lostObjects(
      ObjectStore store, ClusterSpec cluster, int topic) throws IOException {
    RegionLayout layout = RegionLayout.load(cluster, store);
    Map<Integer, List<String>> lost = new TreeMap<>();
    for (ManifestKey key : ofPoints(StoredRegion.baseline(store, cluster, topic), layout)) {
      try {
        List<FileInfo> missing = StoredManifest.load(store, key).missingFrom(store);
        lost.put(key.region(), missing.stream().map(FileInfo::name).toList());
      } catch (MalformedException _) {
        lost.put(key.region(), List.of(key.checkpoint().key()));
      }
    }
    for (ManifestKey key : ManifestProofs.known(store, topic)) {
      if (layout.isLive(key.region())
          && StoredRegion.of(cluster, key)
              .newest(store)
              .filter(newest -> ManifestKey.OLDEST_FIRST.compare(newest, key) >= 0)
              .isEmpty()) {
        lost.put(key.region(), List.of(key.checkpoint().key()));
      }
    }
    lost.values().removeIf(List::isEmpty);
    return lost;
  }

  /** Empty if the region's best manifest, which may be none, is right to go on from. */
  private Optional<ManifestKey> mend(int region, @Nullable ManifestKey best, long epoch)
      throws IOException {
    if (listed.appliedThrough() == listed.purgedThrough()) {
      return Optional.empty();
    }
    StoredManifest manifest;
    try {
      manifest = best == null ? inherited(region) : StoredManifest.load(store, best);
    } catch (NoSuchFileException | MalformedException _) {
      // No read can show anything of such a region.
      return Optional.empty();
    }
    Collection<Delete> lacking = lacking(region, manifest);
    if (lacking.isEmpty()) {
      return Optional.empty();
    }
    LOG.warn(
        "the store has lost the manifest of a finished delete in region {}. The region loses what"
            + " it flushed since the manifest before",
        region);
    long sequence = best == null ? 0 : best.sequence();
    long version = (best == null ? 0 : best.version()) + JUMP;
    ManifestKey key = ManifestKey.of(layout.cluster(), region, epoch, 1, version, sequence);
    long latest = lacking.stream().mapToLong(Delete::id).max().orElseThrow();
    Origin origin = Origin.ofForcedRecovery(latest);
    missed
        .apply(lacking, manifest, store)
        .pastDelete(listed.appliedThrough())
        .skippingTo(sequence)
        .save(store, key.key(), origin);
    return Optional.of(key.with(origin));
  }

  /** A child with no manifest starts from that of an ancestor whose split is unfinished. */
  private StoredManifest inherited(int region) throws IOException {
    for (int ancestor : layout.lineage(region).filter(layout::isLive).toArray()) {
      Optional<ManifestKey> key = StoredRegion.of(layout.cluster(), ancestor).best(store);
      if (key.isPresent()) {
        return StoredManifest.load(store, key.get()).inheritedBy(region);
      }
    }
    return StoredManifest.empty(region);
  }

  /** The finished deletes that reach a region, and that its manifest does not have. */
  private Collection<Delete> lacking(int region, StoredManifest manifest) throws IOException {
    long applied = manifest.tombstones().appliedThrough();
    AuditedDeletes audited =
        new AuditedDeletes(
            layout.cluster(), unlisted.stream().filter(line -> line.id() > applied).toList());
    audited.search(store, manifest);
    int formatted = layout.lineage(region).min().orElseThrow();
    return RestoredDeletes.late(listed, audited.deletes()).stream()
        .filter(delete -> delete.id() > applied && listed.isFinishedIn(formatted, delete))
        .toList();
  }
}
