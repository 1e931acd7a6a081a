package io.skerry.storage.files;

import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.Services;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The objects that this node has given up or deleted, and of which the store may yet apply an
 * upload. Once a purge has begun it keeps looking for them, since one may bring back what the purge
 * removes.
 */
final class DoubtfulUploads {
  /** S3 refuses a request whose signature is older than this. */
  static final Duration DOUBT = Duration.ofMinutes(15);

  static final Duration PACE = Duration.ofSeconds(10);
  private static final int MAX_KEYS = 10_000;

  private record Doubt(long sinceNanos, long purgedThrough) {}

  private final Services services;
  private final SequencedMap<String, Doubt> doubts = new LinkedHashMap<>();
  private long lookedNanos;
  private boolean looking;

  DoubtfulUploads(Services services) {
    this.services = services;
    lookedNanos = services.loop().nowNanos();
  }

  void add(String key) {
    doubts.put(
        key, new Doubt(services.loop().nowNanos(), services.removals().deletes().purgedThrough()));
    if (doubts.size() > MAX_KEYS) {
      doubts.pollFirstEntry();
    }
  }

  void tick() {
    long now = services.loop().nowNanos();
    if (looking || now - lookedNanos < PACE.toNanos()) {
      return;
    }
    lookedNanos = now;
    doubts.values().removeIf(doubt -> now - doubt.sinceNanos > DOUBT.toNanos());
    long purge = services.removals().deletes().purgeThrough();
    Set<String> keys =
        doubts.entrySet().stream()
            .filter(each -> each.getValue().purgedThrough < purge)
            .map(Map.Entry::getKey)
            .collect(Collectors.toCollection(TreeSet::new));
    if (!keys.isEmpty()) {
      looking = true;
      services
          .loop()
          .offload(
              Loop.Pool.IO, () -> deleteLanded(keys), _ -> looking = false, _ -> looking = false);
    }
  }

  /** It lists first, since a versioned bucket keeps a marker of each delete. */
  private List<String> deleteLanded(Set<String> keys) throws IOException {
    ObjectStore store = services.context().store();
    List<String> landed = new ArrayList<>();
    for (String folder :
        keys.stream().map(key -> key.substring(0, key.lastIndexOf('/') + 1)).distinct().toList()) {
      store.list(folder).stream().filter(keys::contains).forEach(landed::add);
    }
    ObjectKeys.delete(store, landed);
    return landed;
  }
}
