package io.skerry.runtime;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.skerry.base.env.Metrics;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * The histograms of one name. Each write is timed several times, and the library's own histogram
 * follows a dozen pointers to record a time, where this adds to two words. So a scrape may count a
 * time that is not in the sum yet. Thread-safe.
 */
final class DurationHistograms implements Collector {
  /** They are closest where writes' waits lie. */
  private static final double[] BOUND_SECONDS = {
    0.0005,
    0.001,
    0.0025,
    0.005,
    0.01,
    0.015,
    0.025,
    0.035,
    0.05,
    0.07,
    0.1,
    0.15,
    0.25,
    0.5,
    1,
    2.5,
    5,
    10,
    30,
    Double.POSITIVE_INFINITY
  };

  private static final long[] BOUND_NANOS =
      Arrays.stream(BOUND_SECONDS).mapToLong(seconds -> Math.round(seconds * 1e9)).toArray();

  /** The sum is the bits of a double, since nanoseconds could overflow in a month. */
  private static final int SUM = BOUND_SECONDS.length;

  private final String name;
  private final String help;
  private final Map<Labels, AtomicLongArray> histograms = new ConcurrentHashMap<>();

  DurationHistograms(String name, String help) {
    this.name = name;
    this.help = help;
  }

  /** Takes a label's name, its value, and so on. */
  Metrics.Durations of(String... labels) {
    AtomicLongArray words =
        histograms.computeIfAbsent(Labels.of(labels), _ -> new AtomicLongArray(SUM + 1));
    return nanos -> record(words, nanos);
  }

  private static void record(AtomicLongArray words, long nanos) {
    int bucket = 0;
    while (nanos > BOUND_NANOS[bucket]) {
      bucket++;
    }
    words.incrementAndGet(bucket);
    long sum;
    do {
      sum = words.get(SUM);
    } while (!words.compareAndSet(
        SUM, sum, Double.doubleToRawLongBits(Double.longBitsToDouble(sum) + nanos / 1e9)));
  }

  @Override
  public HistogramSnapshot collect() {
    var snapshot = HistogramSnapshot.builder().name(name).help(help);
    histograms.forEach(
        (labels, words) -> {
          long[] counts = IntStream.range(0, SUM).mapToLong(words::get).toArray();
          snapshot.dataPoint(
              HistogramDataPointSnapshot.builder()
                  .labels(labels)
                  .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUND_SECONDS, counts))
                  .sum(Double.longBitsToDouble(words.get(SUM)))
                  .build());
        });
    return snapshot.build();
  }
}
