package io.skerry.promql.plan;

import io.skerry.promql.function.RangeCall;
import io.skerry.promql.function.RangeFunction;
import io.skerry.promql.function.ValueFunction;
import io.skerry.promql.function.Window;
import io.skerry.promql.model.Aggregator;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.Notes;
import io.skerry.promql.model.Operator;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.Scalars;
import io.skerry.promql.pipeline.FinalAggregation;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.pipeline.Stage;
import io.skerry.promql.syntax.Expr;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.promql.vector.RowSet;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Plans one query. It pushes as much as it can into fragments: each selector, the per-series
 * functions and operators above it, and the first aggregation above those.
 */
public final class Planner {
  /** How far back an instant selector looks for a point, unless the query says otherwise. */
  public static final long LOOKBACK_DEFAULT_MILLIS = 300_000;

  /**
   * A scalar that changes with time is sent to each node as a value for each step. This many are
   * enough for a year of minutes, and leave room in a request for all else.
   */
  private static final int SENT_VALUES_MAX = 600_000;

  /** Roughly the heap of a fragment, with its place in the plan, its filter and its coded form. */
  private static final int FRAGMENT_BYTES = 768;

  private final Lookbacks lookbacks;
  private final PushDown pushDown;
  private final QueryBudget budget;
  private final Notes notes;
  private final List<Fragment> fragments;
  private final RangePlanner ranges = new RangePlanner(this);
  private final ScalarPlanner scalars;
  private final CallPlanner calls;
  private final CarriedFilters filters;
  private final JoinPlanner joins;
  private int sentValues;

  /** Whether what is being planned {@linkplain Pipeline#feedsCounter feeds a counter}. */
  private boolean feedsCounter;

  /** It adds to the fragments what must be fetched, in the order of {@link Run#outputs}. */
  public Planner(
      QueryTimes times,
      Lookbacks lookbacks,
      PushDown pushDown,
      List<Fragment> fragments,
      QueryBudget budget,
      Notes notes) {
    this.fragments = fragments;
    this.notes = notes;
    this.lookbacks = lookbacks;
    this.pushDown = pushDown;
    this.budget = budget;
    filters = new CarriedFilters(pushDown.replicaLabel());
    joins = new JoinPlanner(this, pushDown);
    scalars = new ScalarPlanner(this, times, budget);
    calls = new CallPlanner(this, ranges, scalars, times);
  }

  Function<Run, List<Row>> planVector(Expr expr, Grid times) {
    return rows(vector(expr, times));
  }

  /**
   * Plans a whole query's vector.
   *
   * @param onPassedThrough hears of each fragment whose partials are each a series of the result
   */
  public Function<Run, List<Row>> planResult(Expr expr, Grid times, IntConsumer onPassedThrough) {
    VectorPlan plan = vector(expr, times);
    List<VectorPlan> fetchedFirst =
        switch (plan) {
          case VectorPlan.Divided divided -> List.of(divided.placed());
          case VectorPlan.Parts parts -> parts.each();
          case VectorPlan.Pushed _, VectorPlan.Local _ -> List.of(plan);
        };
    if (fetchedFirst.stream()
        .allMatch(
            each ->
                each instanceof VectorPlan.Pushed(Fragment series) && !series.namesMayCollide())) {
      IntStream.range(fragments.size(), fragments.size() + fetchedFirst.size())
          .forEach(onPassedThrough);
    }
    return rows(plan);
  }

  public ScalarPlan planScalar(Expr expr, Grid times) {
    return scalars.plan(expr, times);
  }

  public Function<Run, List<Result.Series>> planRange(Expr expr, Grid time) {
    return ranges.result(expr, time);
  }

  List<Lookbacks.Rule> divide(Expr.Selector selector) {
    return lookbacks.divide(selector.matchers(), pushDown.replicaLabel());
  }

  /** Reads each series of a selector with the source that goes with its lookback. */
  VectorPlan withLookbacks(Expr.Selector selector, LongFunction<RangeCall> source) {
    List<VectorPlan> parts = new ArrayList<>();
    for (Lookbacks.Rule part : divide(selector)) {
      parts.add(
          new VectorPlan.Pushed(
              new Fragment(part.matchers(), pipelineOf(source.apply(part.millis())))));
    }
    return parts.size() == 1 ? parts.getFirst() : new VectorPlan.Parts(parts);
  }

  Pipeline pipelineOf(RangeCall source) {
    return Pipeline.of(source).feedingCounter(feedsCounter);
  }

