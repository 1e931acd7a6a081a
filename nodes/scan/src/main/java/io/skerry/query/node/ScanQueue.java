package io.skerry.query.node;

import io.skerry.base.Invariant;
import io.skerry.base.env.Metrics;
import io.skerry.query.protocol.FairQueue;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadClient.Rank;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits a node's scans of one size, a few at a time, from a {@link FairQueue}. If all ran at once,
 * all would hold memory and all would be late together.
 *
 * <p>Scans of a lower rank take no place from a higher one. They get few turns on the threads, so
 * under overload they would come to hold every place. For the same reason a scan that outranks all
 * those admitted need not wait for memory.
 *
 * <p>Only {@link #tryAdmit} and {@link #admitAnyway} may be called off the loop.
 */
final class ScanQueue {
  /** A scan that waits. */
  interface Waiter {
    ReadClient client();

    /** Called on the loop. The scan must {@link #leave} in the end. */
    void onAdmitted(ScanQueue queue);
  }

  private final int limit;
  private final BooleanSupplier hasMemory;
  private final Metrics.Gauge queuedGauge;
  private final FairQueue<Waiter> queue = new FairQueue<>();
  private final int[] admittedByRank = new int[Rank.values().length];
  private int admitted;

  ScanQueue(int limit, BooleanSupplier hasMemory, Metrics.Gauge queuedGauge) {
    this.limit = limit;
    this.hasMemory = hasMemory;
    this.queuedGauge = queuedGauge;
  }

  /**
   * Admits a scan that has just reached this size, if that passes over none that should go first.
   */
  synchronized boolean tryAdmit(ReadClient client) {
    boolean admit = !queue.hasAnyFrom(client.rank()) && hasRoomFor(client.rank());
    if (admit) {
      count(client, 1);
    }
    return admit;
  }

  /** Admits a scan that cannot wait, since it has sent part of its answer. */
  synchronized void admitAnyway(ReadClient client) {
    count(client, 1);
  }

  private void count(ReadClient client, int change) {
    admitted += change;
    admittedByRank[client.rank().ordinal()] += change;
    Invariant.check(admittedByRank[client.rank().ordinal()] >= 0, "only an admitted scan leaves");
  }

  private boolean hasRoomFor(Rank rank) {
    int rivals = 0;
    for (int higher = 0; higher <= rank.ordinal(); higher++) {
      rivals += admittedByRank[higher];
    }
    return rivals == 0 || (rivals < limit && hasMemory.getAsBoolean());
  }

  synchronized void enqueue(Waiter waiter) {
    queue.addLast(waiter.client(), waiter);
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
    count(waiter.client(), -1);
    queue.addFirst(waiter.client(), waiter);
    queuedGauge.set(queue.size());
    return true;
  }

  synchronized void cancel(Waiter waiter) {
    queue.remove(waiter.client(), waiter);
    queuedGauge.set(queue.size());
  }

  synchronized void leave(ReadClient client) {
    count(client, -1);
    admitNext();
  }

  /** Also called once a second, by which the number that run at once rises again. */
  synchronized void admitNext() {
    Waiter next = takeNext();
    queuedGauge.set(queue.size());
    if (next != null) {
      count(next.client(), 1);
      next.onAdmitted(this);
    }
  }

  /** The lower ranks get their few turns at the places that are free to all. */
  private @Nullable Waiter takeNext() {
    if (!queue.isEmpty() && hasRoomFor(Rank.LOW)) {
      return queue.removeNext();
    }
    for (Rank rank : Rank.values()) {
      if (queue.size(rank) > 0 && hasRoomFor(rank)) {
        return queue.removeNext(rank);
      }
    }
    return null;
  }
}
