package io.skerry.promql.model;

import io.skerry.series.Labels;
import java.util.List;

/**
 * The labels that identify a group: {@code by} and {@code on} keep the named ones, {@code without}
 * and {@code ignoring} keep the others except the metric name.
 */
public record Grouping(boolean without, List<String> names) {
  public static final Grouping ALL_IN_ONE = new Grouping(false, List.of());

  public boolean keeps(String name) {
    return without
        ? !names.contains(name) && !name.equals(Labels.METRIC_NAME)
        : names.contains(name);
  }

  public Labels of(Labels labels) {
    return labels.retain(this::keeps);
  }
}
