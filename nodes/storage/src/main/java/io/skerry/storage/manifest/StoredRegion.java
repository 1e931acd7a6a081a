package io.skerry.storage.manifest;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.migration.OldManifests;
import io.skerry.lsm.FileInfo;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A region as the object store alone shows it, without the log to say which manifest counts. Calls
 * that take a store block.
 *
 * <p>A manifest holds only committed entries, and all that the checkpoint before it held. So the
 * newest one is right to go on from, whether or not it was committed itself.
 */
public final class StoredRegion {
  private static final Logger LOG = LoggerFactory.getLogger(StoredRegion.class);

  /** Far more epochs than a region goes through between flushes, so that none is used twice. */
  private static final long EPOCH_JUMP = 1_000_000;

  private final ClusterSpec cluster;
  private final int topic;
  private final int id;

  private StoredRegion(ClusterSpec cluster, int topic, int id) {
    this.cluster = cluster;
    this.topic = topic;
    this.id = id;
  }

  public static StoredRegion of(ClusterSpec cluster, ManifestKey manifest) {
    return new StoredRegion(cluster, manifest.topic(), manifest.region());
  }

  public static StoredRegion of(ClusterSpec cluster, int region) {
    return new StoredRegion(cluster, cluster.topicOf(region), region);
  }

  /** Every region that holds points. */
  public static List<StoredRegion> all(ObjectStore store, ClusterSpec cluster) throws IOException {
    List<StoredRegion> regions = new ArrayList<>();
    RegionLayout layout = RegionLayout.load(cluster, store);
    // A split that finishes meanwhile may move regions to a new topic.
    for (int topic = 0; topic < layout.topics(); topic++) {
      regions.addAll(ofTopic(store, cluster, topic));
      if (topic == layout.topics() - 1) {
        layout = RegionLayout.load(cluster, store);
      }
    }
    RegionLayout latest = layout;
    return regions.stream()
        .filter(region -> region.id != cluster.controlRegion() && !latest.isRetired(region.id))
        .toList();
  }

  /** The regions that a topic began with, and any other that has a manifest there. */
  private static List<StoredRegion> ofTopic(ObjectStore store, ClusterSpec cluster, int topic)
      throws IOException {
    List<ManifestKey> listed = ManifestKey.among(store.list(ManifestKey.topicPrefix(topic)));
    return IntStream.concat(
            IntStream.rangeClosed(0, cluster.controlRegion())
                .filter(id -> cluster.topicOf(id) == topic),
            listed.stream().mapToInt(ManifestKey::region))
        .distinct()
        .mapToObj(id -> new StoredRegion(cluster, topic, id))
        .toList();
  }

  /** Where a topic goes on from if its log has lost what the store holds. */
  public static Baseline baseline(ObjectStore store, ClusterSpec cluster, int topic)
      throws IOException {
    long epoch = Baseline.load(store, topic).epoch();
    List<ManifestKey> chosen = new ArrayList<>();
    RegionLayout layout = RegionLayout.load(cluster, store);
    for (StoredRegion region : ofTopic(store, cluster, topic)) {
      epoch = Math.max(epoch, region.newest(store).map(ManifestKey::epoch).orElse(0L));
      // A retired region is never read again, so its files need not be there.
      Optional<ManifestKey> key =
          layout.isRetired(region.id) ? region.newest(store) : region.best(store);
      if (key.isPresent()) {
        chosen.add(withOrigin(store, key.get()));
      }
    }
    return new Baseline(epoch + EPOCH_JUMP, chosen);
  }

  private static ManifestKey withOrigin(ObjectStore store, ManifestKey key) throws IOException {
    try {
      return Manifest.originOf(store, key.checkpoint()).map(key::with).orElse(key);
    } catch (NoSuchFileException | MalformedException _) {
      return key;
    }
  }

  public int id() {
    return id;
  }

  /** Empty if the region has never flushed. */
  public Optional<ManifestKey> newest(ObjectStore store) throws IOException {
    List<ManifestKey> keys = listed(store);
    if (keys.isEmpty()) {
      keys = OldManifests.ofRegion(store, cluster, id);
    }
    if (keys.isEmpty()) {
      // An old manifest may have been replaced and deleted between the two listings.
      keys = listed(store);
    }
    return keys.stream().max(ManifestKey.OLDEST_FIRST);
  }

  /**
   * For those who accept a loss: the newest manifest, unless it lacks a file while the one that it
   * was to follow lacks none. That is also how a manifest looks whose upload landed long after its
   * writer had given up on it and deleted its files, and then nothing committed is lost.
   */
  public Optional<ManifestKey> best(ObjectStore store) throws IOException {
    Optional<ManifestKey> newest = newest(store);
    if (newest.isEmpty() || id == cluster.controlRegion() || isWhole(store, newest.get())) {
      return newest;
    }
    long version = newest.get().version();
    List<ManifestKey> older = new ArrayList<>(listed(store));
    older.removeIf(key -> key.version() < version - 1);
    if (older.stream().allMatch(key -> key.version() == version)) {
      older.addAll(OldManifests.ofRegion(store, cluster, id));
    }
    older.remove(newest.get());
    older.sort(ManifestKey.OLDEST_FIRST.reversed());
    for (ManifestKey key : older) {
      if (isWhole(store, key)) {
        LOG.warn("region {} goes back to {}", id, key.key());
        return Optional.of(key);
      }
    }
    // The first manifest of a restored region or of a child lists all that came before it.
    return version == 1 && hasNoFileLeft(store, newest.get()) ? Optional.empty() : newest;
  }

  private static boolean hasNoFileLeft(ObjectStore store, ManifestKey key) throws IOException {
    try {
      StoredManifest manifest = StoredManifest.load(store, key);
      return manifest.missingFrom(store).equals(manifest.files());
    } catch (MalformedException _) {
      return false;
    }
  }

  private List<ManifestKey> listed(ObjectStore store) throws IOException {
    return ManifestKey.among(store.list(ManifestKey.regionPrefix(topic, id)));
  }

  private static boolean isWhole(ObjectStore store, ManifestKey key) throws IOException {
    try {
      List<FileInfo> missing = StoredManifest.load(store, key).missingFrom(store);
      missing.forEach(
          file -> LOG.warn("the store lacks {}, which {} lists", file.name(), key.key()));
      return missing.isEmpty();
    } catch (MalformedException damage) {
      LOG.warn("cannot read {}: {}", key.key(), damage.getMessage());
      return false;
    }
  }
}
