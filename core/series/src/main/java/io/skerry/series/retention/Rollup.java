package io.skerry.series.retention;

import io.skerry.series.RollupMark;
import io.skerry.series.SeriesKey;
import java.time.Duration;

/**
 * From an age on, points are kept only as one summary for each bucket of time.
 *
 * <p>Buckets are open on the left and count whole milliseconds, as PromQL's windows do. So a
 * reading at 01:00:00.000 is the last of the hour that ends then.
 *
 * @param resolutionMillis the length of a bucket: whole seconds, which divide a day
 */
public record Rollup(long resolutionMillis, long afterMillis) {
  public static final long RESOLUTION_MILLIS_MIN = Duration.ofSeconds(1).toMillis();
  public static final long RESOLUTION_MILLIS_MAX = Duration.ofDays(1).toMillis();

  private static final long NANOS_PER_MILLI = 1_000_000;

  /** The first nanosecond of the bucket that a time falls in. */
  public static long bucketStart(long nanos, long resolutionMillis) {
    long into = nanosIntoBucket(nanos, resolutionMillis);
    return Math.max(nanos, Long.MIN_VALUE + into) - into;
  }

  /** The last nanosecond of the bucket that a time falls in. */
  public static long bucketEnd(long nanos, long resolutionMillis) {
    long left = resolutionMillis * NANOS_PER_MILLI - 1 - nanosIntoBucket(nanos, resolutionMillis);
    return Math.min(nanos, Long.MAX_VALUE - left) + left;
  }

  /**
   * How far a removal that ends at a time must go in a stored key's points, to take whole any
   * bucket that it cuts.
   */
  public static long throughBucket(SeriesKey stored, long nanos) {
    RollupMark mark = RollupMark.of(stored.bytes(), stored.offset(), stored.length());
    return mark != null && mark.column().isOfBucket()
        ? bucketEnd(nanos, mark.resolutionMillis())
        : nanos;
  }

  /** The most that {@link #throughBucket} gives. */
  public static long throughAnyBucket(long nanos) {
    return bucketEnd(nanos, RESOLUTION_MILLIS_MAX);
  }

  private static long nanosIntoBucket(long nanos, long resolutionMillis) {
    long length = resolutionMillis * NANOS_PER_MILLI;
    return Math.floorMod(nanos % length - NANOS_PER_MILLI, length);
  }
}
