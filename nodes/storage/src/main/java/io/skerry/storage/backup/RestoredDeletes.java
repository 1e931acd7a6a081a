package io.skerry.storage.backup;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.logclient.ManifestKey;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.series.retention.Traces;
import io.skerry.storage.manifest.StoredManifest;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Gives each delete its place in a restored cluster. A manifest may lack a delete that the settings
 * list, since regions are copied at different moments, or since the store has lost a later one.
 * Everything in such a manifest came before the delete, and everything that the new cluster takes
 * comes after it. So the delete covers exactly the manifest's files, and the new cluster has none
 * left to apply. Every region there records that, so that the same reasoning holds for it.
 */
final class RestoredDeletes {
  private RestoredDeletes() {}

  /**
   * Rewrites the target's manifests that lack a delete, and returns the new cluster's settings.
   *
   * @param others deletes that the settings may not list, or list without their selectors
   */
  static ClusterSettings place(
      Draft draft,
      Copier copier,
      ClusterSpec cluster,
      List<ManifestKey> manifests,
      ClusterSettings settings,
      List<Delete> others)
      throws IOException {
    Deletes deletes = settings.get(Deletes.SETTING);
    Collection<Delete> late = late(deletes, others);
    long lastId = Math.max(deletes.lastId(), others.isEmpty() ? 0 : others.getLast().id());
    MissedDeletes missed = new MissedDeletes(cluster, settings);
    List<Long> oldestOfEach =
        copier
            .workforce()
            .map(
                manifests,
                key -> {
                  StoredManifest manifest = StoredManifest.load(draft, key);
                  StoredManifest placed = missed.apply(late, manifest, copier.target());
                  if (lastId > manifest.tombstones().appliedThrough()) {
                    placed.pastDelete(lastId).save(draft, key.key());
                  }
                  var stored = placed.tombstones().list();
                  return stored.isEmpty() ? Long.MAX_VALUE : stored.getFirst().id();
                });
    long oldestStored = oldestOfEach.stream().reduce(Long.MAX_VALUE, Math::min);
    return lastId == 0
        ? settings
        : settings
            .with(Deletes.SETTING, deletes.restored(others, oldestStored))
            .with(Traces.SETTING, Traces.NONE);
  }

  /**
   * The deletes that a copy may have missed, oldest first. The list has no selectors of purged
   * ones, so those that were purged while the copy was made must be among the others.
   */
  static Collection<Delete> late(Deletes listed, List<Delete> others) {
    NavigableMap<Long, Delete> byId = new TreeMap<>();
    listed.unlistedLapses().forEach(delete -> byId.put(delete.id(), delete));
    listed.after(listed.purgedThrough()).forEach(delete -> byId.put(delete.id(), delete));
    others.forEach(delete -> byId.put(delete.id(), delete));
    return byId.values();
  }
}
