package io.skerry.promql.vector;

import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The function {@code info}, which gives series the labels of their targets' info series. */
public final class InfoLabels {
  /** The labels that name a target. */
  public static final Grouping IDENTITY = new Grouping(false, List.of("instance", "job"));

  /** The same with the label that tells apart OTLP's resources of one job and instance. */
  private static final Grouping RESOURCE =
      new Grouping(false, List.of("instance", "job", TargetInfos.RESOURCE_LABEL));

  private static final Grouping TENANTS_RESOURCE =
      new Grouping(false, List.of("db", "instance", "job", TargetInfos.RESOURCE_LABEL, "rp"));

  private final List<Matcher> onName;
  private final List<Matcher> onData;
  private final QueryBudget budget;

  /** The matchers select the info series. If any are on other labels, only those are copied. */
  public InfoLabels(List<Matcher> matchers, QueryBudget budget) {
    onName = matchers.stream().filter(Matcher::onMetricName).toList();
    onData = matchers.stream().filter(matcher -> !matcher.onMetricName()).toList();
    this.budget = budget;
  }

  /** Whether a matcher takes all of the info series that could describe a series, or none. */
  public static boolean selectsWholeTargets(Matcher matcher) {
    return matcher.onMetricName() || List.of("instance", "job").contains(matcher.name());
  }

  /**
   * Adds the labels.
   *
   * @param infos all that pass the matchers which {@link #selectsWholeTargets}, in order of their
   *     labels, with the time of the latest point for a value
   */
  public List<Row> enrich(List<Row> rows, List<Row> infos) {
    Map<Labels, List<Row>> byTarget = new HashMap<>();
    for (Row info : infos) {
      for (Labels target :
          Set.copyOf(List.of(IDENTITY.of(info.labels()), RESOURCE.of(info.labels())))) {
        budget.reserve(96 + target.heapBytes());
        byTarget.computeIfAbsent(target, _ -> new ArrayList<>(1)).add(info);
      }
    }
    byTarget.remove(Labels.EMPTY);
    Map<Labels, TargetInfos> byTenant = new HashMap<>();
    try (var result = new RowSet(Row.SAME_LABELS, budget)) {
      for (Row row : rows) {
        budget.check();
        if (onName.stream().allMatch(matcher -> matcher.matches(row.labels().metric()))) {
          result.add(row, row);
        } else {
          Labels own = row.labels();
          TargetInfos ofTarget =
              byTenant.computeIfAbsent(
                  TENANTS_RESOURCE.of(own),
                  _ ->
                      new TargetInfos(
                          byTarget.getOrDefault(RESOURCE.of(own), List.of()), own, budget));
          divide(row, ofTarget.of(own).stream().filter(this::matches).toList(), result);
        }
      }
      return result.rows();
    }
  }

  private boolean matches(Row info) {
    return onData.stream().allMatch(matcher -> matcher.matches(info.labels()));
  }

  /** Adds a series for each set of info series that is in force at some step of a row. */
  private void divide(Row row, List<Row> infos, RowSet result) {
    boolean needsInfo = onData.stream().anyMatch(matcher -> !matcher.matchesEmpty());
    double[] values = row.values();
    Map<List<Row>, Row> parts = new LinkedHashMap<>();
    for (int step = 0; step < values.length; step++) {
      double value = values[step];
      values[step] = Row.ABSENT;
      List<Row> inForce = Row.present(value) ? newestOfEachMetric(infos, step) : List.of();
      if (Row.present(value) && !(needsInfo && inForce.isEmpty())) {
        Row part = parts.get(inForce);
        if (part == null) {
          Labels labels = labelsOf(row.labels(), inForce);
          part =
              parts.isEmpty()
                  ? row.withLabels(labels, row.dropName())
                  : Row.empty(labels, row.dropName(), values.length, budget);
          parts.put(inForce, part);
        }
        part.values()[step] = value;
      }
    }
    parts.values().forEach(part -> result.add(part, row));
  }

  private static List<Row> newestOfEachMetric(List<Row> infos, int step) {
    List<Row> newest = new ArrayList<>(1);
    for (Row info : infos) {
      double time = info.values()[step];
      if (!Row.present(time)) {
        continue;
      }
      if (newest.isEmpty() || !newest.getLast().labels().metric().equals(info.labels().metric())) {
        newest.add(info);
      } else if (time > newest.getLast().values()[step]) {
        newest.set(newest.size() - 1, info);
      } else if (time == newest.getLast().values()[step]) {
        throw QueryException.execution(
            "found duplicate series for info metric: %s and %s"
                .formatted(newest.getLast().labels(), info.labels()));
      }
    }
    return newest;
  }

  private Labels labelsOf(Labels own, List<Row> infos) {
    Map<String, String> copied = new HashMap<>();
    for (Row info : infos) {
      info.labels()
          .without(Labels.METRIC_NAME)
          .forEach(
              (name, value) -> {
                if (isWanted(name)
                    && own.get(name).isEmpty()
                    && !copied.computeIfAbsent(name, _ -> value).equals(value)) {
                  throw QueryException.execution("conflicting label: " + name);
                }
              });
    }
    Labels labels = own;
    for (Map.Entry<String, String> label : copied.entrySet()) {
      labels = labels.with(label.getKey(), label.getValue());
    }
    return labels;
  }

  private boolean isWanted(String name) {
    return onData.isEmpty() || onData.stream().anyMatch(matcher -> matcher.name().equals(name));
  }
}
