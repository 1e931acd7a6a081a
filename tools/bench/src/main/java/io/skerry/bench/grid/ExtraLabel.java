package io.skerry.bench.grid;

import java.util.Comparator;
import java.util.List;

/**
 * A label of the kind that service discovery adds. It makes no new series, only longer ones. Its
 * value is a prefix and a number.
 *
 * @param name which sorts before {@code device}, or between {@code grid} and {@code site}
 * @param values how many different values it has at most
 * @param perDevice whether the devices of one site differ in it
 */
public record ExtraLabel(String name, String prefix, int values, boolean perDevice) {
  private static final List<ExtraLabel> ALL =
      List.of(
          new ExtraLabel("instance", "collector.grid.internal:", 60_000, true),
          new ExtraLabel("job", "telemetry-", 12, false),
          new ExtraLabel("cluster", "prod-eu-west-", 4, false),
          new ExtraLabel("namespace", "metering-", 40, false),
          new ExtraLabel("pod", "head-end-7d9c6b5f4-", 1_000_000_000, true),
          new ExtraLabel("container", "reader-", 3, true),
          new ExtraLabel("node", "ip-10-42-17-", 250, false),
          new ExtraLabel("service", "collector-", 25, false),
          new ExtraLabel("prometheus_replica", "prometheus-k8s-", 1, false),
          new ExtraLabel("app_kubernetes_io_name", "head-end-", 30, false),
          new ExtraLabel("app_kubernetes_io_version", "2.14.", 20, true),
          new ExtraLabel("image", "registry.grid.internal/metering/reader:build-", 900, true),
          new ExtraLabel("rack", "r", 500, false),
          new ExtraLabel("serial", "SN", 1_000_000_000, true));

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
  public int number(Fleet fleet, int device) {
    return Mix.below(Mix.of(name.hashCode(), perDevice ? device : fleet.site(device)), values);
  }
}
