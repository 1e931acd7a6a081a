package io.skerry.promql;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Notes;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.pipeline.FinalAggregation;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.plan.Division;
import io.skerry.promql.plan.Lookbacks;
import io.skerry.promql.plan.Planner;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.plan.Run;
import io.skerry.promql.plan.ScalarPlan;
import io.skerry.promql.plan.ValueType;
import io.skerry.promql.syntax.CalendarStep;
import io.skerry.promql.syntax.Expr;
import io.skerry.promql.syntax.Parser;
import io.skerry.promql.syntax.QueryTimes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A planned query. The caller runs its {@link #fragments} over every series, wherever they are, and
 * hands the outputs to {@link #finish}. Nothing here waits or does I/O.
 */
public final class Query {
  /** A query is planned once for each run of equal steps. This bounds the characters in all. */
  private static final int PLANNED_TEXT_MAX = Parser.LENGTH_MAX;

  /** Roughly the heap of a slice's plan without its fragments, and more for each character. */
  private static final int SLICE_BYTES = 1 << 10;

  private static final int BYTES_PER_CHARACTER = 32;

  /** What a slice is planned from. */
  private record Source(
      Expr expr, QueryTimes times, Grid steps, Lookbacks lookbacks, PushDown pushDown) {}

  private final List<Fragment> fragments = new ArrayList<>();
  private final List<Function<Run, Result>> slices = new ArrayList<>();
  private final List<Source> sources = new ArrayList<>();
  private final List<Integer> sliceOfFragment = new ArrayList<>();
  private final QueryBudget budget;
  private final Notes notes = new Notes();
  private final BitSet passedThrough = new BitSet();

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
    return planInSlices(text, times, Lookbacks.of(lookbackMillis), pushDown, 1, budget);
  }

  /** The same, with a range cut into about so many slices that each have their own fragments. */
  public static Query planInSlices(
      String text,
      QueryTimes times,
      Lookbacks lookbacks,
      PushDown pushDown,
      int slices,
      QueryBudget budget) {
    Parser.checkLength(text);
    var query = new Query(budget);
    if (times.isInstant()) {
      query.addSlice(text, times, null, Grid.instant(times.startMillis()), lookbacks, pushDown);
      return query;
    }
    List<QueryTimes.Run> runs = times.runs(text, slices);
    if ((long) runs.size() * text.length() > PLANNED_TEXT_MAX) {
      throw QueryException.badRequest(
          "the step changes its length too often for a query this long: use a shorter range");
    }
    int stepsEach = Math.ceilDiv(runs.stream().mapToInt(run -> run.steps().count()).sum(), slices);
    for (QueryTimes.Run run : runs) {
      for (Grid steps : run.steps().slices(stepsEach)) {
        query.addSlice(text, times.of(run), run.place(), steps, lookbacks, pushDown);
      }
    }
    return query;
  }

  /** Checks a query's functions and types, whichever times it may be run for. */
  public static void check(String text, QueryBudget budget) {
    Parser.checkLength(text);
    budget.reserve((long) BYTES_PER_CHARACTER * text.length());
    new Query(budget)
        .addSlice(
            new Source(
                Parser.parse(text, QueryTimes.STAND_IN),
                QueryTimes.instant(0),
                Grid.instant(0),
                Lookbacks.of(Planner.LOOKBACK_DEFAULT_MILLIS),
                PushDown.UNPARTITIONED));
  }

  private Query(QueryBudget budget) {
    this.budget = budget;
  }

  private void addSlice(
      String text,
      QueryTimes times,
      CalendarStep.@Nullable Place place,
      Grid steps,
      Lookbacks lookbacks,
      PushDown pushDown) {
    budget.reserve(SLICE_BYTES + (long) BYTES_PER_CHARACTER * text.length());
    addSlice(new Source(Parser.parse(text, times, place), times, steps, lookbacks, pushDown));
  }

  private void addSlice(Source source) {
    var planner =
        new Planner(source.times, source.lookbacks, source.pushDown, fragments, budget, notes);
    Function<Run, Result> slice =
        source.times.isInstant()
            ? instant(planner, source.expr, source.steps)
            : range(planner, source.expr, source.steps);
    sources.add(source);
    sliceOfFragment.addAll(
        Collections.nCopies(fragments.size() - sliceOfFragment.size(), slices.size()));
    slices.add(slice);
  }

  public List<Fragment> fragments() {
    return fragments;
  }

  /** One slice as a query of its own. */
  public Query alone(int slice, boolean joinsInRegions, QueryBudget memory) {
    Source source = sources.get(slice);
    PushDown pushDown = joinsInRegions ? source.pushDown : source.pushDown.withoutJoins();
    var query = new Query(memory);
    query.addSlice(new Source(source.expr, source.times, source.steps, source.lookbacks, pushDown));
    return query;
  }

  /** How its series can be divided into parts that are finished one at a time, if they can. */
  public Optional<Division> division() {
    return Division.of(sources.getFirst().expr);
  }

  /**
   * Computes the answer of a range query with one slice, with one part's outputs in memory at a
   * time. It hands on each series once.
   *
   * @param parts each has all partials with some of the {@link #division}'s hashes
   * @param totals pays for what is kept from one part to the next
   */
  public void finishInParts(
      Iterator<List<List<Partial>>> parts, QueryBudget totals, Consumer<List<Result.Series>> sink) {
    Grid steps = sources.getFirst().steps;
    FinalAggregation total = division().orElseThrow().newTotal(steps.count(), totals);
    for (long keptBytes = budget.reservedBytes(); parts.hasNext(); ) {
      List<Result.Series> part = seriesOf(finish(parts.next()));
      if (total == null) {
        sink.accept(part);
      } else {
        part.forEach(series -> total.add(series.toRow(steps, budget)));
      }
      budget.release(budget.reservedBytes() - keptBytes);
    }
    if (total != null) {
      sink.accept(Result.Series.of(total.finish(""), steps, totals));
    }
  }

  public int sliceCount() {
    return slices.size();
  }

  public int sliceOf(int fragment) {
    return sliceOfFragment.get(fragment);
  }

  /**
   * Whether a fragment's partials each become a series of its slice, whatever else there is. A
   * query may then be finished once without them, and once {@linkplain #finishPassed with each
   * few}.
   */
  public boolean passesThrough(int fragment) {
    return passedThrough.get(fragment);
  }

  public boolean passesAnyThrough() {
    return !passedThrough.isEmpty();
  }

  /** The series of some such partials alone. One comes once for each slice that it is in. */
  public List<Result.Series> finishPassed(List<List<Partial>> outputs) {
    var run = new Run(outputs, budget, notes);
    return passedThrough.stream()
        .filter(fragment -> !outputs.get(fragment).isEmpty())
        .map(this::sliceOf)
        .distinct()
        .mapToObj(slice -> slices.get(slice).apply(run))
        .flatMap(
            result ->
                (result instanceof Result.Vector vector ? vector.series() : seriesOf(result))
                    .stream())
        .toList();
  }

  /**
   * Computes the answer.
   *
   * @param outputs for each fragment, all its partials in any order. They are overwritten.
   */
  public Result finish(List<List<Partial>> outputs) {
    var run = new Run(outputs, budget, notes);
    return concat(slices.stream().map(slice -> slice.apply(run)).toList());
  }

  /** The same, with only one slice's outputs in memory at a time. */
  public Result finishInSlices(IntFunction<List<List<Partial>>> outputsOfSlice) {
    List<Result> results = new ArrayList<>();
    for (int slice = 0; slice < slices.size(); slice++) {
      long keptBytes = budget.reservedBytes();
      Result result = slices.get(slice).apply(new Run(outputsOfSlice.apply(slice), budget, notes));
      budget.release(budget.reservedBytes() - keptBytes);
      for (Result.Series series : seriesOf(result)) {
        budget.reserve(series.heapBytes());
      }
      results.add(result);
    }
    return concat(results);
  }

  private Result concat(List<Result> results) {
    return results.size() == 1
        ? results.getFirst()
        : sortedMatrix(
            Result.Series.concat(results.stream().map(Query::seriesOf).toList(), budget));
  }

  private static List<Result.Series> seriesOf(Result matrix) {
    return ((Result.Matrix) matrix).series();
  }

  /** Complete once {@link #finish} has returned. */
  public Notes notes() {
    return notes;
  }

  private Function<Run, Result> instant(Planner planner, Expr expr, Grid time) {
    long millis = time.startMillis();
    return switch (ValueType.of(expr)) {
      case STRING -> _ -> new Result.Text(millis, ((Expr.StringLiteral) expr).value());
      case SCALAR -> {
        ScalarPlan scalar = planner.planScalar(expr, time);
        yield run -> new Result.Scalar(millis, scalar.evaluate(run).at(0));
      }
      case INSTANT_VECTOR -> {
        var rows = planner.planResult(expr, time, passedThrough::set);
        yield run -> new Result.Vector(Result.Series.of(rows.apply(run), time, run.budget()));
      }
      case RANGE_VECTOR -> planner.planRange(expr, time).andThen(Query::sortedMatrix);
    };
  }

  private Function<Run, Result> range(Planner planner, Expr expr, Grid times) {
    Expr vector =
        ValueType.of(expr) == ValueType.SCALAR ? new Expr.Call("vector", List.of(expr)) : expr;
    var rows = planner.planResult(vector, times, passedThrough::set);
    return run -> sortedMatrix(Result.Series.of(rows.apply(run), times, run.budget()));
  }

  private static Result sortedMatrix(List<Result.Series> series) {
    return new Result.Matrix(
        series.stream().sorted(Comparator.comparing(Result.Series::labels)).toList());
  }
}
