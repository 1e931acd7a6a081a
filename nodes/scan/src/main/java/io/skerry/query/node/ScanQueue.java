package io.skerry.query.node;

import io.skerry.base.Invariant;
import io.skerry.base.env.Metrics;
import io.skerry.query.protocol.FairQueue;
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
 * <p>Narrow and wide scans each have all those places. A scan keeps its place to its end, so among
 * wide ones a site's rule of 50 ms would begin only as often as a rule of the fleet ends.
 *
 * <p>Only {@link #tryAdmit} and {@link #admitAnyway} may be called off the loop.
 */
final class ScanQueue {
  /** A scan that waits. */
  interface Waiter {
    ScanClass scanClass();

    /** Called on the loop. The scan must {@link #leave} in the end. */
    void onAdmitted(ScanQueue queue);
  }

  private final int limit;
  private final BooleanSupplier hasMemory;
  private final Metrics.Gauge queuedGauge;
  private final Places narrow = new Places();
  private final Places wide = new Places();
  private int admitted;

  ScanQueue(int limit, BooleanSupplier hasMemory, Metrics.Gauge queuedGauge) {
    this.limit = limit;
    this.hasMemory = hasMemory;
    this.queuedGauge = queuedGauge;
  }

  /**
   * Admits a scan that has just reached this size, if that passes over none that should go first.
   */
  synchronized boolean tryAdmit(ScanClass scan) {
    Places places = placesOf(scan);
    Rank rank = scan.client().rank();
    boolean admit = !places.queue.hasAnyFrom(rank) && places.hasRoomFor(rank);
    if (admit) {
      count(scan, 1);
    }
    return admit;
  }

  /** Admits a scan that cannot wait, since it has sent part of its answer. */
  synchronized void admitAnyway(ScanClass scan) {
    count(scan, 1);
  }

  private Places placesOf(ScanClass scan) {
    return scan.narrow() ? narrow : wide;
  }

  private void count(ScanClass scan, int change) {
    admitted += change;
    int[] byRank = placesOf(scan).admittedByRank;
    byRank[scan.client().rank().ordinal()] += change;
    Invariant.check(byRank[scan.client().rank().ordinal()] >= 0, "only an admitted scan leaves");
  }

  synchronized void enqueue(Waiter waiter) {
    Places places = placesOf(waiter.scanClass());
    places.queue.addLast(waiter.scanClass().client(), waiter);
    admitNext(places);
  }

  /**
   * Takes back the place of a scan that ran out of shared memory, and makes it the next. So the
   * number that run at once falls until they fit. Returns false if no other scan here is to blame.
   */
  synchronized boolean stepBack(Waiter waiter) {
    if (admitted <= 1) {
      return false;
    }
    count(waiter.scanClass(), -1);
    placesOf(waiter.scanClass()).queue.addFirst(waiter.scanClass().client(), waiter);
    publish();
    return true;
  }

  synchronized void cancel(Waiter waiter) {
    placesOf(waiter.scanClass()).queue.remove(waiter.scanClass().client(), waiter);
    publish();
  }

  /** The other class may have waited for its memory. */
  synchronized void leave(ScanClass scan) {
    count(scan, -1);
    admitNext();
  }

  /** Also called once a second, by which the number that run at once rises again. */
  synchronized void admitNext() {
    admitNext(narrow);
    admitNext(wide);
  }

  private void admitNext(Places places) {
    Waiter next = places.takeNext();
    publish();
    if (next != null) {
      count(next.scanClass(), 1);
      next.onAdmitted(this);
    }
  }

  private void publish() {
    queuedGauge.set(narrow.queue.size() + wide.queue.size());
  }

  /** Those of the narrow scans, or of the wide ones. */
  private final class Places {
    final FairQueue<Waiter> queue = new FairQueue<>();
    final int[] admittedByRank = new int[Rank.values().length];

    boolean hasRoomFor(Rank rank) {
      int rivals = 0;
      for (int higher = 0; higher <= rank.ordinal(); higher++) {
        rivals += admittedByRank[higher];
      }
      return rivals == 0 || (rivals < limit && hasMemory.getAsBoolean());
    }

    /** The lower ranks get their few turns at the places that are free to all. */
    @Nullable Waiter takeNext() {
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
}
