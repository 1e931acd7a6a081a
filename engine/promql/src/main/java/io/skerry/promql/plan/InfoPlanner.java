package io.skerry.promql.plan;

import io.skerry.promql.function.RangeFunction;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.syntax.Expr;
import io.skerry.promql.vector.InfoLabels;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Plans {@code info}. */
final class InfoPlanner {
  private InfoPlanner() {}

  static VectorPlan plan(Expr.Call call, Grid times, Planner planner) {
    List<Expr> arguments = CallPlanner.arguments(call, 1, 2);
    Expr input = arguments.getFirst();
    List<Matcher> matchers = new ArrayList<>();
    if (arguments.size() == 2) {
      if (!(arguments.getLast() instanceof Expr.Selector selector)) {
        throw QueryException.badRequest("the second argument of info must be label selectors");
      }
      matchers.addAll(selector.matchers());
    }
    nameInfoMetrics(matchers);
    var rows = planner.planVector(input, times);
    List<Expr.Shift> shifts =
        shifts(input).distinct().map(each -> each.orElse(Expr.Shift.NONE)).toList();
    // A series' own info must be seen even if it does not match, or another would take its place.
    List<Matcher> read = matchers.stream().filter(InfoLabels::selectsWholeTargets).toList();
    var all = new Expr.Selector(read, shifts.size() == 1 ? shifts.getFirst() : Expr.Shift.NONE);
    var needed = (Expr.Selector) planner.filters().carry(input, InfoLabels.IDENTITY, all);
    var infos = planner.rows(planner.latest(needed, RangeFunction.LATEST_TIMESTAMP, times));
    return new VectorPlan.Local(
        run -> new InfoLabels(matchers, run.budget()).enrich(rows.apply(run), infos.apply(run)));
  }

  private static void nameInfoMetrics(List<Matcher> matchers) {
    List<Matcher.Type> types =
        matchers.stream().filter(Matcher::onMetricName).map(Matcher::type).toList();
    if (types.isEmpty()) {
      matchers.add(Matcher.metric("target_info"));
    } else if (!types.contains(Matcher.Type.EQUAL) && !types.contains(Matcher.Type.REGEX)) {
      matchers.add(new Matcher(Matcher.Type.REGEX, Labels.METRIC_NAME, ".+_info"));
    }
  }

  /**
   * When each of its vectors is read, or empty for one that no selector gives. Info series are read
   * at that time if all agree, and else at the evaluation's.
   */
  private static Stream<Optional<Expr.Shift>> shifts(Expr expr) {
    if (ValueType.of(expr) == ValueType.SCALAR) {
      return Stream.of();
    }
    return switch (expr) {
      case Expr.Selector selector ->
          Stream.of(Optional.of(within(selector.shift(), Expr.Shift.NONE)));
      case Expr.Smoothed(Expr.Selector selector) -> shifts(selector);
      case Expr.RangeSelector range -> shifts(range.selector());
      case Expr.Subquery subquery ->
          shifts(subquery.inner()).map(each -> each.map(inner -> within(inner, subquery.shift())));
      case Expr.Call call when call.function().equals("vector") || call.arguments().isEmpty() ->
          Stream.of(Optional.empty());
      case Expr.Call call when call.function().equals("info") ->
          shifts(call.arguments().getFirst());
      case Expr.Call call -> call.arguments().stream().flatMap(InfoPlanner::shifts);
      case Expr.Aggregate aggregate -> shifts(aggregate.operand());
      case Expr.Negation(Expr operand) -> shifts(operand);
      case Expr.Plus(Expr operand) -> shifts(operand);
      case Expr.Binary binary ->
          Stream.of(binary.left(), binary.right()).flatMap(InfoPlanner::shifts);
      default -> Stream.of();
    };
  }

  /** Offsets add up from the inside, until one has an {@code @}. */
  private static Expr.Shift within(Expr.Shift inner, Expr.Shift outer) {
    Long at = inner.atMillis() == null ? outer.atMillis() : inner.atMillis();
    long offset = inner.offsetMillis() + (inner.atMillis() == null ? outer.offsetMillis() : 0);
    return at == null ? new Expr.Shift(offset, null, null) : new Expr.Shift(0, at - offset, null);
  }
}
