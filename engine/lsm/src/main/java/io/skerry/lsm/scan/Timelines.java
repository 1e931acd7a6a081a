package io.skerry.lsm.scan;

import io.skerry.series.Points;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Searches and joins points by their times. A result may be one of the arguments. */
final class Timelines {
  /** The distance to a point that is missing or out of reach. A few of them add up safely. */
  static final long FAR = Long.MAX_VALUE / 8;

  private Timelines() {}

  /** The place of the point at a time, which is negative if there is none. */
  static int find(Points points, long nanos) {
    return Arrays.binarySearch(points.timestamps(), 0, points.size(), nanos);
  }

  /** The place of the first point that is not before a time. */
  static int firstFrom(Points points, long nanos) {
    int found = find(points, nanos);
    return found >= 0 ? found : ~found;
  }

  /** From a time to the point at a place, which need not exist. */
  static long distance(Points points, int at, long nanos, long reachNanos) {
    if (at < 0 || at >= points.size()) {
      return FAR;
    }
    long other = points.timestamps()[at];
    long distance = Math.max(other, nanos) - Math.min(other, nanos);
    return distance >= 0 && distance <= reachNanos ? distance : FAR;
  }

  static Points only(Points points, IntPredicate keeps) {
    int firstDropped = 0;
    while (firstDropped < points.size() && keeps.test(firstDropped)) {
      firstDropped++;
    }
    if (firstDropped == points.size()) {
      return points;
    }
    Points kept = new Points();
    for (int at = 0; at < points.size(); at++) {
      if (keeps.test(at)) {
        kept.addFrom(points, at);
      }
    }
    return kept;
  }

  /** At a time that both have, the first one's point. */
  static Points union(Points first, Points second) {
    if (first.size() == 0 || second.size() == 0) {
      return first.size() == 0 ? second : first;
    }
    Points both = new Points();
    both.reserve(first.size() + second.size());
    int other = 0;
    for (int at = 0; at < first.size(); at++) {
      long nanos = first.timestamps()[at];
      for (; other < second.size() && second.timestamps()[other] <= nanos; other++) {
        if (second.timestamps()[other] < nanos) {
          both.addFrom(second, other);
        }
      }
      both.addFrom(first, at);
    }
    for (; other < second.size(); other++) {
      both.addFrom(second, other);
    }
    return both;
  }

  /** The earliest time within reach of another. */
  static long before(long nanos, long reachNanos) {
    return Math.max(nanos, Long.MIN_VALUE + reachNanos) - reachNanos;
  }

  /** The latest time within reach of another. */
  static long after(long nanos, long reachNanos) {
    return Math.min(nanos, Long.MAX_VALUE - reachNanos) + reachNanos;
  }
}
