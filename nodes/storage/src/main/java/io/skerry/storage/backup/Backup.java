package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.storage.manifest.Holds;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.manifest.StoredManifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies what a running cluster has flushed into a store of backups, while the cluster works on.
 * Each region is taken at its own moment, none earlier than the start, and before any {@linkplain
 * DeletesBeside later delete}. Files never change and keep their keys, so backups share them.
 */
public final class Backup {
  private static final Logger LOG = LoggerFactory.getLogger(Backup.class);
  private static final int MAX_NAMED_REGIONS = 20;
  private static final String TOKENS = "cluster/backups/";

  private final Copier copier;
  private final ObjectStore target;
  private final ClusterSpec cluster;
  private final Census census;
  private final AtomicLong holdSerials = new AtomicLong();
  private final AtomicLong latestDeleteCopied = new AtomicLong();

  /**
   * The files and manifests that the target had before the finished run chose its own. The cluster
   * has replaced those that the run does not list, so no later backup can want them.
   */
  private List<String> superseded = List.of();

  private List<ManifestKey> committed = List.of();
  private long movedSince;
  private LongSupplier clockNanos = () -> 0;

  /**
   * Takes the target for this cluster, or says why it cannot be used. The cluster is to be flushed
   * after this, and before the run.
   */
  public Backup(Copier copier) throws IOException {
    this.copier = copier;
    target = copier.target();
    cluster =
        ClusterSpec.load(copier.source())
            .orElseThrow(() -> new IOException("the source holds no cluster"));
    copier.target().claimForBackups(cluster.id());
    census = Census.take(copier.source(), cluster, copier.workforce());
  }

  /** Takes the keys of manifests that the log has committed. The run must find those or later. */
  public void expect(List<String> manifests) {
    committed = ManifestKey.among(manifests);
  }

  /**
   * Takes the operator's word that this is the cluster of that backup, wherever its store is now.
   */
  public void movedSince(long number) {
    movedSince = number;
  }

  /** Without a clock, it notices a delete only in the manifests that it comes to. */
  public void watchBy(LongSupplier nanos) {
    clockNanos = nanos;
  }

  /** The same as below, for a cluster that has no copies. */
  public Catalog run(long startedMillis) throws IOException {
    return run(startedMillis, "", new UUID(0, 0));
  }

  /**
   * Adds a backup. If another one finishes first, it takes in what that has and comes after it.
   *
   * @param location of the cluster's store, where a restore looks for later erasures
   * @param random no other run may have the same
   */
  public Catalog run(long startedMillis, String location, UUID random) throws IOException {
    while (true) {
      List<Long> numbers = Catalog.numbers(target);
      long number = numbers.isEmpty() ? 1 : numbers.getLast() + 1;
      Optional<Catalog> latest = new Backups(target).latest();
      if (latest.isPresent() && latest.get().number() != movedSince) {
        requireSameCluster(latest.get(), location);
      }
      List<ManifestKey> previous = latest.map(Catalog::manifests).orElse(List.of());
      Map<Integer, ManifestKey> before = new HashMap<>();
      previous.forEach(key -> before.put(key.region(), key));
      List<String> found = copiesInTarget();
      Deletes atStart = SettingsStore.load(copier.source()).get(Deletes.SETTING);
      long deletedThrough = atStart.appliedThrough();
      IntFunction<Hold> holds =
          region ->
              new Hold(
                  copier.source(),
                  () -> Holds.key(region, startedMillis, holdSerials.incrementAndGet()));
      List<ManifestKey> manifests;
      try (var deletes =
          new DeletesBeside(copier.source(), atStart, holds.apply(Holds.ALL_REGIONS), clockNanos)) {
        manifests =
            copier.forNewestManifests(
                cluster,
                holds,
                (key, hold) -> Optional.of(copy(key, before.get(key.region()), hold, deletes)));
      }
      // After the manifests, so that no region has dropped what the settings would still show.
      ClusterSettings settings = SettingsStore.load(copier.source());
      if (settings.get(Deletes.SETTING).forgottenLapse() > deletedThrough) {
        // A region that was copied before that delete would show expired points.
        continue;
      }
      accountForRegions(RegionLayout.of(cluster, settings), manifests, previous);
      List<String> pages = copyAuditLog();
      noteLostPages(latest, pages);
      int level = new LevelStore(copier.source()).readableLevel();
      maskPatterns(latest);
      String token = Feature.BACKUP_TOKENS.isInDataOf(level) ? leaveToken(number, random) : "";
      long undoesFrom =
          Feature.DELETES_BESIDE_COPIES.isOnAt(level) ? latestDeleteCopied.get() + 1 : 0;
      ClusterSettings noted =
          settings
              .with(Catalog.SOURCE, new Catalog.Source(deletedThrough, location, token, undoesFrom))
              .with(Catalog.AUDIT, new Catalog.Audit(cluster.id(), pages));
      if (noted.has(AuditLog.RECENT)) {
        noted = noted.with(AuditLog.RECENT, noted.get(AuditLog.RECENT).withPatternsMasked());
      }
      Catalog catalog = new Catalog(number, startedMillis, cluster, noted, manifests, level);
      if (Catalog.numbers(target).equals(numbers) && catalog.store(target)) {
        superseded = found;
        copier.progress().finish(catalog.layout());
        return catalog;
      }
    }
  }

