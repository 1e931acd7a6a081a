package io.skerry.storage.files;

import io.skerry.lsm.FileStore;
import io.skerry.lsm.Tombstones;
import io.skerry.lsm.scan.DeleteReach;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The deletes that one epoch of a region has begun. Each waits until every write that came before
 * it is in a file, and becomes a tombstone in the manifest that lists those files. So it needs no
 * log entry: the checkpoint orders it among the writes, and is refused to a deposed leader.
 */
public final class RegionDeletes {
  record Begun(Delete delete, long afterSequence, DeleteReach reach) {
    boolean needsRewrite(FileSet set) {
      return !FileStore.searchedBy(delete.deletion(), reach, set.files(), set.tombstones())
          .isEmpty();
    }
  }

  private final List<Begun> begun = new ArrayList<>();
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
  FileSet withMissed(FileSet committed, List<Mark> marks) {
    int end;
    if (marks.isEmpty()) {
      end = committed.serialsEnd();
    } else if (restored != null) {
      end = restored.serialsEndAmong(committed.files());
    } else {
      return committed;
    }
    FileSet set = committed;
    for (Delete delete : missed) {
      set = set.withDelete(delete.id(), delete.deletion(), end);
    }
    return set;
  }

  /** Returns false if the delete was begun before. */
  public boolean begin(Delete delete, long afterSequence, DeleteReach reach) {
    if (delete.id() <= begunThrough) {
      return false;
    }
    begunThrough = delete.id();
    // So a wider delete frees one that waits for a file which is lost for good.
    begun.replaceAll(
        each ->
            each.reach.isAllTakenBy(delete.deletion(), each.delete.deletion())
                ? new Begun(each.delete, each.afterSequence, DeleteReach.NONE)
                : each);
    begun.add(new Begun(delete, afterSequence, reach));
    return true;
  }

  /** The next delete, if it is due and the compactor is to add it. */
  Optional<Begun> forRewrite(Manifest committed) {
    return begun.stream()
        .filter(each -> each.delete.id() > committed.tombstones().appliedThrough())
        .findFirst()
        .filter(each -> each.afterSequence <= committed.sequence())
        .filter(each -> each.needsRewrite(committed.fileSet()));
  }

  /** Adds those that are due to a set whose files hold the entries up to a sequence. */
  FileSet addTo(FileSet flushed, long sequence) {
    begun.removeIf(each -> each.delete.id() <= flushed.tombstones().appliedThrough());
    FileSet set = flushed;
    for (Begun each : begun) {
      if (each.afterSequence > sequence || each.needsRewrite(set)) {
        break;
      }
      set = set.withDelete(each.delete.id(), each.delete.deletion(), set.serialsEnd());
    }
    return set;
  }
}
