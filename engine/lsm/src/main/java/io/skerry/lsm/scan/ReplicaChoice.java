package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.migration.OldReplicaTags;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes one series of an HA pair's copies, by their timestamps.
 *
 * <p>The first copy shows whole. A later copy's sample shows if each copy before it has a gap there
 * of over one and a half intervals, and no sample within half an interval. A gap that the next step
 * makes up for is only a late scrape. The interval is the median step around that time in whichever
 * of the two copies is quicker, and at most the reach.
 *
 * <p>Nothing beyond the reach bears on a point, so reads of different ranges show the same points.
 *
 * @param onlyUnmarked whether it gives only what shows at the times of points with no mark
 */
record ReplicaChoice(long reachNanos, Selection.Use use, boolean onlyUnmarked) {
  /** How many steps on each side of a time tell the interval there. */
  private static final int STEPS = 2;

  /** Each copy's samples by rank. Every later copy may ask for one's {@link Corrected} form. */
  private static final class Senders {
    final List<Points> all;
    private final @Nullable Corrected[] corrected;

    Senders(List<Points> samples, Points unmarked) {
      all = new ArrayList<>(samples);
      all.set(0, unmarked);
      corrected = new Corrected[all.size()];
    }

    Corrected corrected(int rank) {
      Corrected known = corrected[rank];
      if (known == null) {
        known = Corrected.of(all, rank);
        corrected[rank] = known;
      }
      return known;
    }
  }

  /** An earlier copy that a later one's samples are held against, in rising order. */
  private static final class Rival {
    final Points samples;
    final @Nullable Skew skew;
    int next;

    Rival(Points samples, @Nullable Skew skew) {
      this.samples = samples;
      this.skew = skew;
    }
  }

  ReplicaChoice(long reachNanos, Selection.Use use) {
    this(reachNanos, use, false);
  }

  /** No more of a copy's samples on either side of a time bear on what shows there. */
  int neighbours() {
    return STEPS + 2 + (use.isOfCounters() ? Skew.SAMPLES : 0);
  }

  /**
   * What shows in an inclusive range, of copies that have their {@link #neighbours} around it. The
   * unmarked copy is the first, and is there even if it is empty.
   *
   * @param held a copy for each mark, and then the {@link OldReplicaTags#corrections} if any is a
   *     claim
   */
  Points join(List<Slice> marks, List<Points> held, long fromNanos, long toNanos, ScanGuard guard) {
    List<Points> copies = held.subList(0, marks.size());
    List<Points> samples = copies.stream().map(ReplicaChoice::samplesOf).toList();
    Points shown = unmarked(copies, fromNanos, toNanos);
    var senders = new Senders(samples, samples.getFirst());
    var forClaims =
        held.size() > copies.size() ? new Senders(samples, samplesOf(held.getLast())) : senders;
    for (int rank = 1; rank < copies.size(); rank++) {
      guard.check();
      boolean isClaim = ReplicaMarks.isClaim(marks.get(rank));
      if (isClaim || !onlyUnmarked) {
        shown = withFills(shown, isClaim ? forClaims : senders, rank, fromNanos, toNanos);
      }
    }
    for (int rank = 1; rank < copies.size(); rank++) {
      if (samples.get(rank).size() < copies.get(rank).size()
          && (!onlyUnmarked || ReplicaMarks.isClaim(marks.get(rank)))) {
        guard.check();
        shown = Timelines.union(shown, Ends.of(copies, rank, this, fromNanos, toNanos));
      }
    }
    return shown;
  }

  /** Voids stay, since each stands for a scrape that its replica took. */
  private static Points samplesOf(Points copy) {
    return Timelines.only(copy, at -> !copy.isStaleMarker(at));
  }

  /** In place of each void is the replica's point that has replaced the unmarked one. */
  private static Points unmarked(List<Points> copies, long fromNanos, long toNanos) {
    Points unmarked = copies.getFirst();
    Points shown = new Points();
    for (int at = Timelines.firstFrom(unmarked, fromNanos); isUpTo(unmarked, at, toNanos); at++) {
      Corrected.addShown(copies, unmarked.timestamps()[at], shown);
    }
    return shown;
  }