  /** Plans the inner expression of a subquery, to which a function is applied. */
  VectorPlan beneath(RangeFunction function, Supplier<VectorPlan> inner) {
    boolean outer = feedsCounter;
    feedsCounter |= function.use().isOfCounters();
    VectorPlan plan = inner.get();
    feedsCounter = outer;
    return plan;
  }

  PushDown pushDown() {
    return pushDown;
  }

  CarriedFilters filters() {
    return filters;
  }

  VectorPlan vector(Expr expr, Grid times) {
    if (ValueType.of(expr) != ValueType.INSTANT_VECTOR) {
      throw ValueType.INSTANT_VECTOR.mismatch(expr);
    }
    return switch (expr) {
      case Expr.Selector selector -> latest(selector, RangeFunction.LATEST, times);
      case Expr.Smoothed(Expr.Selector selector) -> ranges.smoothed(selector, times);
      case Expr.Call call -> calls.plan(call, times);
      case Expr.Aggregate aggregate -> aggregate(aggregate, times);
      case Expr.Binary binary -> binary(binary, times);
      case Expr.Plus(Expr operand) -> vector(operand, times);
      case Expr.Negation(Expr operand) ->
          transform(
              vector(operand, times), ValueFunction.NEGATE, ScalarPlan.UNUSED, ScalarPlan.UNUSED);
      default -> throw new IllegalStateException("not a vector: " + expr);
    };
  }

  VectorPlan latest(Expr.Selector selector, RangeFunction function, Grid times) {
    Grid ends = selector.shift().apply(times);
    return withLookbacks(
        selector,
        millis -> new RangeCall(function, times, ends, millis, Scalars.UNUSED, Scalars.UNUSED));
  }

  VectorPlan transform(
      VectorPlan input, ValueFunction function, ScalarPlan first, ScalarPlan second) {
    return addStage(input, first, second, (a, b) -> new Stage.Transform(function, a, b));
  }

  /** Adds a per-series step: to the fragment if its scalars can be sent, else on the gateway. */
  VectorPlan addStage(
      VectorPlan input,
      ScalarPlan first,
      ScalarPlan second,
      BiFunction<Scalars, Scalars, Stage> bind) {
    if (input instanceof VectorPlan.Divided(VectorPlan placed, VectorPlan rest)
        && first.known() != null
        && second.known() != null) {
      return new VectorPlan.Divided(
          addStage(placed, first, second, bind), addStage(rest, first, second, bind));
    }
    if (input instanceof VectorPlan.Parts(List<VectorPlan> parts)
        && first.known() != null
        && second.known() != null) {
      return new VectorPlan.Parts(
          parts.stream().map(part -> addStage(part, first, second, bind)).toList());
    }
    if (pushDown.enabled()
        && input instanceof VectorPlan.Pushed(Fragment fragment)
        && takeForSending(first, second)) {
      Stage stage = bind.apply(first.requireKnown(), second.requireKnown());
      return new VectorPlan.Pushed(fragment.then(stage));
    }
    var rows = rows(input);
    return new VectorPlan.Local(
        run -> {
          Stage stage = bind.apply(first.evaluate(run), second.evaluate(run));
          return runStage(stage, rows.apply(run), run);
        });
  }

  /** Counts two scalars as part of the fragments, unless they need data or there is no room. */
  boolean takeForSending(ScalarPlan first, ScalarPlan second) {
    if (first.known() == null || second.known() == null) {
      return false;
    }
    int values = first.known().values().length - 1 + second.known().values().length - 1;
    if (sentValues + values > SENT_VALUES_MAX) {
      return false;
    }
    sentValues += values;
    return true;
  }

  /** A plan that yields each series once, where a join in regions may yield it in pieces. */
  VectorPlan inWholeSeries(VectorPlan plan) {
    return plan instanceof VectorPlan.Pushed(Fragment fragment) && !fragment.pipeline().joins()
        ? plan
        : new VectorPlan.Local(rows(plan));
  }

  /** Ends push-down for this plan. */
  Function<Run, List<Row>> rows(VectorPlan plan) {
    return switch (plan) {
      case VectorPlan.Local local -> local.rows();
      case VectorPlan.Pushed(Fragment fragment) -> fetchRows(fragment);
      case VectorPlan.Divided(VectorPlan placed, VectorPlan rest) ->
          rowsOfAll(List.of(placed, rest));
      case VectorPlan.Parts(List<VectorPlan> parts) -> rowsOfAll(parts);
    };
  }

