package io.skerry.lsm.scan;

import io.skerry.lsm.coding.Column;
import io.skerry.series.ScanGuard;
import java.time.Duration;
import java.util.List;
import java.util.function.LongBinaryOperator;

/**
 * Narrows a copy to a range and the samples beside it that bear on the {@linkplain ReplicaChoice
 * choice}, so that a short read of a fast series does not hold all that is in reach.
 */
final class Margins {
  /** A margin is looked through in slices that weigh no more than this. */
  private static final int WEIGHT_MAX = 1 << 13;

  /** A buffer finds all of a slice's rows before it weighs them, so slices start small. */
  private static final long FIRST_STEP_NANOS = Duration.ofMinutes(2).toNanos();

  private static final long TOO_HEAVY = -1;

  private final ScanGuard guard;
  private final Column column = new Column();

  Margins(ScanGuard guard) {
    this.guard = guard;
  }

  List<Stretch> narrow(List<Stretch> copy, ReplicaChoice choice, long minNanos, long maxNanos) {
    long first = minNanos;
    long last = maxNanos;
    for (Stretch stretch : copy) {
      first = Math.min(first, stretch.minNanos());
      last = Math.max(last, stretch.maxNanos());
    }
    long before = minNanos - Math.max(first, Timelines.before(minNanos, choice.reachNanos()));
    long after = Math.min(last, Timelines.after(maxNanos, choice.reachNanos())) - maxNanos;
    return Stretch.within(
        copy,
        minNanos
            - width(
                before,
                choice.neighbours(),
                (near, far) -> samples(copy, minNanos - far, minNanos - near)),
        maxNanos
            + width(
                after,
                choice.neighbours(),
                (near, far) -> samples(copy, maxNanos + near, maxNanos + far)));
  }

  /**
   * Widens a margin until it has enough samples. A slice that proves too heavy is halved. Empty
   * slices at the far end are left out, so that they are not read again.
   */
  private long width(long widest, int samplesWanted, LongBinaryOperator samplesAtDistances) {
    long width = 0;
    long occupied = 0;
    long step = FIRST_STEP_NANOS;
    for (long samples = 0; width < widest && samples < samplesWanted; ) {
      step = Math.min(step, widest - width);
      long found = samplesAtDistances.applyAsLong(width + 1, width + step);
      if (found == TOO_HEAVY) {
        step /= 2;
      } else {
        samples += found;
        width += step;
        occupied = column.size() > 0 ? width : occupied;
        step *= 2;
      }
    }
    return occupied;
  }

  /** A single time is read whatever it weighs. */
  private long samples(List<Stretch> copy, long fromNanos, long toNanos) {
    int weightMax = fromNanos == toNanos ? Integer.MAX_VALUE : WEIGHT_MAX;
    column.clear();
    for (Stretch stretch : Stretch.within(copy, fromNanos, toNanos)) {
      guard.check();
      if (!stretch.reader().read(stretch.minNanos(), stretch.maxNanos(), weightMax, column)
          || (column.weight() > weightMax && spansSeveralTimes())) {
        return TOO_HEAVY;
      }
    }
    column.resolve();
    int samples = 0;
    for (int at = 0; at < column.size(); at++) {
      samples += column.isStaleMarker(at) || Voids.isAt(column, at) ? 0 : 1;
    }
    return samples;
  }

  private boolean spansSeveralTimes() {
    column.resolve();
    return column.size() > 1;
  }
}
