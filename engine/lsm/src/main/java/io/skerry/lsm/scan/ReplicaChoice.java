package io.skerry.lsm.scan;

import io.skerry.series.Points;
import io.skerry.series.Selection;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Makes one series of an HA pair's copies. The first copy is shown whole, and each later one only
 * in the gaps that those before it leave. A point is judged by its neighbours and by nothing else,
 * so reads of different ranges show the same points.
 */
final class ReplicaChoice {
  /** Over half an hour, so that a sample of an hourly poll always has its twin within reach. */
  static final long REACH_NANOS = Duration.ofMinutes(32).toNanos();

  /** The reach for a sample with nothing within the other: a daily poll and a half. */
  static final long SLOW_REACH_NANOS = Duration.ofHours(38).toNanos();

  /** The reach for one whose own replica has nothing within that: a yearly poll and a half. */
  static final long RARE_REACH_NANOS = Duration.ofDays(550).toNanos();

  /** The distance to a point that is missing or out of reach. */
  static final long FAR = 8 * RARE_REACH_NANOS;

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

  /** One replica's points: those that were stored with {@link Claims}, and those with its mark. */
  record Replica(Points claimed, Points marked) {
    /** A time that was written in both forms has a void in the earlier. */
    private Points all() {
      return claimed.size() == 0
          ? marked
          : union(only(claimed, at -> !isVoid(claimed, at)), union(marked, claimed));
    }
  }

  /**
   * Chooses among replicas, which come in the order of preference.
   *
   * @param unclaimed what was written with no replica, all of which is shown
   */
  static Points of(Points unclaimed, List<Replica> replicas, Selection.Use use) {
    List<Points> copies = replicas.stream().map(Replica::all).toList();
    Points unmarked = corrected(unclaimed, copies);
    List<Points> sent = copies.stream().map(copy -> corrected(copy, List.of(unmarked))).toList();
    Points shown = samplesOf(unmarked);
    Points strays = strays(shown, sent);
    Points ends = new Points();
    for (int index = 0; index < sent.size(); index++) {
      Points copy = sent.get(index);
      Points rivals = withoutCorrections(shown, unmarked, copy);
      Points claimed = replicas.get(index).claimed;
      shown = union(shown, filling(samplesOf(copy), claimed, rivals, strays, use));
      ends = union(ends, Ends.of(copy, unmarked, sent, use));
    }
    return union(unmarked, union(shown, ends));
  }

  /** The unmarked samples that correct none of a replica's. */
  private static Points strays(Points unmarked, List<Points> copies) {
    return only(
        unmarked,
        at -> copies.stream().allMatch(copy -> find(copy, unmarked.timestamps()[at]) < 0));
  }

  /**
   * What shows of a copy. Beside its claimed samples, strays may be its own other scrapes, through
   * an old gateway. Nothing stored says whose they are, so they hide none of those.
   */
  private static Points filling(
      Points copy, Points claimed, Points shown, Points strays, Selection.Use use) {
    Points filling = inGaps(copy, shown, use);
    if (claimed.size() == 0 || strays.size() == 0) {
      return filling;
    }
    Points lenient = inGaps(copy, only(shown, at -> find(strays, shown.timestamps()[at]) < 0), use);
    return only(
        copy,
        at -> {
          long nanos = copy.timestamps()[at];
          return find(find(claimed, nanos) < 0 ? filling : lenient, nanos) >= 0;
        });
  }

  /** A copy with, in place of each void, the point by which it was {@link Overwritten}, if any. */
  private static Points corrected(Points copy, List<Points> rivals) {
    Points corrected = new Points();
    for (int at = 0; at < copy.size(); at++) {
      if (!isVoid(copy, at)) {
        corrected.addFrom(copy, at);
        continue;
      }
      for (Points rival : rivals) {
        int found = find(rival, copy.timestamps()[at]);
        if (found >= 0 && !isVoid(rival, found)) {
          corrected.addFrom(rival, found);
          break;
        }
      }
    }
    return corrected;
  }

  /** An unmarked point at one of a copy's times is that copy's own, and hides none of the rest. */
  private static Points withoutCorrections(Points shown, Points unmarked, Points copy) {
    return unmarked.size() == 0
        ? shown
        : only(
            shown,
            at -> {
              long nanos = shown.timestamps()[at];
              return find(unmarked, nanos) < 0 || find(copy, nanos) < 0;
            });
  }

  private static int find(Points points, long nanos) {
    return Arrays.binarySearch(points.timestamps(), 0, points.size(), nanos);
  }

  static Points samplesOf(Points copy) {
    return only(copy, at -> isSample(copy, at));
  }

