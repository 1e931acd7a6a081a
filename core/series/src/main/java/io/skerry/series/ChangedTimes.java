package io.skerry.series;

import java.util.Arrays;

/**
 * A bounded number of ascending, inclusive ranges that cover every time added. Once there are too
 * many, the closest are joined.
 */
public final class ChangedTimes {
  private static final int RANGES_MAX = 64;

  /** The most heap that one takes. */
  public static final int BYTES_MAX = 64 + 2 * Long.BYTES * RANGES_MAX;

  private long[] bounds = new long[2];
  private int size;

  /** Ranges are joined across a gap up to this wide, read as unsigned. */
  private long joinedGapNanos;

  public int size() {
    return size;
  }

  public long minNanos(int range) {
    return bounds[2 * range];
  }

  public long maxNanos(int range) {
    return bounds[2 * range + 1];
  }

  public void add(long minNanos, long maxNanos) {
    if (minNanos > maxNanos) {
      return;
    }
    int first = firstReaching(minNanos);
    int end = first;
    while (end < size && !areApart(maxNanos, minNanos(end))) {
      end++;
    }
    long min = first == end ? minNanos : Math.min(minNanos, minNanos(first));
    long max = first == end ? maxNanos : Math.max(maxNanos, maxNanos(end - 1));
    if (end != first + 1) {
      bounds = 2 * size < bounds.length ? bounds : Arrays.copyOf(bounds, 4 * size);
      System.arraycopy(bounds, 2 * end, bounds, 2 * first + 2, 2 * (size - end));
      size += first + 1 - end;
    }
    bounds[2 * first] = min;
    bounds[2 * first + 1] = max;
    if (size == RANGES_MAX) {
      joinCloserHalf();
    }
  }

  /** Adds a range with a margin on both sides. */
  public void add(long minNanos, long maxNanos, long marginNanos) {
    add(
        Math.max(minNanos, Long.MIN_VALUE + marginNanos) - marginNanos,
        Math.min(maxNanos, Long.MAX_VALUE - marginNanos) + marginNanos);
  }

  /** Adds another's ranges, each with a margin on both sides. */
  public void addAll(ChangedTimes others, long marginNanos) {
    for (int range = 0; range < others.size; range++) {
      add(others.minNanos(range), others.maxNanos(range), marginNanos);
    }
  }

  public ChangedTimes copy() {
    var copy = new ChangedTimes();
    copy.addAll(this, 0);
    return copy;
  }

  /** The first range that does not end well before a time. */
  private int firstReaching(long nanos) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (areApart(maxNanos(middle), nanos)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean areApart(long earlier, long later) {
    return earlier < later && Long.compareUnsigned(later - earlier, joinedGapNanos) > 0;
  }

  private void joinCloserHalf() {
    long[] gaps = new long[size - 1];
    // Only one gap can overflow, and it is not the median.
    Arrays.setAll(gaps, range -> minNanos(range + 1) - maxNanos(range));
    Arrays.sort(gaps);
    joinedGapNanos = gaps[gaps.length / 2];
    long[] all = bounds;
    bounds = new long[all.length];
    size = 0;
    for (int at = 0; at < 2 * RANGES_MAX; at += 2) {
      add(all[at], all[at + 1]);
    }
  }
}
