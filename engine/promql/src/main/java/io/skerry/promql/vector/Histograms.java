package io.skerry.promql.vector;

import io.skerry.promql.function.Buckets;
import io.skerry.promql.model.Notes;
import io.skerry.promql.model.Numbers;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Assembles classic histograms from their {@code le} series. */
public final class Histograms {
  private static final String BOUND_LABEL = "le";

  /** A number read off a histogram at one step. */
  @FunctionalInterface
  public interface Estimate {
    double at(Buckets buckets, int step);
  }

  private record Bucket(double upperBound, double[] counts) {}

  private Histograms() {}

  public static List<Row> evaluate(
      List<Row> input, Estimate estimate, Notes notes, QueryBudget budget) {
    try (QueryBudget table = budget.newPart()) {
      return estimate(gather(input, notes, table), estimate, notes, budget);
    }
  }

  private static Map<Labels, List<Bucket>> gather(
      List<Row> input, Notes notes, QueryBudget budget) {
    Map<Labels, List<Bucket>> histograms = new LinkedHashMap<>();
    for (Row row : input) {
      budget.reserve(48);
      String text = row.labels().get(BOUND_LABEL);
      Double bound = Numbers.parse(text);
      if (bound == null || bound.isNaN()) {
        notes.warn(
            "bucket label \"le\" is missing or has a malformed value of "
                + Labels.quote(text)
                + forMetric(row.labels()));
      } else {
        histograms
            .computeIfAbsent(
                row.labels().without(BOUND_LABEL),
                labels -> {
                  budget.reserve(128 + labels.heapBytes());
                  return new ArrayList<>();
                })
            .add(new Bucket(bound, row.values()));
      }
    }
    return histograms;
  }

  private static List<Row> estimate(
      Map<Labels, List<Bucket>> histograms, Estimate estimate, Notes notes, QueryBudget budget) {
    List<Row> rows = new ArrayList<>();
    histograms.forEach(
        (labels, members) -> {
          members.sort(Comparator.comparingDouble(Bucket::upperBound));
          Row row = Row.empty(labels, true, members.getFirst().counts.length, budget);
          var buckets = new Buckets(members.size());
          Arrays.setAll(
              row.values(),
              step -> load(buckets, members, step) ? estimate.at(buckets, step) : Row.ABSENT);
          if (buckets.repaired()) {
            notes.inform(
                "input to histogram_quantile needed to be fixed for monotonicity (see"
                    + " https://prometheus.io/docs/prometheus/latest/querying/functions/#histogram_quantile)"
                    + forMetric(labels));
          }
          rows.add(row);
        });
    return RowSet.relabel(rows, row -> row, budget);
  }

  private static boolean load(Buckets buckets, List<Bucket> members, int step) {
    buckets.clear();
    for (Bucket member : members) {
      if (Row.present(member.counts[step])) {
        buckets.add(member.upperBound, member.counts[step]);
      }
    }
    return !buckets.isEmpty();
  }

  private static String forMetric(Labels labels) {
    return labels.metric().isEmpty() ? "" : " for metric name " + Labels.quote(labels.metric());
  }
}
