package io.skerry.series.retention;

import java.util.ArrayList;
import java.util.List;

/** A few inclusive ranges of time, which neither overlap nor touch. Immutable. */
public final class TimeRanges {
  public static final TimeRanges NONE = new TimeRanges(List.of());

  private record Range(long min, long max) {
    /** Whether some time lies between this range and a later one. */
    boolean endsWellBefore(long nanos) {
      return max < nanos && max + 1 < nanos;
    }
  }

  private final List<Range> ranges;

  private TimeRanges(List<Range> ranges) {
    this.ranges = ranges;
  }

  public TimeRanges with(long minNanos, long maxNanos) {
    Range joined = new Range(minNanos, maxNanos);
    List<Range> all = new ArrayList<>(ranges.size() + 1);
    for (Range range : ranges) {
      if (range.endsWellBefore(minNanos)
          || new Range(minNanos, maxNanos).endsWellBefore(range.min)) {
        all.add(range);
      } else {
        joined = new Range(Math.min(joined.min, range.min), Math.max(joined.max, range.max));
      }
    }
    all.add(joined);
    return new TimeRanges(all);
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean contains(long nanos) {
    return covers(nanos, nanos);
  }

  /** Whether it holds every time of an inclusive range. */
  public boolean covers(long minNanos, long maxNanos) {
    for (int index = 0; index < ranges.size(); index++) {
      if (ranges.get(index).min <= minNanos && ranges.get(index).max >= maxNanos) {
        return true;
      }
    }
    return false;
  }

  /** Whether it holds any time of an inclusive range. */
  public boolean overlaps(long minNanos, long maxNanos) {
    for (int index = 0; index < ranges.size(); index++) {
      if (ranges.get(index).min <= maxNanos && ranges.get(index).max >= minNanos) {
        return true;
      }
    }
    return false;
  }
}
