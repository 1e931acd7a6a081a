package io.skerry.lsm.scan;

import io.skerry.lsm.coding.Column;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Narrows one of two copies to a range and the samples beside it that bear on the {@linkplain
 * ReplicaChoice choice}, so that a short read of a fast series does not hold all that is in reach.
 */
final class Margins {
  /** A margin that weighs no more than this is kept whole. */
  private static final int WEIGHT_MAX = 1 << 13;

  private final ScanGuard guard;
  private final Column column = new Column();

  Margins(ScanGuard guard) {
    this.guard = guard;
  }

  List<Stretch> narrow(List<Stretch> copy, long minNanos, long maxNanos) {
    long before = minNanos - ReplicaChoice.reachBefore(minNanos);
    long after = ReplicaChoice.reachAfter(maxNanos) - maxNanos;
    return Stretch.within(
        copy,
        minNanos - width(before, width -> read(copy, minNanos - width, minNanos - 1)),
        maxNanos + width(after, width -> read(copy, maxNanos + 1, maxNanos + width)));
  }

  /** Bisects for a width that is light, and has enough samples. If none is, it errs on the wide. */
  private long width(long widest, LongPredicate readsWhole) {
    if (widest == 0 || readsWhole.test(widest)) {
      return widest;
    }
    long sparse = 0;
    long heavy = widest;
    while (heavy - sparse > 1) {
      long middle = (sparse + heavy) / 2;
      if (!readsWhole.test(middle)) {
        heavy = middle;
      } else if (samplesRead() < ReplicaChoice.REACH_SAMPLES) {
        sparse = middle;
      } else {
        return middle;
      }
    }
    return heavy;
  }

  private boolean read(List<Stretch> copy, long fromNanos, long toNanos) {
    column.clear();
    for (Stretch stretch : Stretch.within(copy, fromNanos, toNanos)) {
      guard.check();
      if (!stretch.reader().read(stretch.minNanos(), stretch.maxNanos(), WEIGHT_MAX, column)
          || column.weight() > WEIGHT_MAX) {
        return false;
      }
    }
    return true;
  }

  private int samplesRead() {
    column.resolve();
    int samples = 0;
    for (int at = 0; at < column.size(); at++) {
      if (column.tags()[at] != Values.DOUBLE || column.numbers()[at] != Points.STALE_BITS) {
        samples++;
      }
    }
    return samples;
  }
}
