package io.skerry.lsm.file;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * A few ascending, inclusive (first, last) pairs of times that cover all of a file's points. One
 * pair would do, but then a single meter with a wrong clock would make every query read every file.
 */
final class TimeSpans {
  private static final int SPANS_MAX = 3;

  private TimeSpans() {}

  /**
   * Has each span begin with its bucket, since 0.7.0 finds a bucket's middle by nothing else. One
   * that begins in a bucket's last millisecond stays, since a window may begin there.
   *
   * @param resolutionMillis zero for a file with no rollups
   */
  static long[] fromBucketStarts(long[] spans, long resolutionMillis) {
    if (resolutionMillis == 0) {
      return spans;
    }
    long lengthNanos = TimeUnit.MILLISECONDS.toNanos(resolutionMillis);
    long[] starts = new long[spans.length / 2];
    long[] ends = new long[starts.length];
    for (int span = 0; span < starts.length; span++) {
      long into = Math.floorMod(spans[2 * span], lengthNanos);
      starts[span] = Math.max(spans[2 * span], Long.MIN_VALUE + into) - into;
      ends[span] = spans[2 * span + 1];
    }
    return cover(starts, ends);
  }

  private static boolean overlap(long[] spans, long minNanos, long maxNanos) {
    for (int index = 0; index < spans.length; index += 2) {
      if (spans[index] <= maxNanos && spans[index + 1] >= minNanos) {
        return true;
      }
    }
    return false;
  }

  /**
   * Covers intervals, given as their sorted starts and sorted ends, leaving the widest gaps out.
   */
  static long[] cover(long[] starts, long[] ends) {
    if (starts.length == 0) {
      return new long[0];
    }
    long[] bounds = {starts[0], ends[ends.length - 1]};
    while (bounds.length < 2 * SPANS_MAX) {
      int widest = 0;
      long widestGap = 0;
      for (int index = 1; index < starts.length; index++) {
        long gap = starts[index] - ends[index - 1];
        if (starts[index] > ends[index - 1]
            && Long.compareUnsigned(gap, widestGap) > 0
            && overlap(bounds, ends[index - 1] + 1, starts[index] - 1)
            && gap != 1) {
          widest = index;
          widestGap = gap;
        }
      }
      if (widest == 0) {
        break;
      }
      bounds = Arrays.copyOf(bounds, bounds.length + 2);
      bounds[bounds.length - 2] = ends[widest - 1];
      bounds[bounds.length - 1] = starts[widest];
      Arrays.sort(bounds);
    }
    return bounds;
  }
}
