package io.skerry.promql.pipeline;

import io.skerry.series.Labels;

/**
 * One series or group of a fragment's output.
 *
 * @param nanos the times of raw points; otherwise empty
 * @param values raw points, a value for each step, or an aggregation's state
 */
public record Partial(Labels labels, long[] nanos, double[] values) {
  public static final long[] NO_NANOS = new long[0];

  /** How many of a group's members share a partial, where every value is kept. */
  public static int membersMax(int steps) {
    return Math.max(1, (1 << 15) / steps);
  }

  /** With room for the row and the place in a hash table that it will get on the gateway. */
  public long heapBytes() {
    return 128 + labels.heapBytes() + 8L * (nanos.length + values.length);
  }

  /** Takes partials as they are made. Their values may be overwritten once it returns. */
  @FunctionalInterface
  public interface Sink {
    void accept(int fragment, Partial partial);
  }
}
