package io.skerry.lsm.scan;

import io.skerry.series.Points;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Makes one series of an HA pair's copies. The first copy is shown whole, and each later one only
 * in the gaps that those before it leave. A point is judged by the points within {@link
 * #REACH_NANOS} of it and by nothing else, so reads of different ranges show the same points.
 */
final class ReplicaChoice {
  /** Over half an hour, so that a sample of an hourly poll always has its twin within reach. */
  static final long REACH_NANOS = Duration.ofMinutes(32).toNanos();

  /** The distance to a point that is missing or out of reach. */
  private static final long FAR = 8 * REACH_NANOS;

  /** How many of its neighbours on each side tell a point's interval and trend. */
  private static final int NEIGHBOURS = 2;

  /** Between two copies, no more of each one's samples on either side of a point bear on it. */
  static final int REACH_SAMPLES = NEIGHBOURS + 2;

  private enum Trend {
    LEVEL,
    RISING,
    OTHER
  }

  private ReplicaChoice() {}

  /**
   * Chooses among copies.
   *
   * @param unmarked what was written with no replica, all of which is shown
   * @param copies the replicas' points, in the order of preference
   */
  static Points of(Points unmarked, List<Points> copies) {
    Points shown = new Points();
    for (int at = 0; at < unmarked.size(); at++) {
      if (!unmarked.isStaleMarker(at)) {
        shown.addFrom(unmarked, at);
      }
    }
    Points ends = new Points();
    for (Points copy : copies) {
      Points samples = new Points();
      Points markers = new Points();
      for (int at = 0; at < copy.size(); at++) {
        if (!copy.isStaleMarker(at)) {
          samples.addFrom(copy, at);
        } else if (!anotherGoesOn(copies, copy, copy.timestamps()[at])) {
          markers.addFrom(copy, at);
        }
      }
      shown = union(shown, inGaps(samples, shown));
      ends = union(ends, markers);
    }
    return union(unmarked, union(shown, ends));
  }

  private static Points inGaps(Points copy, Points shown) {
    if (shown.size() == 0) {
      return copy;
    }
    Points filling = new Points();
    for (int at = 0, next = 0; at < copy.size(); at++) {
      while (next < shown.size() && shown.timestamps()[next] < copy.timestamps()[at]) {
        next++;
      }
      if (fillsGap(copy, at, shown, next)) {
        filling.addFrom(copy, at);
      }
    }
    return filling;
  }

  /** Judges a point that lies between the shown points {@code next - 1} and {@code next}. */
  private static boolean fillsGap(Points copy, int at, Points shown, int next) {
    long nanos = copy.timestamps()[at];
    long before = distance(shown, next - 1, nanos);
    long after = distance(shown, next, nanos);
    if (before == FAR && after == FAR) {
      return true;
    }
    long interval = interval(copy, at, nanos);
    if (interval == FAR) {
      interval = interval(shown, before < after ? next - 1 : next, nanos);
    }
    // Within half an interval of a shown point, it is the same scrape.
    if (2 * before < interval || 2 * after <= interval || 2 * (before + after) <= 3 * interval) {
      return false;
    } else if (after == FAR && distance(copy, at + 1, nanos) == FAR && before < interval) {
      // The shown replica's next scrape is not due yet.
      return false;
    }
    return !(before <= NEIGHBOURS * interval && runsBackwards(copy, at, shown, next - 1, 1))
        && !(after <= NEIGHBOURS * interval && runsBackwards(copy, at, shown, next, -1));
  }

  /**
   * Whether a point would make a counter fall that falls in neither replica, as when their clocks
   * differ. The direction leads from the shown point at the {@code edge} into the gap.
   */
  private static boolean runsBackwards(Points copy, int at, Points shown, int edge, int direction) {
    long nanos = copy.timestamps()[at];
    int further = at + NEIGHBOURS * direction;
    Trend trend = trend(copy, at, nanos);
    return (trend == Trend.RISING
            || (trend == Trend.LEVEL && trend(shown, edge, nanos) == Trend.RISING))
        && shown.kinds()[edge] != Points.STRING
        && direction * (shown.number(edge) - copy.number(at)) > 0
        && (distance(shown, edge - direction, nanos) == FAR
            || direction * (shown.number(edge) - shown.number(edge - direction)) >= 0)
        && (distance(copy, further, nanos) == FAR
            || direction * (copy.number(further) - shown.number(edge)) >= 0);
  }

  /** Of a point and its neighbours: {@code OTHER} if it has none, or they are text, or fall. */
  private static Trend trend(Points points, int at, long nanos) {
    Trend trend = Trend.OTHER;
    for (int each = at - NEIGHBOURS; each < at + NEIGHBOURS; each++) {
      if (distance(points, each, nanos) != FAR && distance(points, each + 1, nanos) != FAR) {
        double step = points.number(each + 1) - points.number(each);
        if (points.kinds()[each] == Points.STRING || step < 0) {
          return Trend.OTHER;
        } else if (step > 0) {
          trend = Trend.RISING;
        } else if (step == 0 && trend == Trend.OTHER) {
          trend = Trend.LEVEL;
        }
      }
    }
    return trend;
  }

  /** Whether a replica besides the one that wrote a stale marker was still sending then. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean anotherGoesOn(List<Points> copies, Points ended, long nanos) {
    return copies.stream().anyMatch(copy -> copy != ended && goesOn(copy, nanos));
  }

  private static boolean goesOn(Points copy, long nanos) {
    int found = Arrays.binarySearch(copy.timestamps(), 0, copy.size(), nanos);
    int next = found >= 0 ? found : -found - 1;
    int nearest = distance(copy, next, nanos) == FAR ? next - 1 : next;
    return isNearSample(copy, nearest, nanos);
  }

  private static boolean isNearSample(Points copy, int at, long nanos) {
    long distance = distance(copy, at, nanos);
    return distance != FAR
        && !copy.isStaleMarker(at)
        && 2 * distance <= 3 * interval(copy, at, nanos);
  }

  /** The median step around a point, among those within reach of a time, or else {@link #FAR}. */
  private static long interval(Points points, int at, long nanos) {
    long[] steps = new long[2 * NEIGHBOURS];
    int count = 0;
    for (int each = at - NEIGHBOURS; each < at + NEIGHBOURS; each++) {
      if (distance(points, each, nanos) != FAR && distance(points, each + 1, nanos) != FAR) {
        steps[count++] = points.timestamps()[each + 1] - points.timestamps()[each];
      }
    }
    Arrays.sort(steps, 0, count);
    return count == 0 ? FAR : steps[(count - 1) / 2];
  }

  private static long distance(Points points, int at, long nanos) {
    if (at < 0 || at >= points.size()) {
      return FAR;
    }
    long other = points.timestamps()[at];
    long distance = Math.max(other, nanos) - Math.min(other, nanos);
    return distance >= 0 && distance <= REACH_NANOS ? distance : FAR;
  }

  /** At a time that both have, the first one's point. */
  private static Points union(Points first, Points second) {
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

  /** The earliest time that bears on a point. */
  static long reachBefore(long nanos) {
    return Math.max(nanos, Long.MIN_VALUE + REACH_NANOS) - REACH_NANOS;
  }

  /** The latest time that bears on a point. */
  static long reachAfter(long nanos) {
    return Math.min(nanos, Long.MAX_VALUE - REACH_NANOS) + REACH_NANOS;
  }
}
