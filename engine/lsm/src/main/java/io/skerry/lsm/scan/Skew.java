package io.skerry.lsm.scan;

import io.skerry.lsm.coding.IntList;
import io.skerry.series.Points;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Tells a counter's reset from replicas' clocks that are many intervals apart. A gauge can look the
 * same, so this is only for a reader that asks for counters.
 */
final class Skew {
  /** The most that clocks are taken to differ by, so that a read of a fast series holds little. */
  static final int SAMPLES = 128;

  /** So many shown points on each side of one must agree with its place among the copy's. */
  private static final int WITNESSES = 24;

  /** So many that disagree are no sign of skew, since one replica alone may see a brief peak. */
  private static final int STRAYS = 2;

  /** A skew of up to so many samples may leave no more strays than that. */
  private static final int NEAR = 2 * STRAYS;

  private final ReplicaChoice choice;
  private final Points copy;
  private final Points shown;
  private final BitSet corrections;
  private final BitSet resets = new BitSet();

  /** Those of the latest gap, by whether their index is odd. All its points ask about them. */
  private final Edge[] edges = {new Edge(-2), new Edge(-1)};

  /** What is known of a shown point's place among the copy's. */
  private static final class Edge {
    final int index;
    final Map<Guess, List<Stray>> strays = new HashMap<>();
    int askedBy = -1;
    int place;

    Edge(int index) {
      this.index = index;
    }
  }

  /** The times by the copy's clock between which a shown point was taken, give or take steps. */
  private record Guess(long fromNanos, long toNanos, int slackSteps) {}

  /** A shown point whose value the copy does not pass in the steps where a guess expects it. */
  private record Stray(int index, int firstStep, int lastStep) {}

  /** The copy is {@link Corrected} too. */
  Skew(ReplicaChoice choice, Points copy, Corrected other) {
    this.choice = choice;
    this.copy = copy;
    shown = other.points();
    corrections = other.corrections();
    for (int at = 1; at < copy.size(); at++) {
      if (copy.kinds()[at] != Points.STRING
          && copy.kinds()[at - 1] != Points.STRING
          && copy.number(at) < copy.number(at - 1)) {
        resets.set(at);
      }
    }
  }

  /** The first shown point after one of the copy's. */
  private int nextOf(int at) {
    return Timelines.firstFrom(shown, copy.timestamps()[at]);
  }

  /**
   * Judges a point of the copy that lies in a gap of the shown ones.
   *
   * @param adjoins whether no third sender's sample shows between it and a time
   */
  boolean fakesReset(int at, LongPredicate adjoins) {
    int next = nextOf(at);
    return (isOutOfOrder(at, next - 1, 1) && adjoins.test(shown.timestamps()[next - 1]))
        || (isOutOfOrder(at, next, -1)
            && adjoins.test(shown.timestamps()[next])
            && !precedesUnseenReset(at, next));
  }

  /** Whether the shown points fall across the gap, and but for that fit the copy with no skew. */
  private boolean precedesUnseenReset(int at, int next) {
    long nanos = copy.timestamps()[at];
    return isNumberInReach(shown, next - 1, nanos)
        && isNumberInReach(shown, next, nanos)
        && shown.number(next) < shown.number(next - 1)
        && placeOf(next, at) < 0
        && agreeWithoutSkew(next, at);
  }

  /**
   * The place of a value for a gap's point to show in place of its own, or -1. The copy may have
   * stamped resets that happened in this gap beyond it. The gap's outermost points then take the
   * values around them, without which an increase would lack what the counter gained in the gap.
   *
   * @param direction leads from the point out of the gap
   * @param further how many of the gap's points lie that way
   */
  int turnBeyond(int at, int direction, int further) {
    int next = nextOf(at);
    int near = further > SAMPLES ? -1 : placeOf(direction > 0 ? next : next - 1, at);
    if (near < 0) {
      return -1;
    }
    int far = placeOf(direction > 0 ? next - 1 : next, at);
    int first = direction > 0 ? Math.max(at, far + 1) : near + 1;
    int last = direction > 0 ? near : far < 0 ? at : Math.min(at, far);
    int end = isStepInReach(last, at) ? last + 1 : last;
    IntList turns = new IntList();
    for (int reset = resets.nextSetBit(first); reset >= 0 && reset <= end; ) {
      int following = resets.nextSetBit(reset + 1);
      int top = following < 0 || following > end ? end : following - 1;
      if (reset > first) {
        turns.add(reset - 1);
      }
      if (reset <= last && copy.number(top) >= copy.number(reset - 1)) {
        turns.add(reset);
      }
      reset = following;
    }
    // A point must follow those that give up their values, or what they gained is lost.
    int keeper = at + direction * (further - Math.max(2, turns.size()));
    long nanos = copy.timestamps()[at];
    if (further >= turns.size()
        || !(isNumberInReach(copy, keeper, nanos)
            || isNumberInReach(shown, direction > 0 ? next - 1 : next, nanos))) {
      return -1;
    }
    int turn = turns.get(direction > 0 ? turns.size() - 1 - further : further);
    return direction * (turn - at) > 0 ? turn : -1;
  }

