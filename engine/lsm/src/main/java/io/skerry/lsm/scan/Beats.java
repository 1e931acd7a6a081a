package io.skerry.lsm.scan;

import static io.skerry.lsm.scan.ReplicaChoice.NEIGHBOURS;
import static io.skerry.lsm.scan.ReplicaChoice.firstFrom;
import static io.skerry.lsm.scan.ReplicaChoice.isWithinReach;

import io.skerry.series.Points;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Tells two senders' scrapes from one sender's that were dealt out between two lists. Two senders
 * keep the same interval, with a shift. One sender's lists are a whole interval apart, or half of
 * one if its scrapes go to each in turn. Uneven times tell nothing.
 */
final class Beats {
  /** A time may be off by an interval divided by this. */
  private static final int SLACK = 20;

  private Beats() {}

  /** Whether one of a copy's samples and the others beside it are plainly of two senders. */
  static boolean areOfTwoSenders(Points copy, int at, Points others) {
    long nanos = copy.timestamps()[at];
    int next = firstFrom(others, nanos);
    long[] own = times(copy, at - NEIGHBOURS, at + NEIGHBOURS, nanos);
    long[] theirs = times(others, next - NEIGHBOURS - 1, next + NEIGHBOURS, nanos);
    if (own.length <= NEIGHBOURS || theirs.length <= NEIGHBOURS) {
      return false;
    }
    long interval = steps(own).min().orElseThrow();
    long slack = interval / SLACK;
    long distance = Arrays.stream(theirs).map(other -> Math.abs(other - nanos)).min().orElseThrow();
    long shift = offBeat(distance, interval);
    return Math.abs(steps(theirs).min().orElseThrow() - interval) <= slack
        && LongStream.concat(steps(own), steps(theirs))
            .allMatch(step -> offBeat(step, interval) <= slack)
        && shift < interval / 2 - slack
        && (shift == distance || shift > slack);
  }

  /** The times from one place through another that are within reach of a time. */
  private static long[] times(Points points, int first, int last, long nanos) {
    return IntStream.rangeClosed(first, last)
        .filter(at -> isWithinReach(points, at, nanos))
        .mapToLong(at -> points.timestamps()[at])
        .toArray();
  }

  private static LongStream steps(long[] times) {
    return IntStream.range(1, times.length).mapToLong(at -> times[at] - times[at - 1]);
  }

  /** How far a span is from a whole number of intervals. */
  private static long offBeat(long span, long interval) {
    return Math.min(span % interval, interval - span % interval);
  }
}
