package io.skerry.runtime.http;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that all of a server's unfinished request bodies share. Thread-safe. */
final class BodyBudget {
  private static final long SHED_INTERVAL_NANOS = 20_000_000;

  /** How much sooner a body counts as slow once seven eighths of the budget are in use. */
  private static final int URGENCY = 10;

  private static final int FAR_BYTES = 1 << 20;

  /** A few large bodies are no crowd. */
  private static final int CROWD = 128;

  /** However long a crowd stays, a bulk body may begin this often. */
  private static final long BULK_INTERVAL_NANOS = 5_000_000;

  /** Once half of the budget is in use, those that began so often are not ending. */
  private static final long TIGHT_BULK_INTERVAL_NANOS = 100_000_000;

  private final HttpLimits limits;
  private final AtomicLong lastBulkNanos = new AtomicLong(System.nanoTime() - BULK_INTERVAL_NANOS);
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong lastShedNanos = new AtomicLong(System.nanoTime() - SHED_INTERVAL_NANOS);
  private final Set<BodyBuffer> holders = ConcurrentHashMap.newKeySet();

  BodyBudget(HttpLimits limits) {
    this.limits = limits;
  }

  /**
   * Takes bytes if there are enough. Shedding starts at three quarters, so that prompt senders
   * still find room while the slow ones are being turned out.
   */
  boolean reserve(BodyBuffer holder, int bytes) {
    long used = usedBytes.addAndGet(bytes);
    if (used > limits.bodyBudgetBytes() / 4 * 3) {
      shedSlowBodies(used > limits.bodyBudgetBytes() / 8 * 7 ? URGENCY : 1);
    }
    if (used > roomFor(holder) && (holder.isBulk() || !makeRoomFor(holder))) {
      usedBytes.addAndGet(-bytes);
      return false;
    }
    holders.add(holder);
    return true;
  }

  /**
   * In a crowd, a body that is far from its end leaves a 16th to those that are about to end, and a
   * bulk one an eighth to all others.
   */
  private long roomFor(BodyBuffer body) {
    long budget = limits.bodyBudgetBytes();
    if (body.isBulk()) {
      return budget / 8 * 7;
    }
    return body.missingBytes() > FAR_BYTES && holders.size() > CROWD
        ? budget - budget / 16
        : budget;
  }

  /** A burst can fill the budget within one turn of a loop, before any shedding has run. */
  private boolean makeRoomFor(BodyBuffer asker) {
    for (BodyBuffer holder : holders) {
      holder.yieldTo(asker);
      if (usedBytes.get() <= roomFor(asker)) {
        return true;
      }
    }
    return false;
  }

  void release(BodyBuffer holder, int bytes) {
    holders.remove(holder);
    usedBytes.addAndGet(-bytes);
  }

  /** Takes bytes for a pipelined request, unless the bodies in hand may need them. */
  boolean reserveParked(int bytes) {
    if (usedBytes.addAndGet(bytes) > limits.bodyBudgetBytes() / 4 * 3) {
      releaseParked(bytes);
      return false;
    }
    return true;
  }

  void releaseParked(int bytes) {
    usedBytes.addAndGet(-bytes);
  }

  /** Whether so many bodies are arriving that bulk ones must leave the rest of the room. */
  boolean crowded() {
    return usedBytes.get() > limits.bodyBudgetBytes() / 8 && holders.size() > CROWD;
  }

  boolean takeTurnForBulk() {
    return takeTurn(lastBulkNanos, tight() ? TIGHT_BULK_INTERVAL_NANOS : BULK_INTERVAL_NANOS);
  }

  /** Whether bodies should take little more room than they need. */
  boolean tight() {
    return usedBytes.get() > limits.bodyBudgetBytes() / 2;
  }

  long usedBytes() {
    return usedBytes.get();
  }

  private void shedSlowBodies(int urgency) {
    if (takeTurn(lastShedNanos, SHED_INTERVAL_NANOS)) {
      long startedBefore = System.nanoTime() - limits.slowBody().toNanos() / urgency;
      holders.forEach(holder -> holder.shedIfStartedBefore(startedBefore));
    }
  }

  private static boolean takeTurn(AtomicLong lastNanos, long intervalNanos) {
    long now = System.nanoTime();
    long last = lastNanos.get();
    return now - last >= intervalNanos && lastNanos.compareAndSet(last, now);
  }
}
