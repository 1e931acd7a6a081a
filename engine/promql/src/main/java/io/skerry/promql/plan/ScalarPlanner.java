package io.skerry.promql.plan;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Numbers;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.Scalars;
import io.skerry.promql.syntax.Expr;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.DoubleBinaryOperator;

/** Plans scalar expressions, and computes at once those that read no data. */
final class ScalarPlanner {
  private final Planner planner;
  private final QueryTimes query;
  private final QueryBudget budget;

  ScalarPlanner(Planner planner, QueryTimes query, QueryBudget budget) {
    this.planner = planner;
    this.query = query;
    this.budget = budget;
  }

  ScalarPlan plan(Expr expr, Grid times) {
    if (ValueType.of(expr) != ValueType.SCALAR) {
      throw ValueType.SCALAR.mismatch(expr);
    }
    return switch (expr) {
      case Expr.NumberLiteral(double value) -> ScalarPlan.of(value);
      case Expr.Plus(Expr operand) -> plan(operand, times);
      case Expr.Negation(Expr operand) ->
          combine(plan(operand, times), ScalarPlan.UNUSED, (value, _) -> -value);
      case Expr.Binary binary -> {
        checkScalarOperand(binary);
        if (binary.operator().isComparison() && !binary.returnBool()) {
          throw QueryException.badRequest("comparisons between scalars must use BOOL modifier");
        }
        yield combine(
            plan(binary.left(), times), plan(binary.right(), times), binary.operator()::apply);
      }
      case Expr.Call call -> call(call, times);
      default -> throw new IllegalStateException("not a scalar: " + expr);
    };
  }

  ScalarPlan time(Grid times) {
    return ScalarPlan.of(Scalars.tabulate(times.count(), step -> times.at(step) / 1e3, budget));
  }

  static void checkScalarOperand(Expr.Binary binary) {
    if (binary.operator().isSetOperator()) {
      throw QueryException.badRequest(
          "set operator \""
              + binary.operator().symbol()
              + "\" not allowed in binary scalar expression");
    }
    if (!binary.matching().grouping().names().isEmpty()) {
      throw QueryException.badRequest("vector matching only allowed between instant vectors");
    }
  }

  private ScalarPlan call(Expr.Call call, Grid times) {
    String name = call.function();
    int count =
        name.equals("scalar") || name.equals("timezone_offset") ? 1 : name.endsWith("_of") ? 2 : 0;
    List<Expr> arguments = CallPlanner.arguments(call, count, count);
    return switch (name) {
      case "time" -> time(times);
      case "timezone_offset" -> secondsAheadOfUtc(CallPlanner.string(arguments.getFirst()), times);
      case "pi" -> ScalarPlan.of(Math.PI);
      case "start" -> ScalarPlan.of(query.startMillis() / 1e3);
      case "end" -> ScalarPlan.of(query.endMillis() / 1e3);
      case "step" -> ScalarPlan.of(query.stepMillis() / 1e3);
      case "range" -> ScalarPlan.of((query.endMillis() - query.startMillis()) / 1e3);
      case "min_of", "max_of" ->
          combine(
              plan(arguments.get(0), times),
              plan(arguments.get(1), times),
              name.equals("min_of") ? Numbers::min : Numbers::max);
      case "scalar" -> {
        var rows = planner.planVector(arguments.getFirst(), times);
        yield new ScalarPlan(
            null,
            run -> {
              List<Row> input = rows.apply(run);
              return Scalars.tabulate(times.count(), step -> onlyValue(input, step), budget);
            });
      }
      default -> throw new IllegalStateException("not a scalar function: " + name);
    };
  }

  private ScalarPlan secondsAheadOfUtc(String zone, Grid times) {
    ZoneRules rules;
    try {
      rules = ZoneId.of(zone).getRules();
    } catch (DateTimeException unknown) {
      throw QueryException.badRequest(
          Labels.quote(zone) + " is not a time zone such as \"Europe/Berlin\"");
    }
    return ScalarPlan.of(
        Scalars.tabulate(
            times.count(),
            step -> rules.getOffset(Instant.ofEpochMilli(times.at(step))).getTotalSeconds(),
            budget));
  }

  private static double onlyValue(List<Row> rows, int step) {
    double only = Row.ABSENT;
    for (Row row : rows) {
      if (Row.present(row.values()[step])) {
        if (Row.present(only)) {
          return Double.NaN;
        }
        only = row.values()[step];
      }
    }
    return Row.present(only) ? only : Double.NaN;
  }

  private ScalarPlan combine(ScalarPlan left, ScalarPlan right, DoubleBinaryOperator operator) {
    BiFunction<Scalars, Scalars, Scalars> apply =
        (a, b) ->
            Scalars.tabulate(
                Math.max(a.values().length, b.values().length),
                step -> operator.applyAsDouble(a.at(step), b.at(step)),
                budget);
    return left.known() != null && right.known() != null
        ? ScalarPlan.of(apply.apply(left.known(), right.known()))
        : new ScalarPlan(null, run -> apply.apply(left.evaluate(run), right.evaluate(run)));
  }
}
