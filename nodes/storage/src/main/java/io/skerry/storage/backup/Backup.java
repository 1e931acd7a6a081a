package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.LevelStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.storage.manifest.Holds;
import io.skerry.storage.manifest.StoredManifest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies what a running cluster has flushed into a store of backups, while the cluster works on.
 * Each region is taken at its own moment, none earlier than the start. Files never change and keep
 * their keys, so backups share them.
 */
public final class Backup {
  private static final Logger LOG = LoggerFactory.getLogger(Backup.class);
  private static final String OWNER = Catalog.FOLDER + "cluster-id";

  private final Copier copier;
  private final ObjectStore target;
  private final ClusterSpec cluster;
  private final AtomicLong holdSerials = new AtomicLong();

  /** Takes the target for this cluster, or says why it cannot be used. */
  public Backup(Copier copier) throws IOException {
    this.copier = copier;
    target = copier.target();
    cluster =
        ClusterSpec.load(copier.source())
            .orElseThrow(() -> new IOException("the source holds no cluster"));
    if (ClusterSpec.load(target).isPresent()) {
      throw new IOException("the target is a cluster's own store; back up to another place");
    }
    target.putIfAbsent(OWNER, Slice.of(cluster.id().getBytes(StandardCharsets.UTF_8)));
    String owner = new String(target.get(OWNER).orElseThrow(), StandardCharsets.UTF_8);
    if (!owner.equals(cluster.id())) {
      throw new IOException(
          "the target holds backups of cluster %s, not of %s; back up to another place"
              .formatted(owner, cluster.id()));
    }
  }

  /** Adds a backup. If another one finishes first, it takes in what that has and comes after it. */
  public Catalog run(long startedMillis) throws IOException {
    return run(startedMillis, "");
  }

  /** The same, and notes where the cluster's store is, for a restore to learn of later erasures. */
  public Catalog run(long startedMillis, String origin) throws IOException {
    while (true) {
      List<Long> numbers = Catalog.numbers(target);
      long last = numbers.isEmpty() ? 0 : numbers.getLast();
      Map<Integer, ManifestKey> before = new HashMap<>();
      Optional<Catalog> previous = Catalog.loadIfSound(target, last);
      previous.ifPresent(
          catalog -> catalog.manifests().forEach(key -> before.put(key.region(), key)));
      // 0.4.0 noted no source, and kept copies without a look, so all of its copies are read once.
      boolean checked =
          previous.filter(catalog -> catalog.settings().has(Catalog.SOURCE)).isPresent();
      long deletedThrough =
          SettingsStore.load(copier.source()).get(Deletes.SETTING).appliedThrough();
      long sinceMillis = checked ? Catalog.storedMillis(target, last) : Long.MIN_VALUE;
      List<ManifestKey> manifests =
          copier.forNewestManifests(
              cluster,
              region ->
                  new Hold(
                      copier.source(),
                      () -> Holds.key(region, startedMillis, holdSerials.incrementAndGet())),
              (key, hold) -> {
                ManifestKey earlier = before.get(key.region());
                Set<FileInfo> listed = earlier == null ? Set.of() : filesOf(earlier);
                return Optional.of(
                    copy(key, earlier, new Trust(listed, sinceMillis, last + 1), hold));
              });
      // After the manifests, so that no region has dropped what the settings would still show.
      ClusterSettings settings = SettingsStore.load(copier.source());
      copyAuditLog();
      int level = new LevelStore(copier.source()).level();
      ClusterSettings noted =
          settings.with(Catalog.SOURCE, new Catalog.Source(deletedThrough, origin));
      Catalog catalog = new Catalog(last + 1, startedMillis, cluster, noted, manifests, level);
      if (Catalog.numbers(target).equals(numbers) && catalog.store(target)) {
        copier.progress().finish(catalog.layout());
        return catalog;
      }
    }
  }

  /** All backups share it, so that the older ones learn of erasures from the newer. */
  private void copyAuditLog() throws IOException {
    copier
        .workforce()
        .map(
            copier.source().list(AuditLog.PREFIX),
            key -> {
              byte[] page =
                  copier.source().get(key).orElseThrow(() -> new NoSuchFileException(key));
              if (!Arrays.equals(page, target.get(key).orElse(null))) {
                target.put(key, Slice.of(page));
              }
              return key;
            });
  }

  private ManifestKey copy(ManifestKey key, @Nullable ManifestKey before, Trust trust, Hold hold)
      throws IOException {
    StoredManifest manifest = StoredManifest.load(copier.source(), key);
    copier.copyFiles(manifest, trust, Copier.LossPolicy.FAIL, hold::renewIfTaken);
    ManifestKey copy = key.at(Catalog.FOLDER + key.key());
    if (!copy.equals(before)
        || trust.files().isEmpty()
        || !trust.files().equals(Set.copyOf(manifest.files()))) {
      manifest.save(target, copy.key());
    }
    return copy;
  }

  /** None if the manifest is lost, so that the next backup mends the damage. */
  private Set<FileInfo> filesOf(ManifestKey copy) throws IOException {
    try {
      return Set.copyOf(StoredManifest.load(target, copy).files());
    } catch (NoSuchFileException | MalformedException _) {
      return Set.of();
    }
  }

  /**
   * Deletes all but the latest backups, and returns how many objects only those listed. Objects
   * that no backup has listed are left, since one that is under way may need them.
   */
  public int prune(int keep) throws IOException {
    List<Long> numbers = Catalog.numbers(target);
    List<Long> dropped = numbers.subList(0, Math.max(0, numbers.size() - keep));
    if (dropped.isEmpty()) {
      return 0;
    }
    Set<String> garbage = new TreeSet<>();
    for (long number : dropped) {
      Optional<Catalog> catalog = Catalog.loadIfSound(target, number);
      if (catalog.isPresent()) {
        garbage.addAll(objectsOf(catalog.get(), this::filesOf));
      }
    }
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
            new ArrayList<>(garbage),
            key -> {
              target.delete(key);
              return key;
            });
    return garbage.size();
  }

  private Set<String> filesAndManifestsOf(long number) throws IOException {
    return objectsOf(
        Catalog.load(target, number), key -> Set.copyOf(StoredManifest.load(target, key).files()));
  }

  private Set<String> objectsOf(Catalog catalog, Workforce.Job<ManifestKey, Set<FileInfo>> files)
      throws IOException {
    List<ManifestKey> manifests = catalog.manifests();
    Set<String> keys = new HashSet<>();
    manifests.forEach(manifest -> keys.add(manifest.key()));
    copier
        .workforce()
        .map(manifests, key -> files.run(key).stream().map(FileInfo::name).toList())
        .forEach(keys::addAll);
    return keys;
  }
}
