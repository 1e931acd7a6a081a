package io.skerry.lsm.scan;

/**
 * Points of many series as floats, one series after another. Within a series, later writes come
 * later. A value that is no float is a NaN.
 *
 * @param starts where each series' points begin, and then where the last ones end
 */
@SuppressWarnings("ArrayRecordComponent")
public record FloatRuns(int[] starts, long[] nanos, double[] values) {
  public static final int BYTES_PER_POINT = Long.BYTES + Double.BYTES;

  public void readBack(int series, RecentFloats into) {
    into.add(nanos, values, starts[series], starts[series + 1]);
  }
}