  private Function<Run, List<Row>> rowsOfAll(List<VectorPlan> plans) {
    var each = plans.stream().map(this::rows).toList();
    return run ->
        each.stream()
            .flatMap(rows -> rows.apply(run).stream())
            .sorted(Comparator.comparing(Row::labels))
            .toList();
  }

  private Function<Run, List<Row>> fetchRows(Fragment fragment) {
    int output = fetch(fragment);
    boolean dropName = fragment.pipeline().dropsName();
    boolean inPieces = fragment.pipeline().joins();
    return run -> {
      List<Row> rows = new ArrayList<>();
      for (Partial series : run.outputs().get(output)) {
        rows.add(new Row(series.labels(), dropName, series.values()));
      }
      rows.sort(Comparator.comparing(Row::labels));
      return inPieces ? RowSet.relabel(rows, row -> row, budget) : rows;
    };
  }

  Notes notes() {
    return notes;
  }

  /** Adds a fragment, and returns the index of its output. */
  int fetch(Fragment fragment) {
    long bytes = FRAGMENT_BYTES;
    // Fragments share a carried matcher, but each has its text when the plan is coded.
    for (Matcher matcher : fragment.matchers()) {
      bytes += 3L * (matcher.name().length() + matcher.value().length());
    }
    budget.reserve(bytes);
    fragments.add(fragment);
    return fragments.size() - 1;
  }

  /** Checks the types in a vector expression whose value is not needed. */
  void checkOnly(Expr expr) {
    int needed = fragments.size();
    vector(expr, Grid.instant(0));
    fragments.subList(needed, fragments.size()).clear();
  }

  /** The same quantile argument, which now adds a warning if it is out of range. */
  ScalarPlan warnUnlessFraction(ScalarPlan fraction) {
    if (fraction.known() != null) {
      CallPlanner.checkQuantile(fraction.known(), notes);
      return fraction;
    }
    return new ScalarPlan(
        null,
        fraction
            .compute()
            .andThen(
                values -> {
                  CallPlanner.checkQuantile(values, notes);
                  return values;
                }));
  }

  Function<Run, List<Row>> aggregateRows(
      VectorPlan input,
      Aggregator aggregator,
      Grouping grouping,
      ScalarPlan parameter,
      String valueLabel,
      Grid times) {
    var feed = feed(input, aggregator, grouping, parameter);
    return run -> {
      Scalars values = parameter.evaluate(run);
      checkParameter(aggregator, values, run);
      var aggregation =
          new FinalAggregation(
              new Pipeline.Aggregation(aggregator, grouping, values), times.count(), budget);
      feed.accept(run, aggregation);
      return aggregation.finish(valueLabel);
    };
  }

  private BiConsumer<Run, FinalAggregation> feed(
      VectorPlan input, Aggregator aggregator, Grouping grouping, ScalarPlan parameter) {
    if (input instanceof VectorPlan.Divided(VectorPlan placed, VectorPlan rest)) {
      return feed(placed, aggregator, grouping, parameter)
          .andThen(feed(rest, aggregator, grouping, parameter));
    }
    if (input instanceof VectorPlan.Parts(List<VectorPlan> parts)) {
      var feeds = parts.stream().map(part -> feed(part, aggregator, grouping, parameter)).toList();
      return (run, into) -> feeds.forEach(feed -> feed.accept(run, into));
    }
    VectorPlan series = input;
    if (pushDown.enabled()
        && input instanceof VectorPlan.Pushed(Fragment fragment)
        && takeForSending(parameter, ScalarPlan.UNUSED)) {
      Fragment aggregated =
          fragment.yielding(
              new Pipeline.Aggregation(aggregator, grouping, parameter.requireKnown()));
      if (!aggregator.picksSeries()) {
        int output = fetch(aggregated);
        boolean dropName = fragment.pipeline().dropsName();
        return (run, into) ->
            run.outputs().get(output).forEach(partial -> into.merge(partial, dropName));
      }
      series = new VectorPlan.Pushed(aggregated);
    }
    var rows = rows(series);
    return (run, into) -> rows.apply(run).forEach(into::add);
  }

