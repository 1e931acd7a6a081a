package io.skerry.promql.pipeline;

import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;

/**
 * One series or group of a fragment's output.
 *
 * @param metric empty if a group does not keep the name
 * @param key the other labels, as a label key
 * @param nanos the times of raw points; otherwise empty
 * @param values raw points, a value for each step, or an aggregation's state
 */
public record Partial(String metric, byte[] key, long[] nanos, double[] values) {
  static final long[] NO_NANOS = new long[0];

  public Labels labels() {
    return LabelKeys.decode(metric, key, 0, key.length);
  }

  public long heapBytes() {
    return 80 + key.length + 8L * (nanos.length + values.length);
  }

  /** Roughly what {@link #labels} allocates. */
  public long labelBytes() {
    return 400 + 2L * key.length;
  }
}