  static boolean isSample(Points copy, int at) {
    return !copy.isStaleMarker(at) && !isVoid(copy, at);
  }

  static boolean isVoid(Points copy, int at) {
    return copy.kinds()[at] == Points.FLOAT && copy.values()[at] == Twins.VOID_BITS;
  }

  private static Points only(Points points, IntPredicate keeps) {
    Points kept = new Points();
    for (int at = 0; at < points.size(); at++) {
      if (keeps.test(at)) {
        kept.addFrom(points, at);
      }
    }
    return kept;
  }

  private static Points inGaps(Points copy, Points shown, Selection.Use use) {
    if (shown.size() == 0) {
      return copy;
    }
    Points filling = new Points();
    for (int at = 0, next = 0; at < copy.size(); at++) {
      while (next < shown.size() && shown.timestamps()[next] < copy.timestamps()[at]) {
        next++;
      }
      if (fillsGap(copy, at, shown, next)
          && !(use == Selection.Use.COUNTERS && Skew.fakesReset(copy, at, shown, next))) {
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
      return !isSlowTwin(copy, at, shown, next);
    }
    long interval = interval(copy, at, nanos);
    if (interval == FAR) {
      interval = interval(shown, before < after ? next - 1 : next, nanos);
    }
    return !isSameScrape(before, after, interval)
        && !(before <= NEIGHBOURS * interval && runsBackwards(copy, at, shown, next - 1, 1))
        && !(after <= NEIGHBOURS * interval && runsBackwards(copy, at, shown, next, -1));
  }

  /** Whether it is within half an interval of a shown point, or those two leave no gap. */
  private static boolean isSameScrape(long before, long after, long interval) {
    return 2 * before < interval || 2 * after <= interval || 2 * (before + after) <= 3 * interval;
  }

  /** Judges a point with no shown one within reach. Both replicas must be seen to poll slowly. */
  private static boolean isSlowTwin(Points copy, int at, Points shown, int next) {
    long nanos = copy.timestamps()[at];
    if (nearest(shown, next, nanos, SLOW_REACH_NANOS) == FAR) {
      return false;
    }
    long reach =
        shortestStep(copy, at, nanos, SLOW_REACH_NANOS) == FAR
            ? RARE_REACH_NANOS
            : SLOW_REACH_NANOS;
    long before = distance(shown, next - 1, nanos, reach);
    long after = distance(shown, next, nanos, reach);
    long own = shortestStep(copy, at, nanos, reach);
    long others = shortestStep(shown, before < after ? next - 1 : next, nanos, reach);
    return own > REACH_NANOS
        && Math.max(own, others) != FAR
        && isSameScrape(before, after, Math.min(own, others));
  }

  /** From a time to the points {@code next - 1} and {@code next}, whichever is nearer. */
  private static long nearest(Points points, int next, long nanos, long reachNanos) {
    return Math.min(
        distance(points, next - 1, nanos, reachNanos), distance(points, next, nanos, reachNanos));
  }

  /** From a point to either neighbour, among those within a reach of a time. */
  private static long shortestStep(Points points, int at, long nanos, long reachNanos) {
    long step = FAR;
    for (int each = at - 1; each <= at; each++) {
      if (distance(points, each, nanos, reachNanos) != FAR
          && distance(points, each + 1, nanos, reachNanos) != FAR) {
        step = Math.min(step, points.timestamps()[each + 1] - points.timestamps()[each]);
      }
    }
    return step;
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

  /** The place of the first point that is not before a time. */
  static int firstFrom(Points points, long nanos) {
    int found = find(points, nanos);
    return found >= 0 ? found : -found - 1;
  }

  /** The median step around a point, among those within reach of a time, or else {@link #FAR}. */
  static long interval(Points points, int at, long nanos) {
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

  static boolean isWithinReach(Points points, int at, long nanos) {
    return distance(points, at, nanos) != FAR;
  }

  private static long distance(Points points, int at, long nanos) {
    return distance(points, at, nanos, REACH_NANOS);
  }

  private static long distance(Points points, int at, long nanos, long reachNanos) {
    if (at < 0 || at >= points.size()) {
      return FAR;
    }
    long other = points.timestamps()[at];
    long distance = Math.max(other, nanos) - Math.min(other, nanos);
    return distance >= 0 && distance <= reachNanos ? distance : FAR;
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

  /** The earliest time within reach of another. */
  static long before(long nanos, long reachNanos) {
    return Math.max(nanos, Long.MIN_VALUE + reachNanos) - reachNanos;
  }

  /** The latest time within reach of another. */
  static long after(long nanos, long reachNanos) {
    return Math.min(nanos, Long.MAX_VALUE - reachNanos) + reachNanos;
  }
}
