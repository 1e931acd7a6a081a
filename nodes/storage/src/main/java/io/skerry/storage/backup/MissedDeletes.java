package io.skerry.storage.backup;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.lsm.Compaction;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.Merge;
import io.skerry.lsm.TombstoneIndex;
import io.skerry.lsm.scan.DeleteReach;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.storage.services.Lineage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;

/**
 * Applies deletes to a manifest that lacks them, as the region's leader would have. For an HA pair
 * or a bucket, that rewrites the files which hold what the delete would uncover or leave.
 * Thread-safe.
 */
final class MissedDeletes {
  /** No leader has it, and every leader sweeps away those of its files that are not listed. */
  private static final long EPOCH = 0;

  private static final int DIGEST_DIGITS = 14;

  private final Lineage lineage;
  private final DeleteReach reach;

  MissedDeletes(ClusterSpec cluster, ClusterSettings settings) {
    lineage = new Lineage(cluster);
    lineage.update(settings);
    reach = DeleteReach.of(settings);
  }

  /**
   * Has each of the deletes, oldest first, cover all that the manifest lists. Blocks.
   *
   * @param store holds the manifest's files, and takes the rewritten ones
   */
  StoredManifest apply(Collection<Delete> deletes, StoredManifest manifest, ObjectStore store)
      throws IOException {
    StoredManifest current = manifest;
    for (Delete delete : deletes) {
      while (current.lacks(delete)) {
        current =
            !FileStore.searchedBy(delete.deletion(), reach, current.files(), current.tombstones())
                    .isEmpty()
                ? rewriteBeneath(delete, current, store)
                : current.withTombstone(delete);
      }
    }
    return current;
  }

  /** One round, of which the last adds the tombstone. */
  private StoredManifest rewriteBeneath(Delete delete, StoredManifest manifest, ObjectStore store)
      throws IOException {
    FileStore files = FileStore.forOneJob(store);
    var erasures =
        new Erasures(
            Cutoffs.NONE,
            new TombstoneIndex(manifest.tombstones()),
            lineage.ownership(manifest.region()));
    FileStore.Rewrites rewrites;
    try {
      rewrites = files.rewritesBeneath(delete.deletion(), reach, manifest.files(), erasures);
    } catch (UncheckedIOException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
    StoredManifest deleted = manifest.withTombstone(delete);
    return (rewrites.areLast() ? deleted : manifest)
        .replace(
            rewrites.list(),
            write(files, rewrites.list(), manifest.region(), firstCounter(deleted, store)));
  }

  /**
   * The names follow from all that decides the files' content. So a restore that is run again makes
   * the same draft, and a stalled upload of another run can replace a file only with itself.
   */
  private static long firstCounter(StoredManifest deleted, ObjectStore store) throws IOException {
    Draft encoded = new Draft(store);
    deleted.save(encoded, "manifest");
    return HexFormat.fromHexDigitsToLong(encoded.digest(), 0, DIGEST_DIGITS);
  }

  /** One region at a time, since a merge takes much heap. */
  private synchronized List<List<FileInfo>> write(
      FileStore files, List<Compaction> rewrites, int region, long firstCounter)
      throws IOException {
    List<List<FileInfo>> outputs = new ArrayList<>();
    long counter = firstCounter;
    for (Compaction rewrite : rewrites) {
      Merge merge = files.merge(rewrite);
      while (!merge.isDone()) {
        merge.writeNext(ObjectKeys.data(region, EPOCH, counter++, rewrite.lapsesBefore()));
      }
      outputs.add(merge.outputs());
    }
    return outputs;
  }
}
