package io.skerry.runtime;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.skerry.base.env.Metrics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/** A process's instruments, and their text for {@code /metrics}. */
public final class PrometheusMetrics implements Metrics {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Map<String, io.prometheus.metrics.core.metrics.Counter> counters =
      new ConcurrentHashMap<>();
  private final Map<String, io.prometheus.metrics.core.metrics.Gauge> gauges =
      new ConcurrentHashMap<>();
  private final Map<String, DurationHistograms> histograms = new ConcurrentHashMap<>();

  /** Starts with the figures that every process has. */
  public PrometheusMetrics() {
    total("process_cpu_seconds_total", "User and system CPU time", PrometheusMetrics::cpuSeconds);
    total("skerry_gc_pauses_total", "Stops for the collector", () -> (double) BusyTime.gcPauses());
    total(
        "skerry_gc_pause_seconds_total",
        "Time stopped for the collector",
        () -> (double) BusyTime.gcPauseMillis() / 1e3);
    long startMillis = System.currentTimeMillis();
    sample("process_start_time_seconds", "When the process started", () -> startMillis / 1e3);
    Runtime jvm = Runtime.getRuntime();
    sample(
        "skerry_heap_used_bytes",
        "Heap in use, garbage included",
        () -> (double) (jvm.totalMemory() - jvm.freeMemory()));
    sample("skerry_heap_limit_bytes", "The most heap allowed", () -> (double) jvm.maxMemory());
  }

  @Override
  public Counter counter(String name, String help, String... labels) {
    return counters
            .computeIfAbsent(
                name,
                _ ->
                    io.prometheus.metrics.core.metrics.Counter.builder()
                        .name(name)
                        .help(help)
                        .labelNames(everyOther(labels, 0))
                        .withoutExemplars()
                        .register(registry))
            .labelValues(everyOther(labels, 1))
        ::inc;
  }

  @Override
  public Gauge gauge(String name, String help, String... labels) {
    return gauges
            .computeIfAbsent(
                name,
                _ ->
                    io.prometheus.metrics.core.metrics.Gauge.builder()
                        .name(name)
                        .help(help)
                        .labelNames(everyOther(labels, 0))
                        .withoutExemplars()
                        .register(registry))
            .labelValues(everyOther(labels, 1))
        ::set;
  }

  @Override
  public void removeGauge(String name, String... labels) {
    Objects.requireNonNull(gauges.get(name)).remove(everyOther(labels, 1));
  }

  @Override
  public Durations durations(String name, String help, String... labels) {
    return histograms
        .computeIfAbsent(
            name,
            _ -> {
              var made = new DurationHistograms(name, help);
              registry.register(made);
              return made;
            })
        .of(labels);
  }

  /** Adds a gauge that is read at each scrape, on the scraping thread. */
  public void sample(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(out -> out.call(value.getAsDouble()))
        .register(registry);
  }

  /** A counter that another object keeps. Any thread may read it. */
  public void total(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .callback(out -> out.call(value.getAsDouble()))
        .register(registry);
  }

  /** Everything, in the Prometheus text format. */
  public byte[] scrape() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return text.toByteArray();
  }

  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  private static String[] everyOther(String[] labels, int first) {
    return IntStream.range(0, labels.length / 2)
        .mapToObj(pair -> labels[2 * pair + first])
        .toArray(String[]::new);
  }
}
