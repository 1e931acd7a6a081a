package io.skerry.storage;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.migration.OldManifests;
import io.skerry.lsm.FileInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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
  private final int region;
  private final List<ManifestKey> listed = new ArrayList<>();

  private StoredRegion(ClusterSpec cluster, int region) {
    this.cluster = cluster;
    this.region = region;
  }

  /** A topic's regions, by id: those that it began with, and any other that has a manifest. */
  static SortedMap<Integer, StoredRegion> ofTopic(ObjectStore store, ClusterSpec cluster, int topic)
      throws IOException {
    SortedMap<Integer, StoredRegion> regions = new TreeMap<>();
    for (int id = 0; id <= cluster.controlRegion(); id++) {
      if (cluster.topicOf(id) == topic) {
        regions.put(id, new StoredRegion(cluster, id));
      }
    }
    for (ManifestKey key : ManifestKey.among(store.list(ManifestKey.topicPrefix(topic)))) {
      regions.computeIfAbsent(key.region(), id -> new StoredRegion(cluster, id)).listed.add(key);
    }
    return regions;
  }

  /** Where a topic goes on from if its log has lost what the store holds. */
  public static Baseline baseline(ObjectStore store, ClusterSpec cluster, int topic)
      throws IOException {
    long epoch = Baseline.load(store, topic).epoch();
    List<ManifestKey> chosen = new ArrayList<>();
    for (StoredRegion region : ofTopic(store, cluster, topic).values()) {
      List<ManifestKey> keys = region.newestFirst(store);
      if (!keys.isEmpty()) {
        epoch = Math.max(epoch, keys.getFirst().epoch());
        region.best(store, keys).ifPresent(chosen::add);
      }
    }
    return new Baseline(epoch + EPOCH_JUMP, chosen);
  }

  /** Its manifests. Any with a name of this release is newer than those without. */
  List<ManifestKey> newestFirst(ObjectStore store) throws IOException {
    List<ManifestKey> keys = new ArrayList<>(listed);
    if (keys.stream().map(ManifestKey::version).distinct().count() < 2) {
      keys.addAll(OldManifests.ofRegion(store, cluster, region));
    }
    keys.sort(ManifestKey.OLDEST_FIRST.reversed());
    return keys;
  }

  /**
   * The newest manifest, unless it lacks a file while the one that it was to follow lacks none.
   * That is how a manifest looks whose upload landed long after its writer had given up on it.
   */
  Optional<ManifestKey> best(ObjectStore store, List<ManifestKey> newestFirst) throws IOException {
    ManifestKey newest = newestFirst.getFirst();
    for (ManifestKey key : newestFirst) {
      if ((key.version() == 0 || key.version() >= newest.version() - 1) && isWhole(store, key)) {
        return Optional.of(key);
      }
    }
    return newest.version() == 1 ? Optional.empty() : Optional.of(newest);
  }

  private boolean isWhole(ObjectStore store, ManifestKey key) throws IOException {
    if (region == cluster.controlRegion()) {
      return true;
    }
    try {
      List<String> missing = missingFiles(store, Manifest.load(store, region, key.checkpoint()));
      missing.forEach(file -> LOG.warn("the store lacks {}, which {} lists", file, key.key()));
      return missing.isEmpty();
    } catch (MalformedException damage) {
      LOG.warn("cannot read {}: {}", key.key(), damage.getMessage());
      return false;
    }
  }

  /** Lists each folder that holds one of the files, whichever region it is named for. */
  static List<String> missingFiles(ObjectStore store, Manifest manifest) throws IOException {
    Set<String> folders = new HashSet<>();
    Set<String> stored = new HashSet<>();
    List<String> missing = new ArrayList<>();
    for (FileInfo file : manifest.files()) {
      String folder = file.name().substring(0, file.name().lastIndexOf('/') + 1);
      if (folders.add(folder)) {
        stored.addAll(store.list(folder));
      }
      if (!stored.contains(file.name())) {
        missing.add(file.name());
      }
    }
    return missing;
  }
}