  /**
   * Adds the samples of one copy that lie in the gaps of the earlier ones. A reader of counters
   * gets a correction of one only as it would get that sample.
   */
  private Points withFills(
      Points shown, Senders senders, int ownRank, long fromNanos, long toNanos) {
    List<Points> all = senders.all;
    Points copy = all.get(ownRank);
    var judged =
        use.isOfCounters() ? senders.corrected(ownRank) : new Corrected(copy, new BitSet());
    Points values = judged.points();
    Points fills = new Points();
    Points corrections = new Points();
    // Made as they are needed, since the first few hide most samples.
    List<Rival> rivals = new ArrayList<>();
    int own = Timelines.firstFrom(values, fromNanos);
    for (int at = Timelines.firstFrom(copy, fromNanos); isUpTo(copy, at, toNanos); at++) {
      long nanos = copy.timestamps()[at];
      boolean hasValue = isUpTo(values, own, nanos);
      boolean isCorrected = hasValue && judged.corrections().get(own);
      boolean shows = isCorrected || !Voids.isAt(copy, at);
      int value = own;
      for (int rank = 0; shows && rank < ownRank; rank++) {
        if (rank == rivals.size()) {
          Skew skew = use.isOfCounters() ? new Skew(this, values, senders.corrected(rank)) : null;
          rivals.add(new Rival(all.get(rank), skew));
        }
        Rival rival = rivals.get(rank);
        Points other = rival.samples;
        if (other.size() == 0) {
          continue;
        }
        while (rival.next < other.size() && other.timestamps()[rival.next] < nanos) {
          rival.next++;
        }
        long interval = interval(copy, at, other, rival.next);
        if (rank == 0) {
          // A correction may be of a third copy's sample, which then tells the interval.
          interval = Math.min(interval, quickest(all.subList(1, all.size()), nanos));
        }
        boolean isInGap = fillsGap(copy, at, other, rival.next, interval, rank == 0);
        shows = isInGap || isCorrected;
        Skew skew = rival.skew;
        if (shows && skew != null) {
          int peak =
              rank > 0 && isInGap ? peakFor(skew, values, own, other, rival.next, interval) : -1;
          value = peak < 0 ? value : peak;
          List<Points> between = all.subList(1, rank == 0 ? ownRank : 1);
          shows = peak >= 0 || !skew.fakesReset(own, edge -> !isAnyBetween(between, edge, nanos));
        }
      }
      if (isCorrected && !shows) {
        corrections.add(nanos, Points.FLOAT, ReplicaMarks.VOID_BITS);
      } else if (shows && (!isCorrected || value != own)) {
        Points into = isCorrected ? corrections : fills;
        into.addFrom(values, value);
        into.timestamps()[into.size() - 1] = nanos;
      }
      own += hasValue ? 1 : 0;
    }
    Points filled = Timelines.union(shown, fills);
    if (corrections.size() == 0) {
      return filled;
    }
    Points both = Timelines.union(corrections, filled);
    return Timelines.only(both, at -> !Voids.isAt(both, at));
  }

  private static boolean isAnyBetween(List<Points> copies, long oneNanos, long otherNanos) {
    return copies.stream()
        .anyMatch(
            copy ->
                Timelines.firstFrom(copy, Math.min(oneNanos, otherNanos) + 1)
                    < Timelines.firstFrom(copy, Math.max(oneNanos, otherNanos)));
  }

