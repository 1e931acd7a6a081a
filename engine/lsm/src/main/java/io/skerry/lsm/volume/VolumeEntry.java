package io.skerry.lsm.volume;

import io.skerry.lsm.coding.BitWriter;
import io.skerry.series.retention.TimeRanges;

/**
 * That a series is in one file, and when. A volume stores it as the time of a point, so that series
 * which are in the same files at the same times share one run of times.
 *
 * <pre>
 * presence = file:u8 first:u12 last:u12 gapBits:u7
 * </pre>
 *
 * <p>{@code first} and {@code last} say how far the series' bounds lie inside the file's, in steps
 * of a 4,095th of those, rounded up. No two of its chunks are as far apart as {@code 2^gapBits} ns.
 *
 * @param minNanos the file's first time
 * @param maxNanos its last
 */
public record VolumeEntry(long minNanos, long maxNanos) {
  private static final int GAP_BITS = 7;
  private static final int STEP_BITS = 12;
  private static final int STEPS = (1 << STEP_BITS) - 1;
  private static final int FILE_SHIFT = GAP_BITS + 2 * STEP_BITS;

  /** Whether a look-up lists a series. */
  enum Verdict {
    NO,
    IN_DOUBT,
    YES
  }

  /** The gap is unsigned. */
  long encode(int file, long firstNanos, long lastNanos, long widestGapNanos) {
    return (long) file << FILE_SHIFT
        | stepsIn(firstNanos - minNanos) << (GAP_BITS + STEP_BITS)
        | stepsIn(maxNanos - lastNanos) << GAP_BITS
        | BitWriter.width(widestGapNanos);
  }

  static int fileOf(long presence) {
    return (int) (presence >>> FILE_SHIFT);
  }

  static long withFile(long presence, int file) {
    return presence + ((long) (file - fileOf(presence)) << FILE_SHIFT);
  }

  /**
   * What a scan of the file would find. It lists a series if the bounds of a chunk overlap the
   * range, but where points near the range are gone, only if one is left in it.
   */
  Verdict judge(long presence, long fromNanos, long toNanos, TimeRanges gone) {
    long first = (presence >>> (GAP_BITS + STEP_BITS)) & STEPS;
    long last = (presence >>> GAP_BITS) & STEPS;
    long firstMin = minNanos + leastNanos(first);
    long firstMax = minNanos + mostNanos(first);
    long lastMin = maxNanos - mostNanos(last);
    long lastMax = maxNanos - leastNanos(last);
    long from = Math.max(fromNanos, firstMin);
    long to = Math.min(toNanos, lastMax);
    if (from > to || gone.covers(from, to)) {
      return Verdict.NO;
    }
    boolean firstShows = from == firstMin && firstMax <= to && !gone.overlaps(firstMin, firstMax);
    boolean lastShows = to == lastMax && from <= lastMin && !gone.overlaps(lastMin, lastMax);
    long gapBits = presence % (1 << GAP_BITS);
    boolean fitsInNoGap = gapBits == 0 || BitWriter.width(to - from) > gapBits;
    boolean overlapsChunk = firstMax <= to && from <= lastMin && fitsInNoGap;
    return firstShows || lastShows || (overlapsChunk && !gone.overlaps(from, lastMax))
        ? Verdict.YES
        : Verdict.IN_DOUBT;
  }

  private long stepNanos() {
    return Long.divideUnsigned(maxNanos - minNanos, STEPS) + 1;
  }

  private long stepsIn(long nanos) {
    return nanos == 0 ? 0 : Long.divideUnsigned(nanos - 1, stepNanos()) + 1;
  }

  private long leastNanos(long steps) {
    return steps == 0 ? 0 : (steps - 1) * stepNanos() + 1;
  }

  private long mostNanos(long steps) {
    return steps == 0
        ? 0
        : steps == stepsIn(maxNanos - minNanos) ? maxNanos - minNanos : steps * stepNanos();
  }
}
