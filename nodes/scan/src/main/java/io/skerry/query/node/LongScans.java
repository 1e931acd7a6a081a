package io.skerry.query.node;

import io.skerry.base.Invariant;
import io.skerry.base.env.Metrics;
import io.skerry.promql.model.QueryMemory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Admits a node's long scans, a few at a time and in order of arrival. If all took turns, all would
 * hold memory and all would be late together.
 *
 * <p>Only {@link #tryAdmit} and {@link #admitAnyway} may be called off the loop.
 */
final class LongScans {
  /** A scan that waits. */
  interface Waiter {
    /** Called on the loop. The scan must {@link #leave} in the end. */
    void onAdmitted();
  }

  private final int limit;
  private final QueryMemory memory;
  private final Metrics.Gauge queuedGauge;
  private final SequencedSet<Waiter> queue = new LinkedHashSet<>();
  private int admitted;

  LongScans(int limit, QueryMemory memory, Metrics.Gauge queuedGauge) {
    this.limit = limit;
    this.memory = memory;
    this.queuedGauge = queuedGauge;
  }

  /** Admits a scan that has just proved long, if no other is waiting. */
  synchronized boolean tryAdmit() {
    boolean admit = queue.isEmpty() && hasRoom();
    admitted += admit ? 1 : 0;
    return admit;
  }

  /** Admits a scan that cannot wait, since it has sent part of its answer. */
  synchronized void admitAnyway() {
    admitted++;
  }

  private boolean hasRoom() {
    return admitted == 0 || (admitted < limit && memory.usedBytes() < memory.queryBytesMax());
  }

  synchronized void enqueue(Waiter waiter) {
    queue.addLast(waiter);
    admitNext();
  }

  /**
   * Takes back the place of a scan that ran out of shared memory, and makes it the next. So the
   * number that run at once falls until they fit. Returns false if no other long scan is to blame.
   */
  synchronized boolean stepBack(Waiter waiter) {
    if (admitted <= 1) {
      return false;
    }
    admitted--;
    queue.addFirst(waiter);
    queuedGauge.set(queue.size());
    return true;
  }

  synchronized boolean isQueued(Waiter waiter) {
    return queue.contains(waiter);
  }

  synchronized void cancel(Waiter waiter) {
    queue.remove(waiter);
    queuedGauge.set(queue.size());
  }

  synchronized void leave() {
    Invariant.check(admitted > 0, "only an admitted scan leaves");
    admitted--;
    admitNext();
  }

  /** Also called once a second, by which the number that run at once rises again. */
  synchronized void admitNext() {
    Waiter next = !queue.isEmpty() && hasRoom() ? queue.removeFirst() : null;
    queuedGauge.set(queue.size());
    if (next != null) {
      admitted++;
      next.onAdmitted();
    }
  }
}
