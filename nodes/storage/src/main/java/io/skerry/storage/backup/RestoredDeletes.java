package io.skerry.storage.backup;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.env.ObjectStore;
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
   * @param afterId the deletes up to this had finished before the copy began
   * @param others deletes that the settings may not list, or list without their selectors
   */
  static ClusterSettings place(
      ObjectStore target,
      List<ManifestKey> manifests,
      ClusterSettings settings,
      long afterId,
      List<Delete> others)
      throws IOException {
    Deletes deletes = settings.get(Deletes.SETTING);
    Collection<Delete> late = late(deletes, afterId, others);
    long oldestStored = Long.MAX_VALUE;
    for (ManifestKey key : manifests) {
      StoredManifest manifest = StoredManifest.load(target, key);
      StoredManifest placed = manifest.followedBy(late);
      if (placed.tombstones().appliedThrough() > manifest.tombstones().appliedThrough()) {
        placed.save(target, key.key());
      }
      if (!placed.tombstones().list().isEmpty()) {
        oldestStored = Math.min(oldestStored, placed.tombstones().list().getFirst().id());
      }
    }
    return late.isEmpty() && deletes.list().isEmpty()
        ? settings
        : settings
            .with(Deletes.SETTING, deletes.restored(others, oldestStored))
            .with(Traces.SETTING, Traces.NONE);
  }

  /**
   * The deletes that a copy may have missed, oldest first. A manifest can lack an earlier one too,
   * if its region had no files when its cluster was restored, and then it holds only later writes.
   */
  static Collection<Delete> late(Deletes listed, long afterId, List<Delete> others) {
    NavigableMap<Long, Delete> byId = new TreeMap<>();
    listed
        .after(Math.max(afterId, listed.purgedThrough()))
        .forEach(delete -> byId.put(delete.id(), delete));
    others.forEach(delete -> byId.put(delete.id(), delete));
    return byId.values();
  }
}
