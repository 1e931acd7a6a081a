package io.skerry.api.write;

import io.skerry.base.bytes.Slice;
import io.skerry.gateway.BackFillShare;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The bodies that wait for a pool of parsers. Live ones leave first, and back-fill may use only
 * half of the room. Neither leaves while the gateway could do nothing with it. Thread-safe.
 */
final class ParseQueue {
  /** Leaves half of the time for admission to a request that is parsed after its wait. */
  static final long MAX_WAIT_NANOS = 2_000_000_000;

  private static final int BURST = 256;

  /** A request, and the size that its body says it has once decompressed. */
  record Entry(
      Parsers.Job job, Slice body, long expectedBytes, long arrivedNanos, boolean backFill) {
    long nanosLeft() {
      return arrivedNanos + MAX_WAIT_NANOS - System.nanoTime();
    }
  }

  private final long maxBytes;
  private final Handover handover;
  private final Deque<Entry> live = new ArrayDeque<>();
  private final Deque<Entry> backFill = new ArrayDeque<>();
  private final BackFillShare share = new BackFillShare();
  private volatile long bytes;

  ParseQueue(long maxBytes, Handover handover) {
    this.maxBytes = maxBytes;
    this.handover = handover;
    handover.onRelief(this::wake);
  }

  long bytes() {
    return bytes;
  }

  boolean isEmpty() {
    return bytes == 0;
  }

  /** Queues a request with a copy of its body, and says whether there was room. */
  boolean offer(Entry entry) {
    if (!reserve(entry)) {
      return false;
    }
    Slice copy = Slice.of(entry.body.toArray());
    add(new Entry(entry.job, copy, entry.expectedBytes, entry.arrivedNanos, entry.backFill));
    return true;
  }

  /** Waits for a request that may be parsed, or has no time left. Call it once for each offered. */
  synchronized Entry take() throws InterruptedException {
    while (true) {
      Deque<Entry> oldest = oldestLane();
      long nanosLeft = oldest.getFirst().nanosLeft();
      Deque<Entry> lane = nanosLeft <= 0 ? oldest : readyLane();
      if (lane != null) {
        Entry entry = lane.removeFirst();
        bytes = bytes - entry.body.length();
        if (nanosLeft > 0) {
          share.count(entry.backFill, entry.expectedBytes);
        }
        return entry;
      }
      TimeUnit.NANOSECONDS.timedWait(this, nanosLeft);
    }
  }

  private Deque<Entry> oldestLane() {
    if (live.isEmpty() || backFill.isEmpty()) {
      return live.isEmpty() ? backFill : live;
    }
    return live.getFirst().arrivedNanos - backFill.getFirst().arrivedNanos < 0 ? live : backFill;
  }

  private @Nullable Deque<Entry> readyLane() {
    if (handover.isLong()) {
      return null;
    } else if (!backFill.isEmpty()
        && handover.takesBackFill()
        && (live.isEmpty() || share.asksFor(backFill.getFirst().expectedBytes))) {
      return backFill;
    }
    return live.isEmpty() ? null : live;
  }

  private synchronized boolean reserve(Entry entry) {
    boolean fits = bytes < maxBytes && !(entry.backFill && hasEnoughBackFill());
    bytes = bytes + (fits ? entry.body.length() : 0);
    return fits;
  }

  /** A burst may wait its time out. A standing queue only makes work for the collector. */
  private boolean hasEnoughBackFill() {
    return !backFill.isEmpty()
        && (bytes >= maxBytes / 2
            || (backFill.size() >= BURST
                && backFill.getFirst().nanosLeft() < MAX_WAIT_NANOS * 7 / 8));
  }

  private synchronized void add(Entry entry) {
    (entry.backFill ? backFill : live).add(entry);
    if (readyLane() != null) {
      notifyAll();
    }
  }

  private synchronized void wake() {
    notifyAll();
  }
}
