package io.skerry.promql.plan;

import io.skerry.promql.function.RangeCall;
import io.skerry.promql.function.RangeFunction;
import io.skerry.promql.function.Samples;
import io.skerry.promql.function.Smoothing;
import io.skerry.promql.function.Window;
import io.skerry.promql.model.DeltaNames;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.Scalars;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.pipeline.Stage;
import io.skerry.promql.syntax.Expr;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;

/** Plans range vectors: selectors with a range, subqueries, and the functions over them. */
final class RangePlanner {
  private static final long SUBQUERY_STEP_DEFAULT_MILLIS = 60_000;
  private static final int SUBQUERY_STEPS_MAX = 1_000_000;
  private static final List<String> ANCHORED_FUNCTIONS =
      List.of("changes", "delta", "increase", "rate", "resets");
  private static final List<String> SMOOTHED_FUNCTIONS = List.of("delta", "increase", "rate");
  private static final List<String> COUNTER_FUNCTIONS = List.of("increase", "irate", "rate");

  /** A scan first reads this share of a range before it. */
  private static final int FIRST_REACH_DIVISOR = 16;

  /** Meters report every 15 or 30 minutes, whatever the lookback is. */
  private static final long METERS_REACH_MILLIS = 1_800_000;

  private final Planner planner;

  RangePlanner(Planner planner) {
    this.planner = planner;
  }

  VectorPlan call(
      RangeFunction function, Expr range, ScalarPlan first, ScalarPlan second, Grid times) {
    if (function == RangeFunction.CONSUMPTION) {
      return consumption(range, times);
    }
    if (range instanceof Expr.Subquery subquery) {
      Grid ends = subquery.shift().apply(times);
      Grid inner = innerTimes(subquery, ends);
      VectorPlan input = planner.beneath(function, () -> innerPlan(subquery, inner));
      boolean joinsMetrics =
          input instanceof VectorPlan.Pushed(Fragment fragment) && fragment.namesMayCollide();
      return planner.addStage(
          input,
          first,
          second,
          (a, b) ->
              new Stage.OverSubquery(
                  inner,
                  new RangeCall(function, times, ends, subquery.rangeMillis(), a, b),
                  joinsMetrics));
    }
    if (!(range instanceof Expr.RangeSelector selector)) {
      throw ValueType.RANGE_VECTOR.mismatch(range);
    }
    warnOfDeltas(function, selector.selector());
    Grid ends = selector.selector().shift().apply(times);
    if (selector.edges() != Expr.Edges.PLAIN) {
      checkEdges(function, selector.edges());
      return withEdges(function, selector, times);
    }
    BiFunction<Scalars, Scalars, RangeCall> bind =
        (a, b) -> new RangeCall(function, times, ends, selector.rangeMillis(), a, b);
    if (planner.takeForSending(first, second)) {
      var pipeline = planner.pipelineOf(bind.apply(first.requireKnown(), second.requireKnown()));
      return new VectorPlan.Pushed(new Fragment(selector.selector().matchers(), pipeline));
    }
    int output =
        fetchPoints(selector.selector().matchers(), times, ends, selector.rangeMillis(), 0);
    return new VectorPlan.Local(
        run -> {
          RangeCall call = bind.apply(first.evaluate(run), second.evaluate(run));
          List<Row> rows = new ArrayList<>();
          for (Partial series : run.outputs().get(output)) {
            Row row = Row.empty(series.labels(), function.dropsName(), times.count(), run.budget());
            call.evaluate(
                new Samples().wrap(series.nanos(), series.values()),
                new Window(),
                row.values(),
                run.budget());
            rows.add(row);
          }
          rows.removeIf(row -> !Row.anyPresent(row.values()));
          rows.sort(Comparator.comparing(Row::labels));
          return rows;
        });
  }

  private VectorPlan consumption(Expr range, Grid times) {
    if (!(range instanceof Expr.RangeSelector selector)
        || selector.edges() == Expr.Edges.SMOOTHED) {
      throw QueryException.badRequest(
          "consumption takes a selector with a range that is not smoothed, as in"
              + " consumption(meter_kwh[1d])");
    }
    return withEdges(RangeFunction.CONSUMPTION, selector, times);
  }

  private static void checkEdges(RangeFunction function, Expr.Edges edges) {
    List<String> allowed = edges == Expr.Edges.SMOOTHED ? SMOOTHED_FUNCTIONS : ANCHORED_FUNCTIONS;
    if (!allowed.contains(nameOf(function))) {
      throw QueryException.badRequest(
          "%s modifier can only be used with: %s - not with %s"
              .formatted(edges.keyword(), String.join(", ", allowed), nameOf(function)));
    }
  }

  /**
   * Amounts must add up over any gap, and so must all that is asked of a day or more. The rest
   * keeps Prometheus' lookback, which spares short rates a search of history for each new series.
   */
  private VectorPlan withEdges(RangeFunction function, Expr.RangeSelector range, Grid times) {
    boolean smoothed = range.edges() == Expr.Edges.SMOOTHED;
    long rangeMillis = range.rangeMillis();
    boolean anywhere =
        function == RangeFunction.INCREASE
            || function == RangeFunction.DELTA
            || function == RangeFunction.CONSUMPTION
            || rangeMillis >= RangeCall.DAY_MILLIS_MIN;
    Expr.Selector selector = range.selector();
    Grid ends = selector.shift().apply(times);
    Scalars none = Scalars.UNUSED;
    if (!anywhere) {
      return planner.withLookbacks(
          selector,
          millis ->
              new RangeCall(
                  function,
                  times,
                  ends,
                  rangeMillis,
                  none,
                  none,
                  millis,
                  false,
                  smoothed ? millis : 0));
    }
    long reach = Math.max(rangeMillis / FIRST_REACH_DIVISOR, METERS_REACH_MILLIS);
    LongFunction<RangeCall> lookingAhead =
        ahead -> new RangeCall(function, times, ends, rangeMillis, none, none, reach, true, ahead);
    if (!smoothed) {
      return new VectorPlan.Pushed(
          new Fragment(selector.matchers(), Pipeline.of(lookingAhead.apply(0))));
    }
    // The longest gap that lies within the lookback of an edge on both sides.
    return planner.withLookbacks(
        selector, millis -> lookingAhead.apply(Math.max(2 * millis, METERS_REACH_MILLIS)));
  }

