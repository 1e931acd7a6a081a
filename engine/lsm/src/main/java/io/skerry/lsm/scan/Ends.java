package io.skerry.lsm.scan;

import static io.skerry.lsm.scan.ReplicaChoice.FAR;
import static io.skerry.lsm.scan.ReplicaChoice.firstFrom;
import static io.skerry.lsm.scan.ReplicaChoice.interval;
import static io.skerry.lsm.scan.ReplicaChoice.isWithinReach;

import io.skerry.series.Points;
import io.skerry.series.Selection;
import java.util.List;

/**
 * Which of a replica's stale markers end a pair's series: those after which no other goes on.
 *
 * <p>Another replica that has sent nothing since may be dead, or its next sample may be on its way.
 * So for a reader of instants the marker takes effect only when that sample is overdue.
 */
final class Ends {
  private Ends() {}

  /** The markers of one of the copies. */
  @SuppressWarnings("ReferenceEquality")
  static Points of(Points copy, Points unmarked, List<Points> copies, Selection.Use use) {
    List<Points> others = copies.stream().filter(other -> other != copy).toList();
    Points ends = new Points();
    for (int at = 0; at < copy.size(); at++) {
      if (!copy.isStaleMarker(at)) {
        continue;
      }
      long nanos = copy.timestamps()[at];
      long ownInterval = interval(copy, at, nanos);
      // An import of an export has the samples that the other replica went on with.
      if (goesOn(unmarked, nanos, ownInterval)
          || others.stream().anyMatch(other -> goesOn(other, nanos, ownInterval))) {
        continue;
      }
      long endNanos = nanos;
      if (use == Selection.Use.INSTANTS) {
        for (Points other : others) {
          endNanos = Math.max(endNanos, overdue(other, nanos, ownInterval));
        }
      }
      if (at + 1 == copy.size() || endNanos < copy.timestamps()[at + 1]) {
        ends.addFrom(copy, at);
        ends.timestamps()[ends.size() - 1] = endNanos;
      }
    }
    return ends;
  }

  /** Whether a copy has a sample within an interval and a half from a time on. */
  private static boolean goesOn(Points copy, long nanos, long likelyInterval) {
    int next = firstFrom(copy, nanos);
    return isSample(copy, next, nanos)
        && 2 * (copy.timestamps()[next] - nanos)
            <= 3 * intervalOr(likelyInterval, copy, next, nanos);
  }

  /**
   * An interval and a half after the sample with which a copy stops before a time, or that time.
   */
  private static long overdue(Points copy, long nanos, long likelyInterval) {
    int last = firstFrom(copy, nanos) - 1;
    long interval = intervalOr(likelyInterval, copy, last, nanos);
    return isSample(copy, last, nanos) && !isWithinReach(copy, last + 1, nanos) && interval != FAR
        ? ReplicaChoice.after(copy.timestamps()[last], 3 * interval / 2)
        : nanos;
  }

  private static boolean isSample(Points copy, int at, long nanos) {
    return isWithinReach(copy, at, nanos) && !copy.isStaleMarker(at);
  }

  private static long intervalOr(long likelyInterval, Points copy, int at, long nanos) {
    long interval = interval(copy, at, nanos);
    return interval == FAR ? likelyInterval : interval;
  }
}