  /** A peak that the next shown point is not below would hide its reset, so the reset shows. */
  int asLastOfGap(int turn, int at) {
    int next = nextOf(at);
    return resets.get(turn + 1)
            && placeOf(next, at) > turn
            && shown.number(next) >= copy.number(turn)
        ? turn + 1
        : turn;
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

  private boolean isOutOfOrder(int at, int edge, int direction) {
    int place = placeOf(edge, at);
    return (place < 0 ? fallsAcross(at, edge, direction) : (at <= place) == (direction > 0))
        && !isCorrectionsFall(at, edge, direction);
  }

  /**
   * The copy's last point that was taken before a shown one, or -1. It is the nearest in time at
   * which both replicas' values are those of one counter. It is sought only beside a reset.
   */
  private int placeOf(int edge, int at) {
    Edge known = edgeAt(edge);
    if (known.askedBy != at) {
      known.askedBy = at;
      known.place = seekPlace(edge, at);
    }
    return known.place;
  }

  private Edge edgeAt(int index) {
    if (edges[index & 1].index != index) {
      edges[index & 1] = new Edge(index);
    }
    return edges[index & 1];
  }

  private int seekPlace(int edge, int at) {
    long nanos = copy.timestamps()[at];
    int reset = resets.nextSetBit(Math.max(0, at - SAMPLES));
    while (reset >= 0 && reset <= at + SAMPLES && !isStepInReach(reset - 1, at)) {
      reset = resets.nextSetBit(reset + 1);
    }
    if (!isStepInReach(reset - 1, at) || !isNumberInReach(shown, edge, nanos)) {
      return -1;
    }
    int byTime = Timelines.firstFrom(copy, shown.timestamps()[edge]) - 1;
    if (Math.abs(byTime - at) > SAMPLES) {
      return -1;
    }
    // In a gap of the copy's own, the counter may have had any value.
    if (isStepInReach(byTime, at)
        && !(isWatched(byTime) && isStepInReach(byTime - 1, at) && isStepInReach(byTime + 1, at))
        && IntStream.of(byTime - 1, byTime + 1)
            .noneMatch(
                step ->
                    isStepInReach(step, at)
                        && !resets.get(step + 1)
                        && passes(step, shown.number(edge)))
        && agreeWithoutSkew(edge, at)) {
      return byTime;
    }
    for (int tried = 0; tried <= 2 * SAMPLES; tried++) {
      // A restart within one step leaves no fall in the copy if the counter climbs back in time.
      if (tried == 2 * NEAR + 1
          && isStepInReach(byTime, at)
          && shown.number(edge) < copy.number(byTime)
          && agreeWithoutSkew(edge, at)) {
        return byTime;
      }
      int place = outwards(byTime, tried);
      if (isStepInReach(place, at) && passes(place, shown.number(edge))) {
        int strays = Math.abs(place - byTime) <= 1 ? STRAYS : 0;
        if (agree(
            edge,
            new Guess(copy.timestamps()[place], copy.timestamps()[place + 1], 1),
            strays,
            at)) {
          return place;
        }
      }
    }
    return agreeWithoutSkew(edge, at) ? -1 : seekGap(edge, byTime, at);
  }

  /** The place of a value that the copy never passes, as in a short life: a gap of its own. */
  private int seekGap(int edge, int byTime, int at) {
    long[] times = copy.timestamps();
    for (int tried = 0; tried <= 2 * SAMPLES; tried++) {
      int place = outwards(byTime, tried);
      if (isStepInReach(place - 1, at)
          && isStepInReach(place + 1, at)
          && !isWatched(place)
          && agree(edge, new Guess(times[place], times[place + 1], 1), 0, at)) {
        return place;
      }
    }
    return -1;
  }

  private static int outwards(int from, int tried) {
    return from + (tried % 2 == 0 ? -tried / 2 : (tried + 1) / 2);
  }

  /** Whether an edge is a correction, and all around it fit the copy with no skew. */
  private boolean isCorrectionsFall(int at, int edge, int direction) {
    long nanos = shown.timestamps()[edge];
    return corrections.get(edge)
        && isNumberInReach(shown, edge - direction, copy.timestamps()[at])
        && agree(edge, new Guess(nanos, nanos, 0), 0, at);
  }

  private boolean agreeWithoutSkew(int edge, int at) {
    long edgeNanos = shown.timestamps()[edge];
    return agree(edge, new Guess(edgeNanos, edgeNanos, 0), STRAYS, at);
  }

  /** Whether the copy passes the values around a shown point when a guess says that it should. */
  private boolean agree(int edge, Guess guess, int straysMax, int at) {
    int strays = 0;
    for (Stray stray : edgeAt(edge).strays.computeIfAbsent(guess, _ -> straysOf(edge, guess))) {
      if (isNumberInReach(shown, stray.index, copy.timestamps()[at])
          && isStepInReach(stray.firstStep - 1, at)
          && isStepInReach(stray.lastStep + 1, at)
          && ++strays > straysMax) {
        return false;
      }
    }
    return true;
  }

  /** At any distance, since each of a gap's points has another reach. */
  private List<Stray> straysOf(int edge, Guess guess) {
    List<Stray> strays = new ArrayList<>();
    int from = 0;
    int to = 0;
    int end = Math.min(shown.size(), edge + WITNESSES + 1);
    for (int each = Math.max(0, edge - WITNESSES); each < end; each++) {
      long later = shown.timestamps()[each] - shown.timestamps()[edge];
      from = firstFrom(guess.fromNanos + later, from);
      to = firstFrom(guess.toNanos + later, to);
      int first = from - 1 - guess.slackSteps;
      int last = to - 1 + guess.slackSteps;
      int step = first;
      while (step <= last
          && isNumber(shown, each)
          && !corrections.get(each)
          && isWatched(step)
          && !Double.isNaN(shown.number(each) + copy.number(step) + copy.number(step + 1))
          && !passes(step, shown.number(each))) {
        step++;
      }
      if (step > last) {
        strays.add(new Stray(each, first, last));
      }
    }
    return strays;
  }

  /** The copy's first point that is not before a time, which is mostly just after a known one. */
  private int firstFrom(long nanos, int known) {
    long[] times = copy.timestamps();
    for (int at = Math.max(1, known); at < Math.min(copy.size(), known + 4); at++) {
      if (times[at - 1] < nanos && nanos <= times[at]) {
        return at;
      }
    }
    return Timelines.firstFrom(copy, nanos);
  }

  /** In a longer step than those beside it, the copy may have missed any number of resets. */
  private boolean isWatched(int step) {
    long[] times = copy.timestamps();
    return isNumber(copy, step - 1)
        && isNumber(copy, step)
        && isNumber(copy, step + 1)
        && isNumber(copy, step + 2)
        && times[step + 1] - times[step]
            < 2 * Math.min(times[step] - times[step - 1], times[step + 2] - times[step + 1]);
  }

  /** Whether the counter can have had a value between a point of the copy and its next. */
  private boolean passes(int step, double value) {
    boolean above = copy.number(step) <= value;
    boolean below = value <= copy.number(step + 1);
    return resets.get(step + 1) ? above || below : above && below;
  }

  private boolean isStepInReach(int step, int at) {
    long nanos = copy.timestamps()[at];
    return Math.abs(step - at) <= SAMPLES
        && isNumberInReach(copy, step, nanos)
        && isNumberInReach(copy, step + 1, nanos);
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
    return choice.isInReach(points, at, nanos) && isNumber(points, at);
  }

  private static boolean isNumber(Points points, int at) {
    return at >= 0 && at < points.size() && points.kinds()[at] != Points.STRING;
  }
}
