package io.skerry.series.retention;

import io.skerry.base.Invariant;
import java.util.Arrays;

/** Inclusive ranges of time, which neither overlap nor touch. Immutable. */
public final class TimeRanges {
  public static final TimeRanges NONE = new TimeRanges(new long[0]);

  /** The first and the last time of each, ascending. */
  private final long[] bounds;

  private TimeRanges(long[] bounds) {
    this.bounds = bounds;
  }

  /** Adds ranges, each given by its first and last time, in the order of their first times. */
  public TimeRanges with(long... more) {
    Invariant.check(more.length % 2 == 0, "a range has two bounds");
    long[] all = new long[bounds.length + more.length];
    int size = 0;
    for (int mine = 0, theirs = 0; mine + theirs < all.length; ) {
      boolean isMine =
          theirs == more.length || (mine < bounds.length && bounds[mine] < more[theirs]);
      long min = isMine ? bounds[mine++] : more[theirs++];
      long max = isMine ? bounds[mine++] : more[theirs++];
      if (size > 0 && (min <= all[size - 1] || min - 1 == all[size - 1])) {
        all[size - 1] = Math.max(all[size - 1], max);
      } else if (min <= max) {
        all[size++] = min;
        all[size++] = max;
      }
    }
    return new TimeRanges(size == all.length ? all : Arrays.copyOf(all, size));
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  public boolean contains(long nanos) {
    return covers(nanos, nanos);
  }

  /** Whether it holds every time of an inclusive range. */
  public boolean covers(long minNanos, long maxNanos) {
    return hasRange(minNanos, maxNanos);
  }

  /** Whether it holds any time of an inclusive range. */
  public boolean overlaps(long minNanos, long maxNanos) {
    return hasRange(maxNanos, minNanos);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TimeRanges ranges && Arrays.equals(bounds, ranges.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  private boolean hasRange(long beginsBy, long lastsUntil) {
    int found = Arrays.binarySearch(bounds, beginsBy);
    int bound = found >= 0 ? found : -found - 2;
    return bound >= 0 && bounds[bound | 1] >= lastsUntil;
  }
}
