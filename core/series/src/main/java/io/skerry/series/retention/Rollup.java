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
 * <p>A bucket is that whole interval, at whichever of its times its columns are stored. It goes
 * with a delete of any time in it, and expires with the last.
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
   * Where a removal that begins at a time must begin in a stored key's points, to take whole any
   * bucket that it cuts. An expiry that is to spare that bucket ends there.
   */
  public static long fromBucket(SeriesKey stored, long nanos) {
    long resolution = resolutionOf(stored);
    return resolution == 0 ? nanos : bucketStart(nanos, resolution);
  }

  /** The same for a removal's end. */
  public static long throughBucket(SeriesKey stored, long nanos) {
    long resolution = resolutionOf(stored);
    return resolution == 0 ? nanos : bucketEnd(nanos, resolution);
  }

  /** The least that {@link #fromBucket} gives. */
  public static long fromAnyBucket(long nanos) {
    return bucketStart(nanos, RESOLUTION_MILLIS_MAX);
  }

  /** The most that {@link #throughBucket} gives. */
  public static long throughAnyBucket(long nanos) {
    return bucketEnd(nanos, RESOLUTION_MILLIS_MAX);
  }

  private static long resolutionOf(SeriesKey stored) {
    RollupMark mark = RollupMark.of(stored.bytes(), stored.offset(), stored.length());
    return mark != null && mark.column().isOfBucket() ? mark.resolutionMillis() : 0;
  }

  private static long nanosIntoBucket(long nanos, long resolutionMillis) {
    long length = resolutionMillis * NANOS_PER_MILLI;
    return Math.floorMod(nanos % length - NANOS_PER_MILLI, length);
  }
}