  /** A copy of a cluster has its id, and must not add to its backups or prune them. */
  private void requireSameCluster(Catalog latest, String location) throws IOException {
    String doubt;
    if (latest.source().token().isEmpty()
        && Feature.BACKUP_TOKENS.isInDataOf(new LevelStore(copier.source()).level())) {
      doubt = "that backup is from before format level 4, and left nothing to recognise it by";
    } else if (!latest.isTakenFrom(copier.source())) {
      doubt =
          "its store lacks %s, which that backup left there, so it seems to be older"
              .formatted(latest.source().token());
    } else if (!latest.source().store().isEmpty() && !latest.isTakenAt(location)) {
      doubt = "its store is %s, not %s".formatted(location, latest.source().store());
    } else {
      return;
    }
    throw new IOException(
        ("this may be a copy of the cluster of backup %1$d: %2$s. Back a copy up to another place."
                + " If it is the same cluster, give --moved-since %1$d once")
            .formatted(latest.number(), doubt));
  }

  /**
   * It follows the copying, so a store that has it has all that the backup took. It precedes the
   * catalog and is never deleted, so no interrupted or overlapping run leaves the cluster without.
   */
  private String leaveToken(long number, UUID random) throws IOException {
    String token = TOKENS + number + "-" + random;
    copier.source().put(token, Slice.EMPTY);
    return token;
  }

  /** Earlier releases left deletes' expressions in clear. None can follow a backup with a token. */
  private void maskPatterns(Optional<Catalog> latest) throws IOException {
    AuditLog.maskPatterns(target);
    if (latest.filter(last -> !Feature.BACKUP_TOKENS.isInDataOf(last.formatLevel())).isPresent()) {
      for (long number : Catalog.numbers(target)) {
        Optional<Catalog> earlier = Catalog.loadIfSound(target, number);
        if (earlier.isPresent()) {
          earlier.get().maskPatterns(target);
        }
      }
    }
  }

  private List<String> copiesInTarget() throws IOException {
    List<String> keys = new ArrayList<>(target.list(Catalog.FOLDER));
    // No backup puts a data file in that folder, so any there is another store's.
    keys.removeIf(
        key ->
            ObjectKeys.isData(key)
                || ObjectKeys.epochOf(key.substring(Catalog.FOLDER.length())).isEmpty());
    keys.addAll(copier.filesInTarget());
    return keys;
  }

  /**
   * Fails if the cluster's store has lost a region's manifest, as the run would omit its points.
   */
  private void accountForRegions(
      RegionLayout layout, List<ManifestKey> manifests, List<ManifestKey> previous)
      throws DataLossException {
    Set<Integer> lost = new TreeSet<>(census.omittedBy(layout, manifests));
    Map<Integer, ManifestKey> now = Catalog.byLeaf(layout, manifests);
    Catalog.byLeaf(layout, previous)
        .forEach(
            (leaf, earlier) -> {
              ManifestKey current = now.get(leaf);
              if (current == null || hasGoneBack(current, earlier)) {
                lost.add(leaf);
              }
            });
    lost.addAll(Census.fallenBack(layout, manifests, committed).keySet());
    if (!lost.isEmpty()) {
      throw new DataLossException(
          ("the cluster's store has lost the newest manifest of %d regions, such as %s, so no"
                  + " backup is added or deleted. A region stores another when it next flushes a"
                  + " write")
              .formatted(lost.size(), lost.stream().limit(MAX_NAMED_REGIONS).toList()));
    }
  }

  /** The earlier one may never have been committed, but the checkpoint before it was. */
  private static boolean hasGoneBack(ManifestKey current, ManifestKey earlier) {
    return current.region() == earlier.region()
        && ManifestKey.OLDEST_FIRST.compare(current, earlier) < 0
        && (current.sequence() < earlier.sequence() || current.version() < earlier.version() - 1);
  }

  /**
   * All backups share it, so that the older ones learn of erasures from the newer. A page keeps its
   * meaning, so a sound copy stays. Returns their keys.
   */
  private List<String> copyAuditLog() throws IOException {
    Set<String> pages = new TreeSet<>(AuditLog.pagesOrCopies(copier.source()));
    pages.addAll(AuditLog.pages(target));
    return copier
        .workforce()
        .map(
            List.copyOf(pages),
            key -> {
              if (target.get(key).filter(AuditLog::isSound).isEmpty()) {
                target.put(key, Slice.of(soundPage(key)));
              }
              return key;
            });
  }

