package io.skerry.bench.grid;

import java.util.Comparator;
import java.util.List;

/**
 * A label of the kind that service discovery adds. It makes no new series, only longer ones. Its
 * value is a prefix and a number.
 *
 * @param name which sorts before {@code device}, or between {@code grid} and {@code site}
 * @param values how many different values it has at most
 */
public record ExtraLabel(String name, String prefix, int values, Scope scope) {
  /** What shares one value. */
  public enum Scope {
    SITE,
    DEVICE,
    SERIES
  }

  /** A target's labels, and the address of the measurement, as an exporter of SCADA gives it. */
  static final List<ExtraLabel> OF_A_SCRAPE =
      List.of(
          new ExtraLabel("instance", "rtu.grid.internal:", 60_000, Scope.SITE),
          new ExtraLabel("job", "scada-", 12, Scope.SITE),
          new ExtraLabel("point", "", 16_000, Scope.SERIES));

  private static final List<ExtraLabel> ALL =
      List.of(
          new ExtraLabel("instance", "collector.grid.internal:", 60_000, Scope.DEVICE),
          new ExtraLabel("job", "telemetry-", 12, Scope.SITE),
          new ExtraLabel("cluster", "prod-eu-west-", 4, Scope.SITE),
          new ExtraLabel("namespace", "metering-", 40, Scope.SITE),
          new ExtraLabel("pod", "head-end-7d9c6b5f4-", 1_000_000_000, Scope.DEVICE),
          new ExtraLabel("container", "reader-", 3, Scope.DEVICE),
          new ExtraLabel("node", "ip-10-42-17-", 250, Scope.SITE),
          new ExtraLabel("service", "collector-", 25, Scope.SITE),
          new ExtraLabel("prometheus_replica", "prometheus-k8s-", 1, Scope.SITE),
          new ExtraLabel("app_kubernetes_io_name", "head-end-", 30, Scope.SITE),
          new ExtraLabel("app_kubernetes_io_version", "2.14.", 20, Scope.DEVICE),
          new ExtraLabel(
              "image", "registry.grid.internal/metering/reader:build-", 900, Scope.DEVICE),
          new ExtraLabel("rack", "r", 500, Scope.SITE),
          new ExtraLabel("serial", "SN", 1_000_000_000, Scope.DEVICE));

  public static final int MAX_COUNT = ALL.size();

  /** More than any label takes in any encoding. */
  public static final int MAX_BYTES = 80;

  /** Sorted by name. */
  static List<ExtraLabel> first(int count) {
    return ALL.stream().limit(count).sorted(Comparator.comparing(ExtraLabel::name)).toList();
  }

  public boolean sortsBeforeDevice() {
    return name.compareTo("device") < 0;
  }

  /** The number that follows the prefix. */
  public int number(Fleet fleet, int device, int field) {
    int owner = scope == Scope.SITE ? fleet.site(device) : device;
    return Mix.below(Mix.of(name.hashCode(), owner), values) + (scope == Scope.SERIES ? field : 0);
  }
}