  /** Judges a sample that lies between the other copy's {@code next - 1} and {@code next}. */
  private boolean fillsGap(
      Points copy, int at, Points other, int next, long interval, boolean isUnmarked) {
    long nanos = copy.timestamps()[at];
    long before = distance(other, next - 1, nanos);
    long after = distance(other, next, nanos);
    if (after == 0) {
      return Voids.isAt(other, next);
    } else if (isUnmarked) {
      // The correction of one of a replica's samples hides none of the rest.
      before = before < distance(copy, at - 1, nanos) ? before : Timelines.FAR;
      after = after < distance(copy, at + 1, nanos) ? after : Timelines.FAR;
    }
    return 2 * before >= interval
        && 2 * after > interval
        && 2 * (before + after) > 3 * interval
        && (isUnmarked || !endsInLateScrape(copy, at, other, next, interval));
  }

  /** Whether the next step makes up for a gap, and the copy has no more samples in the two. */
  private boolean endsInLateScrape(Points copy, int at, Points other, int next, long interval) {
    long nanos = copy.timestamps()[at];
    long toEnd = distance(other, next + 1, nanos);
    return 2 * (distance(other, next - 1, nanos) + toEnd) <= 5 * interval
        && 2 * (distance(copy, at + 2, nanos) - toEnd) > interval;
  }

  /** The {@link Skew#turnBeyond} at either end of a sample's gap, or -1. */
  private int peakFor(Skew skew, Points copy, int at, Points other, int next, long interval) {
    long nanos = copy.timestamps()[at];
    int earlier = Integer.MAX_VALUE;
    int later = Integer.MAX_VALUE;
    if (isInReach(other, next - 1, nanos)) {
      earlier =
          at - Timelines.firstFrom(copy, other.timestamps()[next - 1] + Math.ceilDiv(interval, 2));
    }
    if (isInReach(other, next, nanos)) {
      if (other.timestamps()[next] == nanos) {
        // It shows in place of a void, and so lies in no gap.
        return -1;
      }
      later = Timelines.firstFrom(copy, other.timestamps()[next] - interval / 2) - 1 - at;
    }
    int turn = skew.turnBeyond(at, -1, earlier);
    if (turn >= 0 && later == 0) {
      return skew.asLastOfGap(turn, at);
    }
    return turn >= 0 ? turn : skew.turnBeyond(at, 1, later);
  }

  private long quickest(List<Points> copies, long nanos) {
    long interval = reachNanos;
    for (Points copy : copies) {
      int next = Timelines.firstFrom(copy, nanos);
      interval = Math.min(interval, medianStep(copy, next - 1 - STEPS, next + STEPS, nanos));
    }
    return interval;
  }

  /** That at a copy's point, which lies between the other's {@code next - 1} and {@code next}. */
  long interval(Points copy, int at, Points other, int next) {
    long nanos = copy.timestamps()[at];
    return Math.min(
        medianStep(copy, at - STEPS, at + STEPS, nanos),
        medianStep(other, next - 1 - STEPS, next + STEPS, nanos));
  }

  /** The lower median of up to five steps between points within reach of a time, or the reach. */
  private long medianStep(Points points, int first, int last, long nanos) {
    long shortest = reachNanos;
    long second = reachNanos;
    long third = reachNanos;
    int from = Math.max(first, 0);
    int to = Math.min(last, points.size() - 1);
    while (from < to && !isInReach(points, from, nanos)) {
      from++;
    }
    while (from < to && !isInReach(points, to, nanos)) {
      to--;
    }
    long[] times = points.timestamps();
    for (int at = from; at < to; at++) {
      long step = times[at + 1] - times[at];
      third = Math.min(third, Math.max(second, step));
      second = Math.min(second, Math.max(shortest, step));
      shortest = Math.min(shortest, step);
    }
    return to - from < 3 ? shortest : to - from < 5 ? second : third;
  }

  boolean isInReach(Points points, int at, long nanos) {
    return distance(points, at, nanos) != Timelines.FAR;
  }

  private long distance(Points points, int at, long nanos) {
    return Timelines.distance(points, at, nanos, reachNanos);
  }

  private static boolean isUpTo(Points points, int at, long nanos) {
    return at < points.size() && points.timestamps()[at] <= nanos;
  }
}
