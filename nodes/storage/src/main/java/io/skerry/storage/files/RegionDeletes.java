package io.skerry.storage.files;

import io.skerry.lsm.Tombstones;
import io.skerry.series.retention.Deletes.Delete;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The deletes that one epoch of a region has begun. Each waits until every write that came before
 * it is in a file, and becomes a tombstone in the manifest that lists those files. So it needs no
 * log entry: the checkpoint orders it among the writes, and is refused to a deposed leader.
 */
public final class RegionDeletes {
  private record Begun(Delete delete, long afterSequence) {}

  private final Deque<Begun> begun = new ArrayDeque<>();
  private long begunThrough;

  /** Returns false if the delete was begun before. */
  public boolean begin(Delete delete, long afterSequence) {
    if (delete.id() <= begunThrough) {
      return false;
    }
    begunThrough = delete.id();
    begun.add(new Begun(delete, afterSequence));
    return true;
  }

  /** The tombstones for a manifest of this many files, which hold the entries up to a sequence. */
  Tombstones addTo(Tombstones committed, long sequence, int files) {
    begun.removeIf(each -> each.delete.id() <= committed.appliedThrough());
    Tombstones all = committed;
    for (Begun each : begun) {
      if (each.afterSequence > sequence) {
        break;
      }
      all = all.with(each.delete.id(), each.delete.deletion(), files);
    }
    return all;
  }
}