  private VectorPlan aggregate(Expr.Aggregate aggregate, Grid times) {
    ScalarPlan parameter = ScalarPlan.UNUSED;
    String valueLabel = "";
    if (aggregate.parameter() != null && aggregate.aggregator() == Aggregator.COUNT_VALUES) {
      valueLabel = CallPlanner.string(aggregate.parameter());
      if (valueLabel.isEmpty()) {
        throw QueryException.badRequest("invalid label name \"\"");
      }
    } else if (aggregate.parameter() != null) {
      parameter = scalars.plan(aggregate.parameter(), times);
    }
    VectorPlan input = vector(aggregate.operand(), times);
    return new VectorPlan.Local(
        aggregateRows(
            input, aggregate.aggregator(), aggregate.grouping(), parameter, valueLabel, times));
  }

  private static void checkParameter(Aggregator aggregator, Scalars parameter, Run run) {
    if (aggregator == Aggregator.QUANTILE) {
      CallPlanner.checkQuantile(parameter, run.notes());
    } else if (Arrays.stream(parameter.values()).anyMatch(Double::isNaN)) {
      throw QueryException.execution("Parameter value is NaN");
    }
  }

  private VectorPlan binary(Expr.Binary binary, Grid times) {
    boolean scalarOnLeft = ValueType.of(binary.left()) == ValueType.SCALAR;
    if (scalarOnLeft || ValueType.of(binary.right()) == ValueType.SCALAR) {
      ScalarPlanner.checkScalarOperand(binary);
      return addStage(
          vector(scalarOnLeft ? binary.right() : binary.left(), times),
          scalars.plan(scalarOnLeft ? binary.left() : binary.right(), times),
          ScalarPlan.UNUSED,
          (scalar, _) ->
              new Stage.WithScalar(binary.operator(), binary.returnBool(), scalarOnLeft, scalar));
    }
    Expr left = binary.left();
    Expr right = binary.right();
    if (binary.operator() != Operator.OR) {
      Grouping matched = binary.matching().grouping();
      right = filters.carry(binary.left(), matched, right);
      if (binary.operator() != Operator.UNLESS) {
        left = filters.carry(binary.right(), matched, left);
      }
    }
    VectorPlan leftPlan = vector(left, times);
    VectorPlan rightPlan = vector(right, times);
    return Division.isMask(binary)
            && leftPlan instanceof VectorPlan.Pushed(Fragment fragment)
            && fragment.pipeline().dropsName()
        ? masked(leftPlan, binary.operator(), rightPlan, times)
        : joins.plan(binary, leftPlan, rightPlan);
  }

  /**
   * Keeps some steps of every series, such as a tariff's hours, where the series are. A clamp does
   * that in every release: it changes no value between the infinities, and drops all if its bounds
   * are crossed. It also drops the name.
   */
  private VectorPlan masked(VectorPlan input, Operator operator, VectorPlan mask, Grid times) {
    List<Row> rows = rows(mask).apply(new Run(List.of(), budget, notes));
    Scalars upper =
        Scalars.tabulate(
            times.count(),
            step ->
                rows.stream().anyMatch(row -> Row.present(row.values()[step]))
                        == (operator == Operator.AND)
                    ? Double.POSITIVE_INFINITY
                    : Double.NEGATIVE_INFINITY,
            budget);
    Scalars lower = Scalars.tabulate(upper.values().length, step -> -upper.at(step), budget);
    return transform(input, ValueFunction.CLAMP, ScalarPlan.of(lower), ScalarPlan.of(upper));
  }

  private static List<Row> runStage(Stage stage, List<Row> input, Run run) {
    List<Row> series =
        stage instanceof Stage.OverSubquery
            ? RowSet.dropNames(input, run.budget()).stream()
                .sorted(Comparator.comparing(Row::labels))
                .toList()
            : input;
    UnaryOperator<double[]> function =
        stage.start(run.budget(), run.budget(), new Window(), _ -> null);
    List<Row> rows = new ArrayList<>();
    for (Row row : stage.dropsName() ? losingNames(series, run.budget()) : series) {
      run.budget().check();
      double[] values = function.apply(row.values());
      if (Row.anyPresent(values)) {
        if (stage instanceof Stage.OverSubquery) {
          run.budget().reserve(8L * values.length);
          values = values.clone();
        }
        rows.add(new Row(row.labels(), row.dropName(), values));
      }
    }
    return rows;
  }

  /** Marks the rows, which joins those that only the mark kept apart. */
  private static List<Row> losingNames(List<Row> rows, QueryBudget budget) {
    return RowSet.relabel(rows, row -> row.withLabels(row.labels(), true), budget);
  }
}
