package io.skerry.api.write;

import io.skerry.gateway.Saturation;
import io.skerry.gateway.Saturation.Unwanted;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Keeps the parsers only a little ahead of the gateway's loop. A write that is parsed long before
 * its turn takes a core from the loop, misses the numbers that keys get meanwhile, and may be
 * refused after all, and then parsed again. So a backlog stays unparsed.
 *
 * <p>It counts the writes that the loop has yet to take. Parsers stop once those and the loop's own
 * queue would fill two ticks, and well before it is full, so that what they have in hand still
 * fits. If 200,000 rows were left over from the last tick, they parse 62,000 more. Thread-safe.
 */
final class Handover {
  private final long maxBytes;
  private final List<Runnable> onRelief = new CopyOnWriteArrayList<>();
  private volatile long bytes;
  private volatile long rows;
  private volatile Saturation saturation = Saturation.NONE;

  Handover(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Says whether there was room. A write of any size fits unless the handover is full. */
  synchronized boolean add(long moreBytes, int moreRows) {
    if (isFull()) {
      return false;
    }
    bytes = bytes + moreBytes;
    rows = rows + moreRows;
    return true;
  }

  /** Runs a task whenever parsing may be able to go on. */
  void onRelief(Runnable task) {
    onRelief.add(task);
  }

  synchronized void clear() {
    boolean wasLong = isLong();
    bytes = 0;
    rows = 0;
    if (wasLong) {
      onRelief.forEach(Runnable::run);
    }
  }

  /** While the gateway can send no more of what it has taken, the handover counts as long. */
  synchronized void setSaturation(Saturation next) {
    if (!next.equals(saturation)) {
      saturation = next;
      onRelief.forEach(Runnable::run);
    }
  }

  boolean isFull() {
    return bytes >= maxBytes;
  }

  /** Whether parsing should wait. */
  boolean isLong() {
    Saturation loop = saturation;
    return loop.unwanted() == Unwanted.ALL
        || loop.queuedRows() + rows >= Saturation.ENOUGH_ROWS
        || bytes >= maxBytes / 4 * 3;
  }

  /** Queued rows are no bar, or back-fill would lose its share for as long as an overload lasts. */
  boolean takesBackFill() {
    return saturation.unwanted() == Unwanted.NONE && bytes < maxBytes / 8;
  }
}
