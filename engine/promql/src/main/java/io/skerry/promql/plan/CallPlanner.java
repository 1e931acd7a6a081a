package io.skerry.promql.plan;

import io.skerry.promql.function.RangeFunction;
import io.skerry.promql.function.Statistics;
import io.skerry.promql.function.ValueFunction;
import io.skerry.promql.model.Aggregator;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.Notes;
import io.skerry.promql.model.Numbers;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.Scalars;
import io.skerry.promql.syntax.Expr;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.promql.vector.Histograms;
import io.skerry.promql.vector.Relabeling;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Plans calls of the functions that return instant vectors. */
final class CallPlanner {
  private final Planner planner;
  private final RangePlanner ranges;
  private final ScalarPlanner scalars;
  private final QueryTimes query;

  CallPlanner(Planner planner, RangePlanner ranges, ScalarPlanner scalars, QueryTimes query) {
    this.planner = planner;
    this.ranges = ranges;
    this.scalars = scalars;
    this.query = query;
  }

  VectorPlan plan(Expr.Call call, Grid times) {
    RangeFunction rangeFunction = RangeFunction.named(call.function());
    if (rangeFunction != null) {
      return rangeCall(rangeFunction, call, times);
    }
    ValueFunction valueFunction = ValueFunction.named(call.function());
    if (valueFunction != null) {
      return valueCall(valueFunction, call, times);
    }
    return switch (call.function()) {
      case "vector" -> vectorOf(scalars.plan(onlyArgument(call), times), times);
      case "timestamp" ->
          onlyArgument(call) instanceof Expr.Selector selector
              ? planner.latest(selector, RangeFunction.LATEST_TIMESTAMP, times)
              : planner.transform(
                  planner.vector(onlyArgument(call), times),
                  ValueFunction.TIMESTAMP,
                  scalars.time(times),
                  ScalarPlan.UNUSED);
      // MetricsQL's name for a selector with a lookback of its own. A stale marker ends it.
      case "default_rollup" ->
          onlyArgument(call) instanceof Expr.Selector selector
              ? planner.vector(selector, times)
              : rangeCall(RangeFunction.LATEST, call, times);
      case "absent" -> absent(planner.vector(onlyArgument(call), times), onlyArgument(call), times);
      case "absent_over_time" ->
          absent(
              rangeCall(RangeFunction.PRESENT_OVER_TIME, call, times), onlyArgument(call), times);
      case "info" -> InfoPlanner.plan(call, times, planner);
      case "sort", "sort_desc" -> sort(call, times);
      case "label_replace", "label_join" -> relabel(call, times);
      case "histogram_quantile", "histogram_fraction" -> histogram(call, times);
      case "histogram_count",
          "histogram_sum",
          "histogram_avg",
          "histogram_stddev",
          "histogram_stdvar" -> {
        // These ignore float series, which are all that is stored.
        planner.checkOnly(onlyArgument(call));
        yield new VectorPlan.Local(_ -> new ArrayList<>());
      }

      default ->
          throw QueryException.badRequest(
              "unknown function with name " + Labels.quote(call.function()));
    };
  }

  static List<Expr> arguments(Expr.Call call, int min, int max) {
    int count = call.arguments().size();
    if (count < min || count > max) {
      String expected = min == max ? "" + min : count < min ? "at least " + min : "at most " + max;
      throw QueryException.badRequest(
          "expected %s argument(s) in call to \"%s\", got %d"
              .formatted(expected, call.function(), count));
    }
    return call.arguments();
  }

  static String string(Expr expr) {
    if (expr instanceof Expr.StringLiteral(String value)) {
      return value;
    }
    throw ValueType.STRING.mismatch(expr);
  }

  static void checkQuantile(Scalars fractions, Notes notes) {
    for (double fraction : fractions.values()) {
      if (!Statistics.isFraction(fraction)) {
        notes.warn("quantile value should be between 0 and 1, got " + Numbers.format(fraction));
      }
    }
  }

  private static Expr onlyArgument(Expr.Call call) {
    return arguments(call, 1, 1).getFirst();
  }

  private ScalarPlan scalarArgument(List<Expr> arguments, int index, Grid times) {
    return index < arguments.size() ? scalars.plan(arguments.get(index), times) : ScalarPlan.UNUSED;
  }

  private VectorPlan rangeCall(RangeFunction function, Expr.Call call, Grid times) {
    int count = 1 + function.scalarArguments();
    List<Expr> arguments = arguments(call, count, count);
    if (function == RangeFunction.QUANTILE_OVER_TIME) {
      ScalarPlan fraction = planner.warnUnlessFraction(scalars.plan(arguments.getFirst(), times));
      return ranges.call(function, arguments.getLast(), fraction, ScalarPlan.UNUSED, times);
    }
    return ranges.call(
        function,
        arguments.getFirst(),
        scalarArgument(arguments, 1, times),
        scalarArgument(arguments, 2, times),
        times);
  }

