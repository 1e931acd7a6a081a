package io.skerry.storage.backup;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.storage.manifest.StoredManifest;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Gives each delete its place in a restored cluster. Regions are copied at different moments, so a
 * manifest may lack a delete that the settings list. Everything in such a manifest came before the
 * delete, and everything that the new cluster takes comes after it. So the delete covers exactly
 * the manifest's files, and the new cluster has none left to apply.
 */
final class RestoredDeletes {
  private RestoredDeletes() {}

  /**
   * Rewrites the target's manifests that lack a delete, and returns the new cluster's settings.
   *
   * @param others deletes that the settings may not list, or list without their selectors
   */
  static ClusterSettings place(
      ObjectStore target,
      List<ManifestKey> manifests,
      ClusterSettings settings,
      List<Delete> others)
      throws IOException {
    Deletes deletes = settings.get(Deletes.SETTING);
    NavigableMap<Long, Delete> byId = new TreeMap<>();
    others.forEach(delete -> byId.put(delete.id(), delete));
    deletes.after(deletes.purgedThrough()).stream()
        .filter(delete -> !delete.deletion().selectors().isEmpty())
        .forEach(delete -> byId.put(delete.id(), delete));
    long oldestStored = Long.MAX_VALUE;
    for (ManifestKey key : manifests) {
      StoredManifest manifest = StoredManifest.load(target, key);
      StoredManifest placed = manifest.followedBy(byId.values());
      if (placed.tombstones().appliedThrough() > manifest.tombstones().appliedThrough()) {
        placed.save(target, key.key());
      }
      if (!placed.tombstones().list().isEmpty()) {
        oldestStored = Math.min(oldestStored, placed.tombstones().list().getFirst().id());
      }
    }
    return byId.isEmpty() && deletes.list().isEmpty()
        ? settings
        : settings.with(Deletes.SETTING, deletes.restored(others, oldestStored));
  }
}
