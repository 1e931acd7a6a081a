package io.skerry.promql.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.function.RangeFunction;
import io.skerry.promql.function.ValueFunction;
import io.skerry.promql.model.Aggregator;
import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.Matching;
import io.skerry.promql.model.Operator;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Scalars;
import io.skerry.promql.model.TypeLabels;
import io.skerry.promql.pipeline.FinalAggregation;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.syntax.Expr;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The labels that all of a query's aggregations and joins keep. Series that differ in them never
 * meet, so the query can be finished for a few of their values at a time. In {@code a and topk by
 * (meter) (1, b)} that is {@code meter}, whichever regions a meter's series lie in.
 *
 * <p>A last sum, count, minimum or maximum need not keep them, as it can be taken of the parts'.
 */
public final class Division {
  private final Expr query;
  private final Grouping kept;
  private final List<Slice> names;
  private final @Nullable Aggregator ofParts;

  private Division(Expr query, Grouping kept, @Nullable Aggregator ofParts) {
    this.query = query;
    this.kept = kept;
    names = kept.names().stream().map(name -> Slice.of(name.getBytes(UTF_8))).toList();
    this.ofParts = ofParts;
  }

  /** Empty if any two series may meet. */
  public static Optional<Division> of(Expr query) {
    return keptBy(query)
        .map(kept -> new Division(query, kept, null))
        .or(() -> query instanceof Expr.Aggregate last ? beneath(last) : Optional.empty());
  }

  private static Optional<Division> beneath(Expr.Aggregate last) {
    Aggregator ofParts =
        switch (last.aggregator()) {
          case SUM, MIN, MAX, GROUP -> last.aggregator();
          case COUNT -> Aggregator.SUM;
          default -> null;
        };
    return ofParts == null || last.grouping().keeps(Labels.METRIC_NAME)
        ? Optional.empty()
        : keptBy(last.operand()).map(kept -> new Division(last, kept, ofParts));
  }

  /** Of a {@link Labels#key}. It is the same for any two series, or partials, that can meet. */
  public int hashOf(Slice key) {
    int hash = 0;
    for (var in = new ByteReader(key); in.hasRemaining(); ) {
      boolean named = names.contains(in.readSized());
      Slice value = in.readSized();
      hash = named == kept.without() ? hash : (hash + value.hashCode()) * 0x9E3779B9;
    }
    return hash >>> Short.SIZE;
  }

  /** Whether the result can have a label that the selected series have. */
  public boolean mayYield(String label) {
    return mayYield(query, label);
  }

  /** What takes the parts' results. Null if those are the answer as they are. */
  public @Nullable FinalAggregation newTotal(int steps, QueryBudget budget) {
    return ofParts == null
        ? null
        : new FinalAggregation(
            new Pipeline.Aggregation(ofParts, new Grouping(true, List.of()), Scalars.UNUSED),
            steps,
            budget);
  }

  /** Whether it only keeps its left side at some times, as {@code x and on () hour() > 7} does. */
  static boolean isMask(Expr.Binary binary) {
    return (binary.operator() == Operator.AND || binary.operator() == Operator.UNLESS)
        && binary.matching().grouping().equals(Grouping.ALL_IN_ONE)
        && !readsData(binary.right());
  }

  private static Optional<Grouping> keptBy(Expr expr) {
    List<Grouping> all = new ArrayList<>(List.of(new Grouping(true, TypeLabels.NAMES)));
    if (!addGroupings(expr, all)) {
      return Optional.empty();
    }
    boolean without = all.stream().allMatch(Grouping::without);
    List<String> names =
        all.stream()
            .flatMap(grouping -> grouping.names().stream())
            .distinct()
            .filter(name -> without || all.stream().allMatch(grouping -> grouping.keeps(name)))
            .toList();
    return names.isEmpty() ? Optional.empty() : Optional.of(new Grouping(without, names));
  }

  /** Returns false if an expression makes up series or labels, or a scalar of many series. */
  private static boolean addGroupings(Expr expr, List<Grouping> all) {
    if (ValueType.of(expr) == ValueType.SCALAR) {
      return !readsData(expr);
    } else if (!readsData(expr)) {
      return false;
    }
    switch (expr) {
      case Expr.Binary binary when isMask(binary) -> {
        return addGroupings(binary.left(), all);
      }
      case Expr.Binary binary -> {
        all.add(binary.matching().grouping());
        all.add(new Grouping(true, binary.matching().included()));
      }
      case Expr.Aggregate(Aggregator aggregator, _, _, _)
          when aggregator == Aggregator.COUNT_VALUES -> {
        return false;
      }
      case Expr.Aggregate aggregate -> all.add(aggregate.grouping());
      case Expr.Call(String name, _)
          when RangeFunction.named(name) == null
              && ValueFunction.named(name) == null
              && !List.of("timestamp", "default_rollup").contains(name) -> {
        return false;
      }
      default -> {}
    }
    return operands(expr).allMatch(each -> addGroupings(each, all));
  }

  private static boolean mayYield(Expr expr, String label) {
    return switch (expr) {
      case Expr.Aggregate aggregate
          when !aggregate.aggregator().picksSeries() && !aggregate.grouping().keeps(label) ->
          false;
      case Expr.Binary(Operator operator, _, Matching matching, _, _)
          when !operator.isSetOperator()
              && operands(expr).noneMatch(each -> ValueType.of(each) == ValueType.SCALAR)
              && matching.cardinality() == Matching.Cardinality.ONE_TO_ONE
              && !matching.grouping().keeps(label) ->
          false;
      default -> isSelector(expr) || operands(expr).anyMatch(each -> mayYield(each, label));
    };
  }

  private static boolean readsData(Expr expr) {
    return isSelector(expr)
        || (expr instanceof Expr.Call call && call.function().equals("info"))
        || operands(expr).anyMatch(Division::readsData);
  }

  private static boolean isSelector(Expr expr) {
    return expr instanceof Expr.Selector
        || expr instanceof Expr.RangeSelector
        || expr instanceof Expr.Smoothed;
  }

  private static Stream<Expr> operands(Expr expr) {
    return switch (expr) {
      case Expr.Call call -> call.arguments().stream();
      case Expr.Aggregate aggregate ->
          Stream.concat(Stream.ofNullable(aggregate.parameter()), Stream.of(aggregate.operand()));
      case Expr.Binary binary -> Stream.of(binary.left(), binary.right());
      case Expr.Subquery subquery -> Stream.of(subquery.inner());
      case Expr.Parentheses(Expr inner) -> Stream.of(inner);
      case Expr.Negation(Expr operand) -> Stream.of(operand);
      case Expr.Plus(Expr operand) -> Stream.of(operand);
      default -> Stream.empty();
    };
  }
}
