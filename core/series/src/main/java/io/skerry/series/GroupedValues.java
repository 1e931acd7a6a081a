package io.skerry.series;

/**
 * Room for the latest values of some series, each with its group.
 *
 * @param minNanos a value's time must be from this
 * @param maxNanos up to this
 */
public record GroupedValues(int[] groups, double[] values, long minNanos, long maxNanos) {
  public boolean takes(long nanos) {
    return nanos >= minNanos && nanos <= maxNanos;
  }
}
