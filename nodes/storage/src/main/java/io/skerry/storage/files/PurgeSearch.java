package io.skerry.storage.files;

import io.skerry.lsm.Compaction;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.ExpiryOrder;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.Tombstones;
import io.skerry.series.retention.Cutoffs;
import io.skerry.storage.manifest.DeletePurge;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.Purge;
import io.skerry.storage.manifest.RulePurge;
import java.util.List;
import java.util.Optional;

/** Looks through the indexes of a region's files for the next rewrite that a purge needs. */
record PurgeSearch(FileStore store, List<FileInfo> files, Cutoffs cutoffs, Erasures erasures) {
  /**
   * What a search found.
   *
   * @param clean how many of the purge's candidates need no rewrite
   * @param ofCandidate whether the rewrite is of the next candidate, or of an older file in its way
   */
  record Found(int clean, Optional<Compaction> rewrite, boolean ofCandidate) {
    /** Notes in a set that still lists the old files what the rewrite has achieved. */
    FileSet note(Purge purge, FileSet set, List<FileInfo> outputs) {
      if (ofCandidate) {
        return purge.finish(set, clean + 1, outputs);
      }
      return clean == 0 ? set : purge.finish(set, clean, List.of());
    }
  }

  /** Blocks. */
  Found run(Purge purge) {
    int clean = 0;
    for (List<FileInfo> group : purge.candidates()) {
      Compaction rewrite =
          switch (purge) {
            case DeletePurge _ -> ExpiryOrder.limit(rewriteOf(group), files, erasures);
            case RulePurge.Step _ -> rewriteOf(group).erasing(erasures);
          };
      if (store.erasesAny(rewrite)) {
        Optional<Compaction> older =
            purge instanceof RulePurge.Step ? firstInTheWayOf(group) : Optional.empty();
        return new Found(clean, Optional.of(older.orElse(rewrite)), older.isEmpty());
      }
      clean++;
    }
    return new Found(clean, Optional.empty(), false);
  }

  private Optional<Compaction> firstInTheWayOf(List<FileInfo> group) {
    Erasures expiry = new Erasures(cutoffs, Tombstones.NONE);
    return ExpiryOrder.firstInTheWay(
            group,
            files,
            cutoffs.latestNanos(),
            older -> store.erasesAny(rewriteOf(older).erasing(expiry)))
        .map(older -> rewriteOf(older).erasing(erasures));
  }

  private Compaction rewriteOf(List<FileInfo> group) {
    return new Compaction(group, cutoffs.earliestNanos(), Compaction.Coding.THRIFTY);
  }
}
