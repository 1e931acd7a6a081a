package io.skerry.promql;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Notes;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.plan.Planner;
import io.skerry.promql.plan.Result;
import io.skerry.promql.plan.Run;
import io.skerry.promql.plan.ScalarPlan;
import io.skerry.promql.plan.ValueType;
import io.skerry.promql.syntax.Expr;
import io.skerry.promql.syntax.Parser;
import io.skerry.promql.syntax.QueryTimes;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * A planned query. The caller runs its {@link #fragments} over every series, wherever they are, and
 * hands the outputs to {@link #finish}. Nothing here waits or does I/O.
 */
public final class Query {
  /** The most steps in a range query, as in Prometheus. */
  public static final int STEPS_MAX = 11_000;

  private final List<Fragment> fragments;
  private final Function<Run, Result> remainder;
  private final QueryBudget budget;
  private final Notes notes = new Notes();

  /**
   * Parses and plans a query.
   *
   * @throws QueryException if the query is malformed or past a limit
   */
  public static Query plan(String text, QueryTimes times, long lookbackMillis, QueryBudget budget) {
    return new Query(text, times, lookbackMillis, true, budget);
  }

  /** The same, with bare selectors for fragments, so that the caller sees every series. */
  public static Query planWithoutPushDown(
      String text, QueryTimes times, long lookbackMillis, QueryBudget budget) {
    return new Query(text, times, lookbackMillis, false, budget);
  }

  private Query(
      String text, QueryTimes times, long lookbackMillis, boolean pushDown, QueryBudget budget) {
    this.budget = budget;
    var planner = new Planner(times, lookbackMillis, pushDown, budget, notes);
    Expr expr = Parser.parse(text, times);
    remainder =
        times.isInstant()
            ? instant(planner, expr, times.startMillis())
            : range(planner, expr, grid(times));
    fragments = List.copyOf(planner.fragments());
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

  private static Function<Run, Result> range(Planner planner, Expr expr, Grid times) {
    Expr vector =
        ValueType.of(expr) == ValueType.SCALAR ? new Expr.Call("vector", List.of(expr)) : expr;
    var rows = planner.planVector(vector, times);
    return run -> sortedMatrix(Result.Series.of(rows.apply(run), times, run.budget()));
  }

  private static Result sortedMatrix(List<Result.Series> series) {
    return new Result.Matrix(
        series.stream().sorted(Comparator.comparing(Result.Series::labels)).toList());
  }

  private static Grid grid(QueryTimes times) {
    if (times.endMillis() < times.startMillis()) {
      throw QueryException.badRequest("end timestamp must not be before start time");
    }
    long intervals = (times.endMillis() - times.startMillis()) / times.stepMillis();
    if (intervals > STEPS_MAX) {
      throw QueryException.badRequest(
          "exceeded maximum resolution of 11,000 points per timeseries: use a larger step");
    }
    return new Grid(times.startMillis(), times.stepMillis(), (int) intervals + 1);
  }
}
