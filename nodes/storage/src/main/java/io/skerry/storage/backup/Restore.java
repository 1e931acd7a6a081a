package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.cluster.Splits;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.LevelStore;
import io.skerry.base.format.Levels;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.series.retention.Deletes;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.storage.manifest.StoredRegion;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a new cluster in an empty store, from a backup or from a cluster's own store. It takes the
 * files, the manifests, the settings and the format level, and nothing that names a node. Each
 * topic's {@link Baseline} starts its empty log at those manifests. The spec goes last, so an
 * interrupted restore is no cluster, and can be run again.
 */
public final class Restore {
  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);

  private final Copier copier;
  private final ObjectStore source;
  private final ObjectStore target;
  private final ClusterSpec original;
  private final boolean acceptLoss;
  private final LaterErasures erasures;

  /** Null if the source is a cluster's own store. */
  private final @Nullable Catalog backup;

  /**
   * Checks both stores.
   *
   * @param number of the backup; the latest by default
   * @param acceptLoss whether to go on without files that the source has lost
   */
  public Restore(Copier copier, OptionalLong number, boolean acceptLoss) throws IOException {
    this.copier = copier;
    this.acceptLoss = acceptLoss;
    source = copier.source();
    target = copier.target();
    Backups backups = new Backups(source);
    if (number.isEmpty() && backups.numbers().isEmpty()) {
      backup = null;
      original =
          ClusterSpec.load(source)
              .orElseThrow(
                  () -> new IOException("the source holds no cluster and no finished backup"));
    } else {
      backup = Catalog.load(source, backups.choose(number));
      original = backup.cluster();
    }
    if (ClusterSpec.load(target).isPresent()
        || !target.list("log/members/").isEmpty()
        || !target.list(Catalog.FOLDER).isEmpty()) {
      throw new IOException("the target holds a cluster or its backups; restore to an empty store");
    }
    erasures =
        new LaterErasures(
            backup == null
                ? SettingsStore.load(source).get(Deletes.SETTING).appliedThrough()
                : backup.source().deletedThrough());
    erasures.learnFromSource(source);
  }

  /** Those that the source knows of. More may be added before the run. */
  public LaterErasures erasures() {
    return erasures;
  }

  public ClusterSpec original() {
    return original;
  }

  public Optional<Catalog> backup() {
    return Optional.ofNullable(backup);
  }

  /** Makes the cluster, with these first log nodes for each topic. */
  public ClusterSpec run(String clusterId, List<List<String>> founders) throws IOException {
    ClusterSpec cluster =
        new ClusterSpec(clusterId, original.regions(), original.partitionBy(), founders);
    for (String leftover : target.list(ManifestKey.PREFIX)) {
      target.delete(leftover);
    }
    List<ManifestKey> manifests;
    ClusterSettings settings;
    int level;
    if (backup == null) {
      manifests =
          copier.forNewestManifests(
              original, _ -> new Hold(source, null), (key, _) -> copy(usable(key)));
      settings = SettingsStore.load(source);
      level = new LevelStore(source).level();
    } else {
      manifests =
          copier.forRegions(backup.manifests(), key -> copy(Optional.of(key))).stream()
              .flatMap(Optional::stream)
              .toList();
      settings = backup.clusterSettings();
      level = backup.formatLevel();
    }
    new LevelStore(target).format(new Levels(level, level));
    RegionLayout layout = restored(RegionLayout.of(cluster, settings));
    Deletes listed = settings.get(Deletes.SETTING);
    ClusterSettings placed =
        RestoredDeletes.place(
            target,
            manifests,
            settings,
            erasures.deletesFor(cluster, listed, target, manifests, copier.workforce()));
    erasures.storeIn(target, listed.lastId());
    SettingsStore.update(
        target,
        _ -> placed.has(Splits.SETTING) ? placed.with(Splits.SETTING, layout.splits()) : placed);
    List<ManifestKey> ofLeaves = inheritWhereMissing(layout, manifests);
    ofLeaves.addAll(emptyForTheRest(layout, ofLeaves, placed.get(Deletes.SETTING).lastId()));
    long epoch =
        Stream.concat(manifests.stream(), ofLeaves.stream())
            .mapToLong(ManifestKey::epoch)
            .max()
            .orElse(0);
    for (int topic = 0; topic < layout.topics(); topic++) {
      int id = topic;
      new Baseline(epoch, ofLeaves.stream().filter(key -> key.topic() == id).toList())
          .store(target, topic);
    }
    if (!cluster.format(target)) {
      throw new IOException("another cluster was made in the target meanwhile");
    }
    copier.progress().finish(layout);
    return cluster;
  }

  /** Every split counts as finished, and added topics go on the new cluster's log nodes. */
  private static RegionLayout restored(RegionLayout layout) {
    ClusterSpec cluster = layout.cluster();
    List<List<String>> founders =
        IntStream.range(cluster.topics(), layout.topics())
            .mapToObj(topic -> cluster.founders().get(topic % cluster.topics()))
            .toList();
    return new RegionLayout(
        cluster, new Splits(layout.splits().parents(), List.of(), founders, List.of()));
  }

  /** A child that had no manifest yet takes that of its nearest ancestor with one. */
  private List<ManifestKey> inheritWhereMissing(RegionLayout layout, List<ManifestKey> manifests)
      throws IOException {
    List<ManifestKey> ofLeaves = new ArrayList<>();
    for (Map.Entry<Integer, ManifestKey> each : Catalog.byLeaf(layout, manifests).entrySet()) {
      int leaf = each.getKey();
      ManifestKey nearest = each.getValue();
      if (nearest.region() == leaf) {
        ofLeaves.add(nearest);
      } else {
        ManifestKey key =
            ManifestKey.of(layout.cluster(), leaf, nearest.epoch(), nearest.counter(), 1, 0);
        StoredManifest.load(target, nearest).inheritedBy(leaf).save(target, key.key());
        ofLeaves.add(key);
      }
    }
    return ofLeaves;
  }

  /** A region that had no manifest needs one all the same, to record the deletes so far. */
  private List<ManifestKey> emptyForTheRest(
      RegionLayout layout, List<ManifestKey> ofLeaves, long lastDelete) throws IOException {
    Set<Integer> covered = ofLeaves.stream().map(ManifestKey::region).collect(Collectors.toSet());
    List<Integer> rest =
        layout.leaves().filter(leaf -> lastDelete > 0 && !covered.contains(leaf)).boxed().toList();
    return copier
        .workforce()
        .map(
            rest,
            leaf -> {
              ManifestKey key = ManifestKey.of(layout.cluster(), leaf, 1, 1, 1, 0);
              StoredManifest.empty(leaf).pastDelete(lastDelete).save(target, key.key());
              return key;
            });
  }

  private Optional<ManifestKey> usable(ManifestKey newest) throws IOException {
    return acceptLoss ? StoredRegion.of(original, newest).best(source) : Optional.of(newest);
  }

  private Optional<ManifestKey> copy(Optional<ManifestKey> wanted) throws IOException {
    if (wanted.isEmpty()) {
      return wanted;
    }
    ManifestKey key = wanted.get();
    StoredManifest manifest;
    try {
      manifest = StoredManifest.load(source, key);
    } catch (NoSuchFileException | MalformedException _) {
      giveUp(key, new DataLossException(key.key() + " is missing or damaged"));
      return Optional.empty();
    }
    Set<FileInfo> lost = new HashSet<>();
    copier.copyFiles(
        manifest,
        Trust.NONE,
        (file, loss) -> {
          giveUp(key, loss);
          lost.add(file);
        },
        () -> {});
    ManifestKey copy = key.asFirst();
    manifest.forNewCluster(lost).save(target, copy.key());
    return Optional.of(copy);
  }

  private void giveUp(ManifestKey manifest, DataLossException loss) throws DataLossException {
    if (!acceptLoss) {
      throw loss;
    }
    LOG.warn("region {} loses points: {}", manifest.region(), loss.getMessage());
  }
}
