package io.skerry.storage.files;

import io.skerry.lsm.Compaction;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.ExpiryOrder;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.LsmSettings;
import io.skerry.lsm.Tombstones;
import io.skerry.series.retention.Cutoffs;
import io.skerry.storage.manifest.DeletePurge;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.Purge;
import io.skerry.storage.manifest.RulePurge;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Looks through the indexes of a region's files for the next rewrites that a purge needs. */
record PurgeSearch(
    FileStore store,
    List<FileInfo> files,
    Cutoffs cutoffs,
    Erasures erasures,
    LsmSettings settings) {
  /**
   * What a search found.
   *
   * @param clean how many of the purge's candidates are clean after the rewrites
   * @param ofCandidates if not, the rewrite is of an older file that is in the next one's way
   */
  record Found(int clean, List<Compaction> rewrites, boolean ofCandidates) {
    /** Notes in a set that still lists the old files what the rewrites have achieved. */
    FileSet note(Purge purge, FileSet set, List<FileInfo> outputs) {
      return clean == 0 ? set : purge.finish(set, clean, ofCandidates ? outputs : List.of());
    }
  }

  /** Blocks. */
  Found run(Purge purge) {
    int clean = 0;
    List<Compaction> rewrites = new ArrayList<>();
    for (List<FileInfo> unit : purge.candidates()) {
      if (!Compaction.leaveRoom(rewrites, settings)) {
        break;
      }
      Compaction rewrite =
          switch (purge) {
            case DeletePurge _ -> ExpiryOrder.limit(rewriteOf(unit), files, erasures);
            case RulePurge.Step _ -> rewriteOf(unit).erasing(erasures);
          };
      if (store.erasesAny(rewrite)) {
        Optional<Compaction> older =
            purge instanceof RulePurge.Step
                ? firstInTheWayOf(unit, Compaction.inputsOf(rewrites))
                : Optional.empty();
        if (older.isPresent()) {
          return rewrites.isEmpty()
              ? new Found(clean, List.of(older.get()), false)
              : new Found(clean, rewrites, true);
        }
        rewrites.add(rewrite);
      }
      clean++;
    }
    return new Found(clean, rewrites, true);
  }

  /** Files that are rewritten for the same manifest are in nobody's way. */
  private Optional<Compaction> firstInTheWayOf(List<FileInfo> group, List<FileInfo> rewritten) {
    Erasures expiry = new Erasures(cutoffs, Tombstones.NONE);
    return ExpiryOrder.firstInTheWay(
            group,
            files.stream().filter(Predicate.not(Set.copyOf(rewritten)::contains)).toList(),
            cutoffs.latestNanos(),
            older -> store.erasesAny(rewriteOf(older).erasing(expiry)))
        .map(older -> rewriteOf(older).erasing(erasures));
  }

  private Compaction rewriteOf(List<FileInfo> group) {
    return new Compaction(group, cutoffs.earliestNanos(), Compaction.Coding.THRIFTY);
  }
}
