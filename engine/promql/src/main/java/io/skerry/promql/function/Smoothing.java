package io.skerry.promql.function;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Row;
import java.util.Arrays;

/**
 * The values of {@code smoothed} windows, whose edges lie on the line between the points around
 * them. A meter that reads 10 at 23:50 and 16 at 00:05 has 14 at midnight.
 *
 * <p>Two windows that share an edge must agree on its value, or amounts would not add up. So where
 * an anchor may be of any age, only a gap's length decides whether it is shared. A longer one stays
 * level, as in an anchored window.
 */
public final class Smoothing {
  private Smoothing() {}

  /** For a window that has its anchor, and knows the first point after it. It may be empty. */
  static double apply(RangeCall call, Window window) {
    if (window.count() == 0) {
      return Row.ABSENT;
    }
    long endNanos = Grid.firstNano(window.endMillis);
    long startMillis = window.endMillis - window.rangeMillis;
    long lastNanos = window.nanos[window.to - 1];
    boolean reachesNext =
        lastNanos < endNanos
            && window.nextNanos != Window.NO_NEXT
            && window.nextNanos <= Grid.lastNano(window.endMillis + call.aheadMillis())
            && isShared(call, lastNanos, window.nextNanos);
    double tail =
        reachesNext
            ? share(lastNanos, endNanos, window.nextNanos)
                * step(call, window, window.last(), window.nextValue, window.nextNanos)
            : 0;
    if (call.function() == RangeFunction.LAST_OVER_TIME) {
      return reachesNext ? window.last() + tail : window.last();
    }
    if (!reachesNext && lastNanos <= Grid.lastNano(startMillis)) {
      return Row.ABSENT;
    }
    double change =
        Trends.extrapolatedChange(window, call.function().use().isOfCounters(), 1)
            + tail
            - head(call, window, Grid.firstNano(startMillis));
    return call.function() == RangeFunction.RATE ? change / (window.rangeMillis / 1e3) : change;
  }

  /** The part of the step from the anchor that lies before the window. */
  private static double head(RangeCall call, Window window, long startNanos) {
    long firstNanos = window.nanos[window.from];
    boolean isAlone = window.count() == 1;
    long secondNanos = isAlone ? window.nextNanos : window.nanos[window.from + 1];
    double second = isAlone ? window.nextValue : window.values[window.from + 1];
    return firstNanos < startNanos && isShared(call, firstNanos, secondNanos)
        ? share(firstNanos, startNanos, secondNanos)
            * step(call, window, window.first(), second, secondNanos)
        : 0;
  }

  private static boolean isShared(RangeCall call, long fromNanos, long toNanos) {
    return !call.anchorsAnywhere()
        || Grid.toMillis(toNanos) - Grid.toMillis(fromNanos) <= call.aheadMillis();
  }

  private static double share(long fromNanos, long nanos, long toNanos) {
    return (double) (nanos - fromNanos) / (toNanos - fromNanos);
  }

  private static double step(RangeCall call, Window window, double from, double to, long nanos) {
    if (!(to < from && call.function().use().isOfCounters())) {
      return to - from;
    }
    if (window.doubtsFalls) {
      DoubtfulFall.check(from, to, nanos);
    }
    return to;
  }

  /**
   * A bare range's points, with one at each edge. None if there is nothing to draw.
   *
   * @param around the points within the lookback of the range
   */
  public static Samples framed(Samples around, long startMillis, long endMillis, boolean smoothed) {
    int from = 0;
    while (from < around.size && around.nanos[from] <= Grid.lastNano(startMillis)) {
      from++;
    }
    int to = from;
    while (to < around.size && around.nanos[to] < Grid.firstNano(endMillis)) {
      to++;
    }
    if (from == around.size || around.nanos[0] > Grid.lastNano(endMillis)) {
      return new Samples();
    }
    long[] nanos = new long[to - from + 2];
    double[] values = new double[nanos.length];
    System.arraycopy(around.nanos, from, nanos, 1, to - from);
    System.arraycopy(around.values, from, values, 1, to - from);
    nanos[0] = Grid.firstNano(startMillis);
    values[0] = valueAt(around, startMillis, smoothed);
    nanos[nanos.length - 1] = Grid.firstNano(endMillis);
    values[nanos.length - 1] = valueAt(around, endMillis, smoothed);
    return new Samples().wrap(nanos, values);
  }

  private static double valueAt(Samples points, long millis, boolean smoothed) {
    int found = Arrays.binarySearch(points.nanos, 0, points.size, Grid.lastNano(millis));
    int at = Math.max(0, found >= 0 ? found : ~found - 1);
    long nanos = Grid.firstNano(millis);
    return smoothed && at + 1 < points.size && points.nanos[at] < nanos
        ? points.values[at]
            + share(points.nanos[at], nanos, points.nanos[at + 1])
                * (points.values[at + 1] - points.values[at])
        : points.values[at];
  }
}
