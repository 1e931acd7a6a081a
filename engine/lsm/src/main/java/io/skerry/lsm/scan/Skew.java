package io.skerry.lsm.scan;

import static io.skerry.lsm.scan.ReplicaChoice.isWithinReach;

import io.skerry.series.Points;
import java.util.function.IntPredicate;

/**
 * Tells a counter's reset from replicas' clocks that are many intervals apart. A gauge can look the
 * same, so this is only for a reader that asks for counters.
 */
final class Skew {
  /** The most that clocks are taken to differ by, so that a read of a fast series holds little. */
  static final int SAMPLES = 128;

  private Skew() {}

  /**
   * Whether a copy's point would fake a reset beside the shown one at the {@code edge} of a gap.
   * The copy was sending at the edge, and has not fallen between there and the point, so it saw no
   * reset. And one replica, by rising alone, gets to the value that the other has.
   *
   * @param direction leads from the edge into the gap
   */
  static boolean fakesReset(Points copy, int at, Points shown, int edge, int direction) {
    long nanos = copy.timestamps()[at];
    if (!isNumberInReach(shown, edge, nanos)
        || !isNumberInReach(copy, at, nanos)
        || !(direction * (shown.number(edge) - copy.number(at)) > 0)) {
      return false;
    }
    long edgeNanos = shown.timestamps()[edge];
    IntPredicate sentAtEdge = each -> direction * (edgeNanos - copy.timestamps()[each]) >= 0;
    IntPredicate caughtUp = each -> direction * (copy.number(each) - shown.number(edge)) >= 0;
    IntPredicate hadValue = each -> direction * (copy.number(at) - shown.number(each)) >= 0;
    return neverFallsUntil(copy, at, -direction, nanos, sentAtEdge)
        && (neverFallsUntil(copy, at, direction, nanos, caughtUp)
            || neverFallsUntil(shown, edge, -direction, nanos, hadValue));
  }

  /** Whether a walk from a point finds what it seeks before it finds a fall, or goes too far. */
  private static boolean neverFallsUntil(
      Points points, int from, int direction, long nanos, IntPredicate sought) {
    for (int steps = 1; steps <= SAMPLES; steps++) {
      int at = from + steps * direction;
      if (!isNumberInReach(points, at, nanos)
          || !(direction * (points.number(at) - points.number(at - direction)) >= 0)) {
        return false;
      } else if (sought.test(at)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isNumberInReach(Points points, int at, long nanos) {
    return isWithinReach(points, at, nanos) && points.kinds()[at] != Points.STRING;
  }
}
