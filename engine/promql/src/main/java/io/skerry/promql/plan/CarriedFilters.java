package io.skerry.promql.plan;

import io.skerry.promql.function.RangeFunction;
import io.skerry.promql.function.ValueFunction;
import io.skerry.promql.model.Aggregator;
import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.Matching;
import io.skerry.promql.model.Operator;
import io.skerry.promql.model.TypeLabels;
import io.skerry.promql.syntax.Expr;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Copies matchers from one side of a join to the other, which then reads no series that could have
 * no partner. In {@code a{site="s1"} * on (site) b}, only that site's {@code b} is read.
 */
final class CarriedFilters {
  /** Keeps a long chain of operators from giving every selector the matchers of all others. */
  private static final int CARRIED_MAX = 8;

  /** A matcher on this label would turn the other side's joined series into their copies. */
  private final String replicaLabel;

  CarriedFilters(String replicaLabel) {
    this.replicaLabel = replicaLabel;
  }

  /** Gives one expression the matchers that another has on some labels. */
  Expr carry(Expr from, Grouping labels, Expr to) {
    List<Matcher> matchers =
        metByAll(from)
            .filter(matcher -> labels.keeps(matcher.name()) && !matcher.onMetricName())
            .filter(matcher -> !matcher.name().equals(replicaLabel))
            .filter(matcher -> !TypeLabels.NAMES.contains(matcher.name()))
            .limit(CARRIED_MAX)
            .toList();
    return narrow(to, matchers);
  }

  /** Matchers that every series of the result passes, but for its name. */
  private static Stream<Matcher> metByAll(Expr expr) {
    return switch (expr) {
      case Expr.Selector selector -> selector.matchers().stream();
      case Expr.Smoothed(Expr.Selector selector) -> metByAll(selector);
      case Expr.RangeSelector range -> metByAll(range.selector());
      case Expr.Subquery subquery -> metByAll(subquery.inner());
      case Expr.Negation(Expr operand) -> metByAll(operand);
      case Expr.Call call when keepsLabels(call) ->
          call.arguments().stream().flatMap(CarriedFilters::metByAll);
      case Expr.Aggregate aggregate ->
          metByAll(aggregate.operand()).filter(matcher -> keeps(aggregate, matcher));
      case Expr.Binary binary when hasScalarOnLeft(binary) -> metByAll(binary.right());
      case Expr.Binary binary when binary.operator() != Operator.OR ->
          metByAll(binary.matching().isSwapped() ? binary.right() : binary.left())
              .filter(matcher -> mainSideGives(binary, matcher));
      default -> Stream.of();
    };
  }

  /** Leaves every series of the result that passes the matchers as it is. */
  private static Expr narrow(Expr expr, List<Matcher> matchers) {
    if (matchers.isEmpty()) {
      return expr;
    }
    return switch (expr) {
      case Expr.Selector selector -> withMatchers(selector, matchers);
      case Expr.Smoothed(var selector) -> new Expr.Smoothed(withMatchers(selector, matchers));
      case Expr.RangeSelector(var selector, long range, var edges) ->
          new Expr.RangeSelector(withMatchers(selector, matchers), range, edges);
      case Expr.Subquery(Expr inner, long range, long step, var shift) ->
          new Expr.Subquery(narrow(inner, matchers), range, step, shift);
      case Expr.Negation(Expr operand) -> new Expr.Negation(narrow(operand, matchers));
      case Expr.Call call when keepsLabels(call) ->
          new Expr.Call(
              call.function(),
              call.arguments().stream().map(argument -> narrow(argument, matchers)).toList());
      case Expr.Aggregate aggregate ->
          new Expr.Aggregate(
              aggregate.aggregator(),
              aggregate.grouping(),
              aggregate.parameter(),
              narrow(
                  aggregate.operand(),
                  matchers.stream().filter(matcher -> keeps(aggregate, matcher)).toList()));
      case Expr.Binary binary -> narrowSides(binary, matchers);
      default -> expr;
    };
  }

  /** The other side gets the matchers in turn, when this operator is planned. */
  private static Expr narrowSides(Expr.Binary binary, List<Matcher> matchers) {
    boolean both = binary.operator() == Operator.OR;
    boolean right = binary.matching().isSwapped() || hasScalarOnLeft(binary);
    List<Matcher> kept = matchers.stream().filter(it -> mainSideGives(binary, it)).toList();
    return new Expr.Binary(
        binary.operator(),
        binary.returnBool(),
        binary.matching(),
        both || !right ? narrow(binary.left(), kept) : binary.left(),
        both || right ? narrow(binary.right(), kept) : binary.right());
  }

  private static Expr.Selector withMatchers(Expr.Selector selector, List<Matcher> more) {
    List<Matcher> all = new ArrayList<>(selector.matchers());
    for (Matcher matcher : more) {
      if (all.size() < 2 * CARRIED_MAX
          && all.stream().map(Condition::of).noneMatch(Condition.of(matcher)::equals)) {
        all.add(matcher);
      }
    }
    return new Expr.Selector(all, selector.shift());
  }

  private static boolean keepsLabels(Expr.Call call) {
    return RangeFunction.named(call.function()) != null
        || ValueFunction.named(call.function()) != null;
  }

  private static boolean keeps(Expr.Aggregate aggregate, Matcher matcher) {
    return aggregate.aggregator() != Aggregator.COUNT_VALUES
        && aggregate.grouping().keeps(matcher.name());
  }

  /** Whether a result has the matcher's label as the series that it is made from has. */
  private static boolean mainSideGives(Expr.Binary binary, Matcher matcher) {
    Matching matching = binary.matching();
    boolean keepsAll =
        matching.cardinality() != Matching.Cardinality.ONE_TO_ONE
            || binary.operator() == Operator.AND
            || binary.operator() == Operator.UNLESS;
    return keepsAll
        ? !matching.included().contains(matcher.name())
        : matching.grouping().keeps(matcher.name());
  }

  private static boolean hasScalarOnLeft(Expr.Binary binary) {
    return ValueType.of(binary.left()) == ValueType.SCALAR;
  }
}
