package io.skerry.bench.load;

import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** A distribution of times, in milliseconds. */
public record Percentiles(long count, double p50, double p90, double p99, double p999, double max) {
  /** Returns a histogram of microseconds that any thread may record in. */
  public static Histogram newHistogram() {
    return new ConcurrentHistogram(86_400_000_000L, 3);
  }

  public static Percentiles of(Histogram micros) {
    return new Percentiles(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(90) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3);
  }

  public String text() {
    return "p50 %.1f, p90 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms"
        .formatted(p50, p90, p99, p999, max);
  }
}
