package io.skerry.lsm.scan;

import io.skerry.series.Points;
import java.util.function.IntPredicate;

/**
 * Tells a counter's reset from replicas' clocks that are many intervals apart. A gauge can look the
 * same, so this is only for a reader that asks for counters.
 */
record Skew(ReplicaChoice choice) {
  /** The most that clocks are taken to differ by, so that a read of a fast series holds little. */
  static final int SAMPLES = 128;

  /** How many samples from a gap's edge a reset is looked for that both replicas saw. */
  private static final int NEAR = 5;

  /** How far apart the replicas may stamp one reset: two intervals of skew, and one of phase. */
  private static final int RESET_INTERVALS = 3;

  /** Judges a copy's point that lies between the shown points {@code next - 1} and {@code next}. */
  boolean fakesReset(Points copy, int at, Points shown, int next) {
    return fallsAcross(copy, at, shown, next - 1, 1)
        || fallsAcross(copy, at, shown, next, -1)
        || repeatsReset(copy, at, shown, next - 1, 1)
        || repeatsReset(copy, at, shown, next, -1);
  }

  /**
   * Whether a copy's point would fake a reset beside the shown one at the {@code edge} of a gap.
   * The copy was sending at the edge, and has not fallen between there and the point, so it saw no
   * reset. And one replica, by rising alone, gets to the value that the other has.
   *
   * @param direction leads from the edge into the gap
   */
  private boolean fallsAcross(Points copy, int at, Points shown, int edge, int direction) {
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

  /**
   * The same beside a real reset, which the shown points have just outside the gap, and the copy at
   * about that time. The point is out of order if it is on the other side of the reset than the
   * edge, or on the same side with a value that makes a fall.
   */
  private boolean repeatsReset(Points copy, int at, Points shown, int edge, int direction) {
    long nanos = copy.timestamps()[at];
    if (!isNumberInReach(shown, edge, nanos) || !isNumberInReach(copy, at, nanos)) {
      return false;
    }
    int shownReset =
        direction > 0
            ? onlyReset(shown, edge - NEAR, edge, nanos)
            : onlyReset(shown, edge, edge + NEAR, nanos);
    int reset = shownReset < 0 ? -1 : onlyReset(copy, at - NEAR, at + NEAR, nanos);
    if (reset < 0 || onlyReset(copy, reset - NEAR, reset + NEAR, nanos) < 0) {
      return false;
    }
    long apart = Math.abs(copy.timestamps()[reset] - shown.timestamps()[shownReset]);
    return apart
            <= RESET_INTERVALS * choice.interval(copy, at, shown, Math.max(edge, edge + direction))
        && ((at < reset) == (direction > 0)
            || direction * (shown.number(edge) - copy.number(at)) > 0);
  }

  /** Of the points after one place and up to another, the one that falls, or -1 if not just one. */
  private int onlyReset(Points points, int from, int to, long nanos) {
    int found = -1;
    for (int at = from + 1; at <= to; at++) {
      if (isNumberInReach(points, at - 1, nanos)
          && isNumberInReach(points, at, nanos)
          && points.number(at) < points.number(at - 1)) {
        if (found >= 0) {
          return -1;
        }
        found = at;
      }
    }
    return found;
  }

  /** Whether a walk from a point finds what it seeks before it finds a fall, or goes too far. */
  private boolean neverFallsUntil(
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

  private boolean isNumberInReach(Points points, int at, long nanos) {
    return choice.isInReach(points, at, nanos) && points.kinds()[at] != Points.STRING;
  }
}
