package io.skerry.testkit;

import io.skerry.base.env.Metrics;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Metrics that a test can read back, to see that a rare branch was reached. */
public final class SimMetrics implements Metrics {
  private final Map<String, Map<String, double[]>> values = new TreeMap<>();

  /** A counter's or gauge's value, or a histogram's count, summed over its labels. */
  public double sum(String name) {
    return values.getOrDefault(name, Map.of()).values().stream().mapToDouble(cell -> cell[0]).sum();
  }

  /** The value with exactly these labels, or 0 if there is none. */
  public double value(String name, String... labels) {
    return values.getOrDefault(name, Map.of())
        .getOrDefault(Arrays.toString(labels), new double[1])[0];
  }

  /** How many sets of labels a name has. */
  public int series(String name) {
    return values.getOrDefault(name, Map.of()).size();
  }

  private double[] cell(String name, String[] labels) {
    return values
        .computeIfAbsent(name, _ -> new TreeMap<>())
        .computeIfAbsent(Arrays.toString(labels), _ -> new double[1]);
  }

  @Override
  public Counter counter(String name, String help, String... labels) {
    double[] cell = cell(name, labels);
    return amount -> cell[0] += (double) amount;
  }

  @Override
  public Gauge gauge(String name, String help, String... labels) {
    double[] cell = cell(name, labels);
    return value -> cell[0] = value;
  }

  @Override
  public void removeGauge(String name, String... labels) {
    Objects.requireNonNull(values.get(name)).remove(Arrays.toString(labels));
  }

  @Override
  public Durations durations(String name, String help, String... labels) {
    double[] cell = cell(name, labels);
    return _ -> cell[0]++;
  }
}
