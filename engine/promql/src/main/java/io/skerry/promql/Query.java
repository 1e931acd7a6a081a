package io.skerry.promql;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Notes;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.plan.Planner;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.plan.Run;
import io.skerry.promql.plan.ScalarPlan;
import io.skerry.promql.plan.ValueType;
import io.skerry.promql.syntax.Expr;
import io.skerry.promql.syntax.Parser;
import io.skerry.promql.syntax.QueryTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * A planned query. The caller runs its {@link #fragments} over every series, wherever they are, and
 * hands the outputs to {@link #finish}. Nothing here waits or does I/O.
 */
public final class Query {
  /** A query is planned once for each run of equal steps. This bounds the characters in all. */
  private static final int PLANNED_TEXT_MAX = 1 << 18;

  private final List<Fragment> fragments = new ArrayList<>();
  private final Function<Run, Result> remainder;
  private final QueryBudget budget;
  private final Notes notes = new Notes();

  /**
   * Parses and plans a query.
   *
   * @throws QueryException if the query is malformed or past a limit
   */
  public static Query plan(String text, QueryTimes times, long lookbackMillis, QueryBudget budget) {
    return plan(text, times, lookbackMillis, PushDown.UNPARTITIONED, budget);
  }

  /** The same, for a cluster of which more is known. */
  public static Query plan(
      String text, QueryTimes times, long lookbackMillis, PushDown pushDown, QueryBudget budget) {
    return new Query(text, times, lookbackMillis, pushDown, budget);
  }

  private Query(
      String text, QueryTimes times, long lookbackMillis, PushDown pushDown, QueryBudget budget) {
    this.budget = budget;
    if (times.isInstant()) {
      var planner = new Planner(times, lookbackMillis, pushDown, fragments, budget, notes);
      remainder = instant(planner, Parser.parse(text, times), times.startMillis());
      return;
    }
    List<Function<Run, List<Result.Series>>> parts = new ArrayList<>();
    List<Grid> runs = times.runs();
    if ((long) runs.size() * text.length() > PLANNED_TEXT_MAX) {
      throw QueryException.badRequest(
          "the step changes its length too often for a query this long: use a shorter range");
    }
    for (Grid steps : runs) {
      var even = new QueryTimes(times.startMillis(), times.endMillis(), steps.stepMillis());
      var planner = new Planner(even, lookbackMillis, pushDown, fragments, budget, notes);
      parts.add(range(planner, Parser.parse(text, even), steps));
    }
    remainder =
        run ->
            sortedMatrix(
                Result.Series.concat(parts.stream().map(part -> part.apply(run)).toList(), budget));
  }

  public List<Fragment> fragments() {
    return fragments;
  }

  /**
   * Computes the answer, once.
   *
   * @param outputs for each fragment, all its partials in any order. They are overwritten.
   */
  public Result finish(List<List<Partial>> outputs) {
    return remainder.apply(new Run(outputs, budget, notes));
  }

  /** Complete once {@link #finish} has returned. */
  public Notes notes() {
    return notes;
  }

  private static Function<Run, Result> instant(Planner planner, Expr expr, long millis) {
    Grid time = Grid.instant(millis);
    return switch (ValueType.of(expr)) {
      case STRING -> _ -> new Result.Text(millis, ((Expr.StringLiteral) expr).value());
      case SCALAR -> {
        ScalarPlan scalar = planner.planScalar(expr, time);
        yield run -> new Result.Scalar(millis, scalar.evaluate(run).at(0));
      }
      case INSTANT_VECTOR -> {
        var rows = planner.planVector(expr, time);
        yield run -> new Result.Vector(Result.Series.of(rows.apply(run), time, run.budget()));
      }
      case RANGE_VECTOR -> planner.planRange(expr, time).andThen(Query::sortedMatrix);
    };
  }

  private static Function<Run, List<Result.Series>> range(Planner planner, Expr expr, Grid times) {
    Expr vector =
        ValueType.of(expr) == ValueType.SCALAR ? new Expr.Call("vector", List.of(expr)) : expr;
    var rows = planner.planVector(vector, times);
    return run -> Result.Series.of(rows.apply(run), times, run.budget());
  }

  private static Result sortedMatrix(List<Result.Series> series) {
    return new Result.Matrix(
        series.stream().sorted(Comparator.comparing(Result.Series::labels)).toList());
  }
}
