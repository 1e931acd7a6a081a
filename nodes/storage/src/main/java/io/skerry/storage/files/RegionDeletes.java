package io.skerry.storage.files;

import io.skerry.lsm.Tombstones;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.Mark;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deletes that one epoch of a region has begun. Each waits until every write that came before
 * it is in a file, and becomes a tombstone in the manifest that lists those files. So it needs no
 * log entry: the checkpoint orders it among the writes, and is refused to a deposed leader.
 */
public final class RegionDeletes {
  private record Begun(Delete delete, long afterSequence) {}

  private final Deque<Begun> begun = new ArrayDeque<>();
  private long begunThrough;

  /** Those that had finished before the epoch began, although its manifest lacks them. */
  private List<Delete> missed = List.of();

  private @Nullable RestoredFiles restored;

  void makeUp(List<Delete> finished) {
    missed = finished;
  }

  void learn(RestoredFiles files) {
    restored = files;
  }

  void onCommitted(Tombstones committed) {
    if (isMakingUp() && missed.getLast().id() <= committed.appliedThrough()) {
      missed = List.of();
    }
  }

  public boolean isMakingUp() {
    return !missed.isEmpty();
  }

  /**
   * Records the missed deletes. 0.4.0 restored a manifest without those that finished while its
   * backup ran. All the restored files came before those deletes, and a manifest with no marks has
   * no others. Any other file may hold later writes, and is spared.
   */
  Tombstones withMissed(FileSet committed, List<Mark> marks) {
    Tombstones all = committed.tombstones();
    int files;
    if (marks.isEmpty()) {
      files = committed.files().size();
    } else if (restored != null) {
      files = restored.among(committed.files());
    } else {
      return all;
    }
    for (Delete delete : missed) {
      all = all.with(delete.id(), delete.deletion(), files);
    }
    return all;
  }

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
