package io.skerry.series.retention;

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

  private static long nanosIntoBucket(long nanos, long resolutionMillis) {
    long length = resolutionMillis * NANOS_PER_MILLI;
    return Math.floorMod(nanos % length - NANOS_PER_MILLI, length);
  }
}
