package io.skerry.promql.model;

import java.util.List;
import java.util.stream.IntStream;

/** Evenly spaced times, in milliseconds. The step is zero when they are all the same moment. */
public record Grid(long startMillis, long stepMillis, int count) {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** Nanosecond timestamps reach this far from 1970, which is 1678 to 2262. */
  public static final long STORABLE_MILLIS_MAX = Long.MAX_VALUE / NANOS_PER_MILLI - 1;

  public static Grid instant(long millis) {
    return new Grid(millis, 0, 1);
  }

  public long at(int index) {
    return startMillis + index * stepMillis;
  }

  public long endMillis() {
    return at(count - 1);
  }

  /** The same times, in runs of at most so many. */
  public List<Grid> slices(int countMax) {
    return IntStream.iterate(0, first -> first < count, first -> first + countMax)
        .mapToObj(first -> new Grid(at(first), stepMillis, Math.min(countMax, count - first)))
        .toList();
  }

  /** The last nanosecond of a millisecond. PromQL counts a point in the millisecond it falls in. */
  public static long lastNano(long millis) {
    if (Math.abs(millis) > STORABLE_MILLIS_MAX) {
      return millis > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
    return (millis + 1) * NANOS_PER_MILLI - 1;
  }

  public static long firstNano(long millis) {
    long before = lastNano(millis - 1);
    return before == Long.MAX_VALUE || before == Long.MIN_VALUE ? before : before + 1;
  }

  public static long toMillis(long nanos) {
    return Math.floorDiv(nanos, NANOS_PER_MILLI);
  }

  /** The seconds from a time in milliseconds to one in nanoseconds, with no overflow. */
  public static double secondsBetween(long fromMillis, long toNanos) {
    return (toMillis(toNanos) - fromMillis) / 1e3 + Math.floorMod(toNanos, NANOS_PER_MILLI) / 1e9;
  }
}