  private VectorPlan valueCall(ValueFunction function, Expr.Call call, Grid times) {
    int max = 1 + function.scalarArguments();
    boolean lastIsOptional = function.isCalendar() || function == ValueFunction.ROUND;
    List<Expr> arguments = arguments(call, lastIsOptional ? max - 1 : max, max);
    VectorPlan input;
    if (arguments.isEmpty()) {
      input = vectorOf(scalars.time(times), times);
    } else if (function.isCalendar() && ValueType.of(arguments.getFirst()) == ValueType.SCALAR) {
      // As MetricsQL has it: hour(time() + timezone_offset("Europe/Berlin")).
      input = vectorOf(scalars.plan(arguments.getFirst(), times), times);
    } else {
      input = planner.vector(arguments.getFirst(), times);
    }
    ScalarPlan first =
        function == ValueFunction.ROUND && arguments.size() == 1
            ? ScalarPlan.of(1)
            : scalarArgument(arguments, 1, times);
    return planner.transform(input, function, first, scalarArgument(arguments, 2, times));
  }

  private static VectorPlan vectorOf(ScalarPlan scalar, Grid times) {
    return new VectorPlan.Local(
        run -> {
          Row row = Row.empty(Labels.EMPTY, false, times.count(), run.budget());
          Arrays.setAll(row.values(), scalar.evaluate(run)::at);
          return List.of(row);
        });
  }

  /** Counts on the storage nodes, so that testing a large selector for absence is cheap. */
  private VectorPlan absent(VectorPlan input, Expr argument, Grid times) {
    var counts =
        planner.aggregateRows(
            input, Aggregator.COUNT, Grouping.ALL_IN_ONE, ScalarPlan.UNUSED, "", times);
    Labels labels = impliedLabels(argument);
    return new VectorPlan.Local(
        run -> {
          List<Row> found = counts.apply(run);
          Row row = Row.empty(labels, false, times.count(), run.budget());
          Arrays.setAll(
              row.values(),
              step ->
                  found.isEmpty() || !Row.present(found.getFirst().values()[step])
                      ? 1
                      : Row.ABSENT);
          return Row.anyPresent(row.values()) ? List.of(row) : List.of();
        });
  }

  /** The labels that a selector fixes with an equality and does not test again afterwards. */
  private static Labels impliedLabels(Expr argument) {
    Expr inner = argument instanceof Expr.RangeSelector range ? range.selector() : argument;
    Labels.Builder labels = Labels.builder();
    if (inner instanceof Expr.Selector selector) {
      Set<String> fixed = new HashSet<>();
      for (Matcher matcher : selector.matchers()) {
        boolean fixes = matcher.type() == Matcher.Type.EQUAL && fixed.add(matcher.name());
        labels.set(matcher.name(), fixes && !matcher.onMetricName() ? matcher.value() : "");
      }
    }
    return labels.build();
  }

  private VectorPlan sort(Expr.Call call, Grid times) {
    var input = planner.planVector(onlyArgument(call), times);
    double sign = call.function().equals("sort") ? 1 : -1;
    return new VectorPlan.Local(
        run -> {
          if (!query.isInstant()) {
            run.notes()
                .warn(
                    "sort is ineffective for range queries since results are always ordered by"
                        + " labels");
          }
          return input.apply(run).stream()
              .sorted(Comparator.comparingDouble(row -> sign * row.values()[0]))
              .toList();
        });
  }

  private VectorPlan relabel(Expr.Call call, Grid times) {
    boolean replace = call.function().equals("label_replace");
    List<Expr> arguments = replace ? arguments(call, 5, 5) : arguments(call, 3, Integer.MAX_VALUE);
    List<String> texts = arguments.stream().skip(1).map(CallPlanner::string).toList();
    Relabeling relabeling =
        replace
            ? Relabeling.replace(texts.get(0), texts.get(1), texts.get(2), texts.get(3))
            : Relabeling.join(texts.get(0), texts.get(1), texts.subList(2, texts.size()));
    var input = planner.planVector(arguments.getFirst(), times);
    return new VectorPlan.Local(run -> relabeling.apply(input.apply(run), run.budget()));
  }

  private VectorPlan histogram(Expr.Call call, Grid times) {
    boolean quantile = call.function().equals("histogram_quantile");
    List<Expr> arguments = quantile ? arguments(call, 2, 2) : arguments(call, 3, 3);
    ScalarPlan firstPlan = scalars.plan(arguments.getFirst(), times);
    ScalarPlan secondPlan = quantile ? ScalarPlan.UNUSED : scalars.plan(arguments.get(1), times);
    var input = planner.planVector(arguments.getLast(), times);
    return new VectorPlan.Local(
        run -> {
          Scalars first = firstPlan.evaluate(run);
          Scalars second = secondPlan.evaluate(run);
          if (quantile) {
            checkQuantile(first, run.notes());
          }
          Histograms.Estimate estimate =
              (buckets, step) ->
                  quantile
                      ? buckets.quantile(first.at(step))
                      : buckets.fraction(first.at(step), second.at(step));
          return Histograms.evaluate(input.apply(run), estimate, run.notes(), run.budget());
        });
  }
}
