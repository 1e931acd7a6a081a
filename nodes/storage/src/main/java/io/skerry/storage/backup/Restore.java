package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.DigestKey;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.cluster.Splits;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Levels;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.storage.manifest.ManifestProofs;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.storage.manifest.StoredRegion;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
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
 * interrupted restore is no cluster, and can be run again. All but the data files is first made in
 * a {@link Draft}, to which the target's {@link Claim} then binds every run.
 */
public final class Restore {
  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);

  /**
   * The last log entry that a restored region has.
   *
   * @param newestNanos the time of its newest point, if it has any
   */
  public record Position(int region, long sequence, OptionalLong newestNanos) {
    static Position of(ManifestKey key, StoredManifest manifest) {
      return new Position(
          key.region(),
          key.sequence(),
          manifest.files().stream().mapToLong(FileInfo::maxNanos).max());
    }
  }

  private final List<Position> positions = new ArrayList<>();
  private final Copier copier;
  private final ObjectStore source;
  private final ClaimedStore target;
  private final Draft draft;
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
    draft = new Draft(target);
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
    var _ =
        LevelStore.requireReadable(
            backup == null ? new LevelStore(source).level() : backup.formatLevel());
    var _ = Claims.checkForRestore(target);
    erasures =
        backup == null
            ? LaterErasures.ofCluster(source, original)
            : LaterErasures.since(backup, source);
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
    target.claimForRestore(clusterId);
    List<ManifestKey> manifests;
    ClusterSettings settings;
    int level;
    if (backup == null) {
      Census census = Census.take(source, original, copier.workforce());
      List<ManifestKey> committed = committedInSource();
      long deletedThrough = SettingsStore.load(source).get(Deletes.SETTING).appliedThrough();
      manifests =
          copier.forNewestManifests(
              original, _ -> new Hold(source, null), (key, _) -> copyNewest(key));
      settings = SettingsStore.load(source);
      if (settings.get(Deletes.SETTING).forgottenLapse() > deletedThrough) {
        throw new IOException(
            "the source's retention was lengthened during the restore, so expired points could"
                + " come back. Run it again");
      }
      erasures.onCopied(settings.get(Deletes.SETTING));
      learnOfDeletesMeanwhile();
      level = new LevelStore(source).level();
      accountForRegions(RegionLayout.of(original, settings), manifests, census, committed);
      for (ManifestKey key : manifests) {
        positions.add(Position.of(key, StoredManifest.load(draft, key)));
      }
    } else {
      manifests =
          copier.forRegions(backup.manifests(), key -> copy(key, _ -> false)).stream()
              .flatMap(Optional::stream)
              .toList();
      settings = backup.clusterSettings();
      level = backup.formatLevel();
    }
    new LevelStore(draft).format(new Levels(level, level));
    new LevelStore(draft).raiseStopped(Levels.OF_THIS_RELEASE.oldest());
    RegionLayout layout = restored(RegionLayout.of(cluster, settings));
    Deletes listed = settings.get(Deletes.SETTING);
    ClusterSettings placed =
        RestoredDeletes.place(
            draft,
            copier,
            cluster,
            manifests,
            settings,
            erasures.deletesFor(cluster, listed, draft, manifests, copier.workforce()));
    ClusterSettings audited = handOnAudit(DigestKey.handedOn(placed, original), listed.lastId());
    SettingsStore.update(
        draft,
        _ -> audited.has(Splits.SETTING) ? audited.with(Splits.SETTING, layout.splits()) : audited);
    List<ManifestKey> ofLeaves = inheritWhereMissing(layout, manifests);
    ofLeaves.addAll(emptyForTheRest(layout, ofLeaves, placed.get(Deletes.SETTING).lastId()));
    long epoch = epochPast(layout, Stream.concat(manifests.stream(), ofLeaves.stream()));
    for (int topic = 0; topic < layout.topics(); topic++) {
      int id = topic;
      new Baseline(epoch, ofLeaves.stream().filter(key -> key.topic() == id).toList())
          .store(draft, topic);
    }
    refuseIfErasedMeanwhile();
    target.claimFor(draft, epoch);
    target.clearUploads();
    draft.publish(copier.workforce());
    if (!cluster.format(target)) {
      throw new IOException("another cluster was made in the target meanwhile");
    }
    copier.progress().finish(layout);
    return cluster;
  }

  private void refuseIfErasedMeanwhile() throws IOException {
    List<Long> ids = erasures.erasuresMeanwhile().stream().map(AuditLine::id).toList();
    if (!ids.isEmpty()) {
      throw new IOException(
          "the deletes %s were erased during the restore, so it has made no cluster. Run it again"
              .formatted(ids));
    }
  }

  private ClusterSettings handOnAudit(ClusterSettings settings, long lastId) throws IOException {
    AuditLog.Page recent = settings.get(AuditLog.RECENT);
    List<AuditLine> standing = new ArrayList<>(recent.lines());
    standing.removeAll(erasures.undoneInCopy());
    AuditLog.Page chained = new AuditLog.Page(standing, erasures.storeIn(draft, lastId));
    ClusterSettings audited =
        chained.equals(recent) ? settings : settings.with(AuditLog.RECENT, chained);
    AuditLog.Gaps gaps = erasures.gaps();
    return gaps.equals(settings.get(AuditLog.GAPS)) ? audited : audited.with(AuditLog.GAPS, gaps);
  }

  /** How far each region has come back, after a run from a cluster's own store. */
  public List<Position> positions() {
    return List.copyOf(positions);
  }

  /** Whether the source is a cluster's own store that could have lost a manifest without trace. */
  public boolean lacksCheckpointNotes() throws IOException {
    return backup == null && !Feature.NOTED_CHECKPOINTS.isInDataOf(new LevelStore(source).level());
  }

  /** To be read before the manifests, so that each region's is the noted one or a later. */
  private List<ManifestKey> committedInSource() throws IOException {
    List<ManifestKey> committed = new ArrayList<>();
    int topics = RegionLayout.load(original, source).topics();
    for (int topic = 0; topic < topics; topic++) {
      committed.addAll(ManifestProofs.known(source, topic));
    }
    return committed;
  }

  private void accountForRegions(
      RegionLayout layout, List<ManifestKey> manifests, Census census, List<ManifestKey> committed)
      throws DataLossException {
    Map<Integer, ManifestKey> fallenBack = Census.fallenBack(layout, manifests, committed);
    for (int region : census.omittedBy(layout, manifests)) {
      fallenBack.remove(region);
      giveUp(
          region,
          new DataLossException(
              "region %d has files and no manifest: the store has lost it, or 0.5.0 or earlier never finished the region's first flush"
                  .formatted(region)));
    }
    for (Map.Entry<Integer, ManifestKey> lost : fallenBack.entrySet()) {
      giveUp(
          lost.getKey(),
          new DataLossException(
              "the newest manifest of region %d is missing or unusable: it was %s"
                  .formatted(lost.getKey(), lost.getValue().checkpoint().key())));
    }
  }

  /** The settings that were just read may have no more than the audit's lines of those. */
  private void learnOfDeletesMeanwhile() throws IOException {
    List<String> accepted = erasures.unreadPages();
    erasures.learnFromCopied(source);
    for (String page : erasures.unreadPages()) {
      if (!accepted.contains(page)) {
        throw new IOException(page + " is damaged, so the deletes during the restore are unknown");
      }
    }
  }

  /**
   * A restore deletes no object, since a stalled request could land in the running cluster. That
   * sweeps away the files of its regions that no manifest lists, if its epoch has passed theirs.
   */
  private long epochPast(RegionLayout layout, Stream<ManifestKey> manifests) throws IOException {
    if (target.isBound()) {
      return target.boundEpoch();
    }
    long epoch = manifests.mapToLong(ManifestKey::epoch).max().orElse(0);
    Set<String> folders =
        IntStream.range(0, layout.idLimit())
            .mapToObj(ObjectKeys::prefix)
            .collect(Collectors.toSet());
    for (String file : copier.filesInTarget()) {
      if (!folders.contains(file.substring(0, file.lastIndexOf('/') + 1))) {
        throw Claims.leftByAnotherRestore(file + ", of a region that this backup lacks");
      }
      epoch = Math.max(epoch, ObjectKeys.epochOf(file).orElseThrow());
    }
    return epoch;
  }

  /** Every split counts as finished, and added topics go on the new cluster's log nodes. */
  private static RegionLayout restored(RegionLayout layout) {
    ClusterSpec cluster = layout.cluster();
    List<List<String>> founders =
        IntStream.range(cluster.topics(), layout.topics())
            .mapToObj(topic -> cluster.founders().get(topic % cluster.topics()))
            .toList();
    return new RegionLayout(
        cluster,
        new Splits(
            layout.splits().parents(), List.of(), founders, List.of(), layout.splits().spread()));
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
        StoredManifest.load(draft, nearest).inheritedBy(leaf).save(draft, key.key());
        ofLeaves.add(key);
      }
    }
    return ofLeaves;
  }

  /**
   * A region that had no manifest needs one all the same, to record the deletes so far, or to show
   * a {@link Census} that nothing of its parent is missing.
   */
  private List<ManifestKey> emptyForTheRest(
      RegionLayout layout, List<ManifestKey> ofLeaves, long lastDelete) throws IOException {
    Set<Integer> covered = ofLeaves.stream().map(ManifestKey::region).collect(Collectors.toSet());
    List<Integer> rest =
        layout
            .leaves()
            .filter(leaf -> lastDelete > 0 || layout.parent(leaf).isPresent())
            .filter(leaf -> !covered.contains(leaf))
            .boxed()
            .toList();
    return copier
        .workforce()
        .map(
            rest,
            leaf -> {
              ManifestKey key = ManifestKey.of(layout.cluster(), leaf, 1, 1, 1, 0);
              StoredManifest.empty(leaf).pastDelete(lastDelete).save(draft, key.key());
              return key;
            });
  }

  /**
   * What a running cluster has replaced is not lost, so the copier is to go on from what follows.
   */
  private Optional<ManifestKey> copyNewest(ManifestKey newest) throws IOException {
    if (!acceptLoss) {
      return copy(newest, _ -> false);
    }
    Optional<ManifestKey> best = StoredRegion.of(original, newest).best(source);
    if (!best.equals(Optional.of(newest)) && isReplaced(newest, newest.key())) {
      throw new IOException(newest.key() + " was replaced while it was read");
    }
    return best.isEmpty() ? best : copy(best.get(), object -> isReplaced(newest, object));
  }

  /** Whether a region has gone on from a manifest, to one that does not need the object. */
  private boolean isReplaced(ManifestKey from, String object) throws IOException {
    if (RegionLayout.load(original, source).isRetired(from.region())) {
      return true;
    }
    Optional<ManifestKey> now = StoredRegion.of(original, from).newest(source);
    return now.isPresent()
        && !now.get().equals(from)
        && !now.get().key().equals(object)
        && StoredManifest.load(source, now.get()).files().stream()
            .noneMatch(file -> file.name().equals(object));
  }

  private Optional<ManifestKey> copy(ManifestKey key, Workforce.Job<String, Boolean> replaced)
      throws IOException {
    StoredManifest manifest;
    try {
      manifest = StoredManifest.load(source, key);
    } catch (NoSuchFileException | MalformedException _) {
      DataLossException loss = new DataLossException(key.key() + " is missing or damaged");
      if (replaced.run(key.key())) {
        throw loss;
      }
      giveUp(key.region(), loss);
      return Optional.empty();
    }
    Set<FileInfo> lost = new HashSet<>();
    Copier.LossPolicy onLoss =
        (file, loss) -> {
          if (replaced.run(file.name())) {
            throw loss;
          }
          giveUp(key.region(), loss);
          lost.add(file);
        };
    for (FileInfo file : cutShort(manifest)) {
      onLoss.handle(file, new DataLossException(file.name() + " is damaged: it is cut short"));
    }
    copier.copyFiles(manifest.forNewCluster(lost), Set.of(), onLoss, () -> {});
    ManifestKey copy = key.asFirst();
    manifest.forNewCluster(lost).save(draft, copy.key());
    return Optional.of(copy);
  }

  /** A read of such a file fails as it would in an outage, so only a listing shows the damage. */
  private List<FileInfo> cutShort(StoredManifest manifest) throws IOException {
    Map<String, Long> sizes = new HashMap<>();
    for (String folder : manifest.folders()) {
      source.describe(folder).forEach(object -> sizes.put(object.key(), object.bytes()));
    }
    return manifest.files().stream()
        .filter(file -> sizes.getOrDefault(file.name(), file.bytes()) < file.bytes())
        .toList();
  }

  private void giveUp(int region, DataLossException loss) throws DataLossException {
    if (!acceptLoss) {
      throw loss;
    }
    LOG.warn("region {} loses points: {}", region, loss.getMessage());
  }
}
