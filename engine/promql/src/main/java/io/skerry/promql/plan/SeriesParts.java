package io.skerry.promql.plan;

import io.skerry.promql.function.RangeCall;
import io.skerry.promql.function.RangeFunction;
import io.skerry.promql.function.Window;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.Scalars;
import io.skerry.promql.pipeline.Stage;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Runs a function over those rows of a subquery that differ only in names that are due to go. In
 * Prometheus they are parts of one series.
 *
 * <p>Parts that have values at the same time are an error there, and stay apart here. That is
 * judged for each window, so that a step of a range query equals the instant query. But a part that
 * is also there with its name keeps its group apart in every window.
 */
final class SeriesParts {
  private final QueryBudget budget;
  private final int steps;
  private final UnaryOperator<double[]> function;
  private final UnaryOperator<double[]> count;
  private final double[] whole;

  private SeriesParts(Stage.OverSubquery stage, QueryBudget budget, QueryBudget scratch) {
    this.budget = budget;
    RangeCall call = stage.call();
    steps = call.times().count();
    var counting =
        new RangeCall(
            RangeFunction.COUNT_OVER_TIME,
            call.times(),
            call.ends(),
            call.rangeMillis(),
            Scalars.UNUSED,
            Scalars.UNUSED);
    function = stage.start(scratch, budget, new Window(), _ -> null);
    count =
        new Stage.OverSubquery(stage.innerTimes(), counting)
            .start(scratch, budget, new Window(), _ -> null);
    whole = scratch.doubles(stage.innerTimes().count());
    scratch.reserve(12L * steps);
  }

  /** The function's results for the rows that some window joins. Those rows are left empty. */
  static List<Row> take(Stage.OverSubquery stage, List<Row> rows, QueryBudget budget) {
    List<Row> results = new ArrayList<>();
    if (rows.stream()
            .filter(SeriesParts::endsNameless)
            .map(row -> row.labels().metric())
            .distinct()
            .limit(2)
            .count()
        < 2) {
      return results;
    }
    try (QueryBudget scratch = budget.newPart()) {
      Map<Labels, List<Row>> series = new LinkedHashMap<>();
      for (Row row : rows) {
        budget.check();
        if (endsNameless(row)) {
          Labels labels = row.labels().without(Labels.METRIC_NAME);
          scratch.reserve(128 + labels.heapBytes());
          series.computeIfAbsent(labels, _ -> new ArrayList<>(2)).add(row);
        }
      }
      series.values().removeIf(parts -> parts.size() == 1);
      if (stage.dropsName()) {
        leaveOutPartsOfNamedRows(series, rows, budget);
      }
      var evaluator = new SeriesParts(stage, budget, scratch);
      series.forEach((labels, parts) -> evaluator.evaluate(labels, parts, results));
    }
    return results;
  }

  /** The caller joins such a part with its named row. One more result for it would clash. */
  private static void leaveOutPartsOfNamedRows(
      Map<Labels, List<Row>> series, List<Row> rows, QueryBudget budget) {
    for (Row row : rows) {
      budget.check();
      if (!endsNameless(row)) {
        series.computeIfPresent(
            row.labels().without(Labels.METRIC_NAME),
            (_, parts) ->
                parts.stream().anyMatch(part -> part.labels().equals(row.labels())) ? null : parts);
      }
    }
  }

  private static boolean endsNameless(Row row) {
    return row.dropName() || row.labels().metric().isEmpty();
  }

  private void evaluate(Labels labels, List<Row> parts, List<Row> results) {
    Arrays.fill(whole, Row.ABSENT);
    for (Row part : parts) {
      budget.check();
      Arrays.setAll(whole, at -> Row.present(whole[at]) ? whole[at] : part.values()[at]);
    }
    BitSet joined = joinedSteps(parts);
    if (joined.isEmpty()) {
      return;
    }
    results.add(result(new Row(labels, false, whole), joined));
    joined.flip(0, steps);
    for (Row part : parts) {
      double[] counts = count.apply(part.values());
      if (joined.stream().anyMatch(step -> Row.present(counts[step]))) {
        results.add(result(part, joined));
      }
      Arrays.fill(part.values(), Row.ABSENT);
    }
  }

  /** The steps whose windows hold several parts, and no time at which two have a value. */
  private BitSet joinedSteps(List<Row> parts) {
    int[] partsSeen = new int[steps];
    double[] valuesSeen = new double[steps];
    for (Row part : parts) {
      budget.check();
      double[] counts = count.apply(part.values());
      for (int step = 0; step < steps; step++) {
        if (Row.present(counts[step])) {
          partsSeen[step]++;
          valuesSeen[step] += counts[step];
        }
      }
    }
    double[] timesSeen = count.apply(whole);
    var joined = new BitSet();
    for (int step = 0; step < steps; step++) {
      joined.set(step, partsSeen[step] > 1 && valuesSeen[step] == timesSeen[step]);
    }
    return joined;
  }

  private Row result(Row input, BitSet wanted) {
    budget.check();
    double[] values = function.apply(input.values());
    Row row = Row.empty(input.labels(), input.dropName(), steps, budget);
    wanted.stream().forEach(step -> row.values()[step] = values[step]);
    return row;
  }
}
