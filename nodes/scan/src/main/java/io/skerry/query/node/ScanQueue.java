package io.skerry.query.node;

import io.skerry.base.Invariant;
import io.skerry.base.env.Metrics;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * Admits a node's scans of one size, a few at a time and in order of arrival. If all took turns,
 * all would hold memory and all would be late together.
 *
 * <p>Only {@link #tryAdmit} and {@link #admitAnyway} may be called off the loop.
 */
final class ScanQueue {
  /** A scan that waits. */
  interface Waiter {
    /** Called on the loop. The scan must {@link #leave} in the end. */
    void onAdmitted(ScanQueue queue);
  }

  private final int limit;
  private final BooleanSupplier hasMemory;
  private final Metrics.Gauge queuedGauge;
  private final SequencedSet<Waiter> queue = new LinkedHashSet<>();
  private int admitted;

  ScanQueue(int limit, BooleanSupplier hasMemory, Metrics.Gauge queuedGauge) {
    this.limit = limit;
    this.hasMemory = hasMemory;
    this.queuedGauge = queuedGauge;
  }

  /** Admits a scan that has just reached this size, if no other is waiting. */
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
    return admitted == 0 || (admitted < limit && hasMemory.getAsBoolean());
  }

  synchronized void enqueue(Waiter waiter) {
    queue.addLast(waiter);
    admitNext();
  }

  /**
   * Takes back the place of a scan that ran out of shared memory, and makes it the next. So the
   * number that run at once falls until they fit. Returns false if no other scan here is to blame.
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
      next.onAdmitted(this);
    }
  }
}
