package io.skerry.lsm.scan;

import io.skerry.series.Points;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Tells a counter's reset from replicas' clocks that are many intervals apart. A gauge can look the
 * same, so this is only for a reader that asks for counters.
 */
final class Skew {
  /** The most that clocks are taken to differ by, so that a read of a fast series holds little. */
  static final int SAMPLES = 128;

  private final ReplicaChoice choice;
  private final Points copy;
  private final Points shown;
  private final Resets copysResets;
  private final Resets shownResets;

  Skew(ReplicaChoice choice, Points copy, Points shown) {
    this.choice = choice;
    this.copy = copy;
    this.shown = shown;
    copysResets = new Resets(copy);
    shownResets = new Resets(shown);
  }

  /**
   * Judges the copy's point that lies between the shown points {@code next - 1} and {@code next}.
   */
  boolean fakesReset(int at, int next) {
    return fallsAcross(at, next - 1, 1)
        || fallsAcross(at, next, -1)
        || repeatsReset(at, next - 1, 1)
        || repeatsReset(at, next, -1);
  }

  /**
   * The place of the copy's last point before a reset that happened in this gap, but that it has
   * stamped beyond the gap's outermost point {@code at}; or -1. Without that value an increase
   * would lack what the counter gained in the gap.
   *
   * @param direction leads from the point out of the gap
   */
  int peakBeyond(int at, int next, int direction) {
    long nanos = copy.timestamps()[at];
    int peak = sameReset(next, next, at) - 1;
    if (peak < 0 || direction * (peak - at) <= 0 || !(copy.number(peak) > shown.number(next - 1))) {
      return -1;
    }
    long gapNanos = shown.timestamps()[next] - shown.timestamps()[next - 1];
    IntPredicate beganTheGap =
        each ->
            copy.number(each) <= shown.number(next - 1)
                && copy.timestamps()[peak] - copy.timestamps()[each + 1] <= gapNanos;
    return neverFallsUntil(
            copy, peak, -1, nanos, each -> Math.abs(each - at) <= SAMPLES && beganTheGap.test(each))
        ? peak
        : -1;
  }

  /**
   * Whether a copy's point would fake a reset beside the shown one at the {@code edge} of a gap.
   * The copy was sending at the edge, and has not fallen between there and the point, so it saw no
   * reset. And one replica, by rising alone, gets to the value that the other has.
   *
   * @param direction leads from the edge into the gap
   */
  private boolean fallsAcross(int at, int edge, int direction) {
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
   * The same beside a real reset, which the shown points have outside the gap. The point is out of
   * order if it is on the other side of the reset than the edge, or on the same side with a value
   * that makes a fall.
   */
  private boolean repeatsReset(int at, int edge, int direction) {
    BitSet falls = shownResets.places;
    int reset =
        sameReset(
            direction > 0 ? falls.previousSetBit(edge) : falls.nextSetBit(edge + 1), edge, at);
    if (reset < 0
        || !isNumberInReach(shown, edge, copy.timestamps()[at])
        || copy.kinds()[at] == Points.STRING) {
      return false;
    }
    int after = Timelines.firstFrom(copy, shown.timestamps()[edge]);
    if (Math.abs(after - at) <= SAMPLES
        && isNumberInReach(copy, after - 1, copy.timestamps()[at])
        && isNumberInReach(copy, after, copy.timestamps()[at])
        && copy.number(after - 1) <= shown.number(edge)
        && shown.number(edge) <= copy.number(after)) {
      // The replicas agree at the edge, so no skew parts them.
      return false;
    }
    BitSet own = copysResets.places;
    int nearest = direction > 0 ? own.previousSetBit(at) : own.nextSetBit(at + 1);
    return (at < reset) == (direction > 0)
        || (nearest == reset && direction * (shown.number(edge) - copy.number(at)) > 0);
  }

  /**
   * The copy's place for one of the shown resets, or -1. Two resets are one if each is the other's
   * nearest, and they overlap in time, or else fall from like values that both replicas had
   * watched.
   */
  private int sameReset(int shownReset, int edge, int at) {
    long nanos = copy.timestamps()[at];
    if (!shownResets.has(shownReset, edge, nanos)) {
      return -1;
    }
    int reset = copysResets.nearestTo(shown, shownReset, at, nanos);
    if (reset < 0 || shownResets.nearestTo(copy, reset, edge, nanos) != shownReset) {
      return -1;
    }
    double peak = copy.number(reset - 1);
    double shownPeak = shown.number(shownReset - 1);
    boolean same =
        copysResets.nanosBetween(reset, shown, shownReset) <= 0
            || (Math.max(peak, shownPeak) <= 2 * Math.min(peak, shownPeak)
                && copysResets.wasSendingBy(shown.timestamps()[shownReset], at, nanos)
                && shownResets.wasSendingBy(copy.timestamps()[reset], edge, nanos));
    return same ? reset : -1;
  }

  /**
   * The places of the points that fall. Only those count that are in reach of the judged time, and
   * within {@link #SAMPLES} of a place beside it.
   */
  private final class Resets {
    private final Points points;
    private final BitSet places = new BitSet();

    Resets(Points points) {
      this.points = points;
      for (int at = 1; at < points.size(); at++) {
        if (points.kinds()[at] != Points.STRING
            && points.kinds()[at - 1] != Points.STRING
            && points.number(at) < points.number(at - 1)) {
          places.set(at);
        }
      }
    }

    boolean has(int reset, int near, long nanos) {
      return reset > 0
          && places.get(reset)
          && Math.abs(reset - near) <= SAMPLES
          && choice.isInReach(points, reset - 1, nanos)
          && choice.isInReach(points, reset, nanos);
    }

    int nearestTo(Points other, int othersReset, int near, long nanos) {
      int nearest = -1;
      for (int each = places.nextSetBit(Math.max(0, near - SAMPLES));
          each >= 0 && each <= near + SAMPLES;
          each = places.nextSetBit(each + 1)) {
        if (has(each, near, nanos)
            && (nearest < 0
                || nanosBetween(each, other, othersReset)
                    < nanosBetween(nearest, other, othersReset))) {
          nearest = each;
        }
      }
      return nearest;
    }

    /** Between the steps in which two resets happened. It is negative if they overlap. */
    long nanosBetween(int reset, Points other, int othersReset) {
      return Math.max(points.timestamps()[reset - 1], other.timestamps()[othersReset - 1])
          - Math.min(points.timestamps()[reset], other.timestamps()[othersReset]);
    }

    boolean wasSendingBy(long byNanos, int near, long nanos) {
      int before = Math.min(Timelines.firstFrom(points, byNanos) - 1, near);
      return near - before <= SAMPLES && choice.isInReach(points, before, nanos);
    }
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