  private void noteLostPages(Optional<Catalog> latest, List<String> present) throws IOException {
    Set<String> lost = new TreeSet<>(latest.map(Catalog::auditPages).orElse(List.of()));
    present.forEach(lost::remove);
    for (String page : lost) {
      LostPages.note(target, page);
    }
  }

  private byte[] soundPage(String key) throws IOException {
    Optional<byte[]> page = AuditLog.soundBytes(copier.source(), key);
    if (page.isEmpty()) {
      LostPages.note(target, key);
      throw new DataLossException(
          key
              + " is damaged, with no sound copy in the cluster's store or the target. Deleting it"
              + " from both lets backups go on. A restore from before its erasures will ask what to"
              + " do");
    }
    return page.get();
  }

  private ManifestKey copy(
      ManifestKey newest, @Nullable ManifestKey before, Hold hold, DeletesBeside deletes)
      throws IOException {
    deletes.onProgress();
    Copier.Step onProgress =
        () -> {
          hold.renewIfTaken();
          deletes.onProgress();
        };
    StoredManifest manifest = StoredManifest.load(copier.source(), newest);
    // Only the flush's manifests tell how far back a region still has every earlier write.
    if (deletes.areIn(manifest) && !committed.isEmpty()) {
      List<ManifestKey> floors =
          Stream.concat(committed.stream(), Stream.ofNullable(before)).toList();
      try {
        ManifestKey earlier = deletes.lastBefore(newest, floors).orElse(newest);
        if (!earlier.equals(newest)) {
          return copy(earlier, StoredManifest.load(copier.source(), earlier), before, onProgress);
        }
      } catch (NoSuchFileException | DataLossException | MalformedException gone) {
        LOG.warn(
            "region {} is copied as a delete has left it: {}", newest.region(), gone.toString());
      }
    }
    return copy(newest, manifest, before, onProgress);
  }

  private ManifestKey copy(
      ManifestKey key,
      StoredManifest manifest,
      @Nullable ManifestKey before,
      Copier.Step onProgress)
      throws IOException {
    Set<FileInfo> listed = before == null ? Set.of() : filesOf(before);
    copier.copyFiles(manifest, listed, Copier.LossPolicy.FAIL, onProgress);
    latestDeleteCopied.accumulateAndGet(manifest.tombstones().appliedThrough(), Math::max);
    ManifestKey copy = key.at(Catalog.FOLDER + key.key());
    if (!copy.equals(before) || listed.isEmpty() || !listed.equals(filesOf(manifest))) {
      manifest.save(target, copy.key());
    }
    return copy;
  }

  private static Set<FileInfo> filesOf(StoredManifest manifest) {
    return manifest.files().stream().map(FileInfo::unplaced).collect(Collectors.toSet());
  }

  /** None if the manifest is lost, so that the next backup mends the damage. */
  private Set<FileInfo> filesOf(ManifestKey copy) throws IOException {
    try {
      return filesOf(StoredManifest.load(target, copy));
    } catch (NoSuchFileException | MalformedException _) {
      return Set.of();
    }
  }

  /**
   * After a run, deletes all but the latest backups, and returns how many objects went with them or
   * were left by interrupted runs. Objects newer than the run's start stay, since a backup that is
   * under way may need them.
   */
  public int prune(int keep) throws IOException {
    target.clearUploads();
    List<Long> numbers = Catalog.numbers(target);
    if (numbers.isEmpty()) {
      // Another run replaced this one's catalog during the listing, and needs the same files.
      return 0;
    }
    List<Long> dropped = numbers.subList(0, Math.max(0, numbers.size() - keep));
    Set<String> garbage = new TreeSet<>(superseded);
    for (long number : numbers.subList(dropped.size(), numbers.size())) {
      try {
        garbage.removeAll(filesAndManifestsOf(number));
      } catch (NoSuchFileException | MalformedException damage) {
        LOG.warn(
            "nothing is pruned while backup {} is kept, since what it lists cannot be read: {}",
            number,
            damage.getMessage());
        return 0;
      }
    }
    for (long number : dropped) {
      Catalog.delete(target, number);
    }
    copier
        .workforce()
        .map(
            List.copyOf(garbage),
            key -> {
              target.delete(key);
              return key;
            });
    return garbage.size();
  }

  private Set<String> filesAndManifestsOf(long number) throws IOException {
    List<ManifestKey> manifests = Catalog.load(target, number).manifests();
    Set<String> keys = new HashSet<>();
    copier
        .workforce()
        .map(
            manifests,
            key -> StoredManifest.load(target, key).files().stream().map(FileInfo::name).toList())
        .forEach(keys::addAll);
    manifests.forEach(manifest -> keys.add(manifest.key()));
    return keys;
  }
}