  VectorPlan smoothed(Expr.Selector selector, Grid times) {
    Grid ends = selector.shift().apply(times);
    Scalars none = Scalars.UNUSED;
    return planner.withLookbacks(
        selector,
        millis ->
            new RangeCall(
                RangeFunction.LAST_OVER_TIME, times, ends, millis, none, none, 0, false, millis));
  }

  private void warnOfDeltas(RangeFunction function, Expr.Selector selector) {
    for (Matcher matcher : selector.matchers()) {
      if (matcher.onMetricName()
          && matcher.type() == Matcher.Type.EQUAL
          && COUNTER_FUNCTIONS.contains(nameOf(function))
          && DeltaNames.includes(matcher.value())) {
        planner
            .notes()
            .warn(
                "%s is for counters, but by its name %s has deltas; add them up with sum_over_time"
                    .formatted(nameOf(function), matcher.value()));
      }
    }
  }

  private static String nameOf(RangeFunction function) {
    return function.name().toLowerCase(Locale.ROOT);
  }

  /** A range vector as a query's whole result. */
  Function<Run, List<Result.Series>> result(Expr range, Grid time) {
    if (range instanceof Expr.Subquery subquery) {
      Grid inner = innerTimes(subquery, subquery.shift().apply(time));
      var rows = planner.rows(innerPlan(subquery, inner));
      return run -> Result.Series.of(rows.apply(run), inner, run.budget());
    }
    var selector = (Expr.RangeSelector) range;
    boolean isPlain = selector.edges() == Expr.Edges.PLAIN;
    boolean smoothed = selector.edges() == Expr.Edges.SMOOTHED;
    Grid ends = selector.selector().shift().apply(time);
    List<Integer> outputs = new ArrayList<>();
    for (Lookbacks.Rule part :
        isPlain
            ? List.of(new Lookbacks.Rule(selector.selector().matchers(), 0))
            : planner.divide(selector.selector())) {
      long margin = part.millis();
      outputs.add(
          fetchPoints(
              part.matchers(), time, ends, selector.rangeMillis() + margin, smoothed ? margin : 0));
    }
    long end = ends.startMillis();
    return run -> {
      List<Result.Series> all = new ArrayList<>();
      for (Partial series :
          outputs.stream().flatMap(output -> run.outputs().get(output).stream()).toList()) {
        long[] times = series.nanos();
        double[] values = series.values();
        if (!isPlain) {
          run.budget().reserve(series.heapBytes());
          Samples framed =
              Smoothing.framed(
                  new Samples().wrap(times, values), end - selector.rangeMillis(), end, smoothed);
          times = framed.copyNanos();
          values = framed.copyValues();
        }
        for (int index = 0; index < times.length; index++) {
          times[index] = Grid.toMillis(times[index]);
        }
        if (isPlain || times.length > 0) {
          all.add(new Result.Series(series.labels(), times, values));
        }
      }
      return all;
    };
  }

  /** The points of some windows, and those that lie so long after each. */
  private int fetchPoints(
      List<Matcher> matchers, Grid times, Grid ends, long rangeMillis, long afterMillis) {
    var source =
        new RangeCall(
            RangeFunction.LAST_OVER_TIME,
            times,
            new Grid(ends.startMillis() + afterMillis, ends.stepMillis(), ends.count()),
            rangeMillis + afterMillis,
            Scalars.UNUSED,
            Scalars.UNUSED);
    return planner.fetch(
        new Fragment(matchers, Pipeline.of(source).yielding(new Pipeline.RawPoints())));
  }

  private VectorPlan innerPlan(Expr.Subquery subquery, Grid inner) {
    if (inner.count() > 0) {
      VectorPlan plan = planner.vector(subquery.inner(), inner);
      // A series that is read again for its anchor comes apart from the other metrics of its key.
      return plan instanceof VectorPlan.Pushed(Fragment fragment)
              && fragment.namesMayCollide()
              && fragment.pipeline().source().anchorsAnywhere()
          ? new VectorPlan.Local(planner.rows(plan))
          : planner.inWholeSeries(plan);
    }
    planner.checkOnly(subquery.inner());
    return new VectorPlan.Local(_ -> new ArrayList<>());
  }

  /** The multiples of the subquery's step that fall in any of its windows. */
  private static Grid innerTimes(Expr.Subquery subquery, Grid ends) {
    long step = subquery.stepMillis() == 0 ? SUBQUERY_STEP_DEFAULT_MILLIS : subquery.stepMillis();
    long first = Math.floorDiv(ends.startMillis() - subquery.rangeMillis(), step) + 1;
    long last = Math.floorDiv(ends.endMillis(), step);
    if (last - first >= SUBQUERY_STEPS_MAX) {
      throw QueryException.badRequest(
          "a subquery has more than " + SUBQUERY_STEPS_MAX + " steps: use a larger step");
    }
    if (first * step < -Grid.STORABLE_MILLIS_MAX || last * step > Grid.STORABLE_MILLIS_MAX) {
      throw QueryException.badRequest("a subquery reaches outside the years 1678 to 2261");
    }
    return new Grid(first * step, step, (int) (last - first + 1));
  }
}
