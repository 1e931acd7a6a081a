package io.skerry.storage.services;

import io.skerry.base.Invariant;
import io.skerry.lsm.FileInfo;
import java.util.function.LongPredicate;

/**
 * A flushed file that no checkpoint names yet, as the loop sees it. It lasts until its region has
 * dropped it and its last reader is gone. The {@link Spiller} decides where its bytes are.
 */
public final class LocalFile {
  /** A file goes through these in order, except that a move can fail. */
  enum Place {
    HEAP,
    MOVING,
    DISK,
    GONE
  }

  /**
   * What a file was made from.
   *
   * @param bufferBytes the memory of those buffers, which a replay would have to fill again
   * @param textCount the most keys and schemas that one of them had
   */
  public record Source(long bufferBytes, int textCount) {
    public Source and(Source other) {
      return new Source(bufferBytes + other.bufferBytes, Math.max(textCount, other.textCount));
    }
  }

  private final Spiller spiller;
  private final FileInfo info;
  private final Source source;
  private final long sizeInHeap;
  private Place place;
  private Runnable onMoved = () -> {};
  private int readers;
  private int uploads;
  private boolean merging;
  private boolean mergeable = true;
  private boolean lost;
  private boolean dropped;
  private LongPredicate mayHoldDeleted = _ -> false;

  LocalFile(Spiller spiller, FileInfo info, Source source, long sizeInHeap, Place place) {
    this.spiller = spiller;
    this.info = info;
    this.source = source;
    this.sizeInHeap = sizeInHeap;
    this.place = place;
  }

  /** It has no serial, since that depends on the files before it. */
  public FileInfo info() {
    return info;
  }

  public Source source() {
    return source;
  }

  public long heapBytes() {
    return place == Place.HEAP || place == Place.MOVING ? sizeInHeap : 0;
  }

  public boolean isLost() {
    return lost;
  }

  public boolean isDropped() {
    return dropped;
  }

  /** Has its region told when its {@link #heapBytes} change. */
  public void onMoved(Runnable listener) {
    onMoved = listener;
  }

  /** Counts a read or a job that may outlast the region's use of it. */
  public void pin() {
    Invariant.check(!dropped, "only its region hands out a local file");
    readers++;
  }

  public void unpin() {
    Invariant.check(readers > 0, "a local file is unpinned once for each pin");
    readers--;
    spiller.removeIfUnused(this);
  }

  /** Whether an upload has it, or has stored it for a manifest that is still to come. */
  public boolean isClaimedForUpload() {
    return uploads > 0;
  }

  /** It also pins the file. An upload of an epoch that has ended may run beside the next one's. */
  public void claimForUpload() {
    Invariant.check(!merging, "a file is uploaded or merged, and not both");
    pin();
    uploads++;
  }

  public void releaseFromUpload() {
    uploads--;
    unpin();
  }

  public boolean mayBeMerged() {
    return place == Place.DISK && mergeable && !merging && uploads == 0;
  }

  public boolean isMerging() {
    return merging;
  }

  /** It also pins the file. */
  public void beginMerge() {
    Invariant.check(mayBeMerged(), "a file is uploaded or merged, and not both");
    pin();
    merging = true;
  }

  /** A merge that succeeds has replaced the file, and one that fails is not tried again. */
  public void endMerge() {
    merging = false;
    mergeable = false;
    unpin();
  }

  /**
   * Its region no longer needs it.
   *
   * @param mayHoldDeleted whether it may have points that the deletes up to an id took
   */
  public void drop(LongPredicate mayHoldDeleted) {
    Invariant.check(!dropped, "a local file is dropped once");
    dropped = true;
    this.mayHoldDeleted = mayHoldDeleted;
    onMoved = () -> {};
    spiller.onDropped(this);
  }

  boolean mayHoldDeleted(long deleteId) {
    return mayHoldDeleted.test(deleteId);
  }

  boolean isUnused() {
    return dropped && readers == 0;
  }

  Place place() {
    return place;
  }

  void moveTo(Place next) {
    place = next;
    onMoved.run();
  }

  void markLost() {
    lost = true;
  }
}
