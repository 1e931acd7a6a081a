package io.skerry.api.read;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.promql.Query;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.TypeLabels;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.plan.Division;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A range query's result, for the writers of exports. If the storage nodes compute each series by
 * itself, as they do a meter's bills, the series are written as they arrive. Any other result is
 * computed in memory first, or if it does not fit, in the parts of its {@link Division}.
 */
final class QueryExport implements ExportEndpoint.Source {
  private static final int SLICES_MAX = 1000;

  private final Request request;
  private final QueryEndpoints queries;
  private final JsonResponse out;
  private final Evaluation evaluation;

  /** Null if the series are written as they arrive, or cannot be divided. */
  private @Nullable Division division;

  /** Null unless the whole result is in memory. */
  private @Nullable List<Result.Series> computed;

  private boolean begun;

  /** A writer that has a line for each series needs all of its steps at once. */
  QueryExport(Request request, QueryEndpoints queries, boolean wholeSeries, JsonResponse out)
      throws IOException {
    this.request = request;
    this.queries = queries;
    this.out = out;
    QueryTimes times = RangeParameters.timesOfExport(request.parameters());
    evaluation = queries.evaluation(request, times, slicesFor(times));
    boolean isStoredOnce;
    boolean fitsWriter;
    List<String> warnings;
    try (QueryBudget scratch = request.budget().newPart()) {
      Query query = evaluation.plan(scratch);
      boolean typed =
          query.passesAnyThrough()
              && (wholeSeries || any(query, Pipeline::joinsByKey))
              && findsTypeLabels(evaluation.taskOf(query));
      if (typed) {
        evaluation.avoidJoinsByKey();
        query = evaluation.plan(scratch);
      }
      division = query.division().orElse(null);
      boolean mayStream = query.passesAnyThrough() || division != null;
      isStoredOnce = mayStream && !SeriesStoredTwice.mayBeIn(evaluation.taskOf(query), request);
      fitsWriter = !wholeSeries || query.sliceCount() == 1;
      warnings = query.notes().warnings();
      boolean inPieces = wholeSeries && (typed || any(query, Pipeline::joins));
      if (query.passesAnyThrough() && isStoredOnce && fitsWriter && !inPieces) {
        division = null;
        request.warnInHeader(warnings);
        return;
      }
    }
    try (evaluation) {
      Evaluation.Answer answer = queries.inTurn(request, evaluation);
      request.warnInHeader(answer.notes().warnings());
      computed = ((Result.Matrix) answer.result()).series();
    } catch (QueryException failure) {
      boolean outgrown =
          request.budget().takeOutgrown()
              || QueryBudget.wasOutgrown(failure)
              || Spool.wasFull(failure);
      if (!outgrown || !isStoredOnce || (fitsWriter && division == null)) {
        throw failure;
      } else if (!fitsWriter) {
        throw QueryException.execution(
            "the result is too large for JSON lines, which have all of a series' steps together:"
                + " export it as CSV or Parquet");
      }
      request.budget().release(request.budget().reservedBytes());
      request.warnInHeader(warnings);
    }
  }

  private static boolean any(Query query, Predicate<Pipeline> test) {
    return query.fragments().stream().map(Fragment::pipeline).anyMatch(test);
  }

  /** They would stop a join by keys in mid-stream, and two series may differ only in them. */
  private boolean findsTypeLabels(ReadTask task) throws IOException {
    List<ReadTask.Filter> typed = new ArrayList<>();
    for (ReadTask.Filter filter : new LinkedHashSet<>(task.filters())) {
      for (String name : TypeLabels.NAMES) {
        var conditions = new ArrayList<>(filter.conditions());
        conditions.add(Condition.of(new Matcher(Matcher.Type.NOT_EQUAL, name, "")));
        typed.add(
            new ReadTask.Filter(
                conditions, filter.minNanos(), filter.maxNanos(), Selection.Need.LABELS));
      }
    }
    return SeriesStoredTwice.findsAny(
        request.replicas().together(request.throughBuckets(typed)), request);
  }

  private static int slicesFor(QueryTimes times) {
    long intervals =
        times.stepMillis() == 0
            ? 0
            : (times.endMillis() - times.startMillis()) / times.stepMillis();
    long slices = Math.max(1, Math.ceilDiv(intervals, QueryTimes.STEPS_MAX));
    if (slices > SLICES_MAX) {
      throw Parameters.invalid("step", "an export may have at most 11 million steps");
    }
    return (int) slices;
  }

  @Override
  public Collection<String> labelNames() throws IOException {
    if (computed != null) {
      Set<String> names = new TreeSet<>();
      computed.forEach(series -> series.labels().forEach((name, _) -> names.add(name)));
      return names;
    }
    try (QueryBudget scratch = request.budget().newPart()) {
      Query query = evaluation.plan(scratch);
      return LabelColumns.namesIn(evaluation.taskOf(query).filters(), request).stream()
          .filter(name -> division == null || division.mayYield(name))
          .toList();
    }
  }

  @Override
  public void send(SeriesStreamReader.Listener writer, boolean timestampsFirst) throws IOException {
    if (computed != null) {
      write(computed, writer, timestampsFirst);
      return;
    }
    try {
      stream(writer, timestampsFirst);
    } catch (QueryException failure) {
      if (begun) {
        throw failure;
      }
      evaluation.avoidOrThrow(failure);
      stream(writer, timestampsFirst);
    }
  }

  private void stream(SeriesStreamReader.Listener writer, boolean timestampsFirst)
      throws IOException {
    try (QueryBudget scratch = request.budget().newPart();
        QueryBudget kept = request.budget().newPart()) {
      Query query = evaluation.plan(scratch);
      if (division != null) {
        var parts = new PartsExport(request, evaluation, queries::newSpool, division);
        parts.run(query, series -> write(series, writer, timestampsFirst));
        return;
      }
      ReadTask task = evaluation.taskOf(query);
      // What a join leaves to the gateway: the series that lack a partition label.
      var others = new ByteWriter();
      request.streamOutputs(
          task,
          chunk -> {
            var series =
                Evaluation.finishPassed(
                    chunk,
                    query,
                    scratch,
                    entry -> {
                      kept.reserve(2L * entry.length());
                      others.write(entry);
                    });
            write(series, writer, timestampsFirst);
            return true;
          });
      Result rest = query.finish(Evaluation.load(Stream.of(others.slice()), query, scratch));
      write(((Result.Matrix) rest).series(), writer, timestampsFirst);
    }
  }

  private void write(
      List<Result.Series> all, SeriesStreamReader.Listener writer, boolean timestampsFirst)
      throws IOException {
    for (Result.Series series : all) {
      begun = true;
      byte[] key = series.labels().key();
      long[] nanos = new long[series.millis().length];
      long[] bits = new long[nanos.length];
      Arrays.setAll(nanos, step -> toNanos(series.millis()[step]));
      Arrays.setAll(bits, step -> Double.doubleToLongBits(series.values()[step]));
      writer.begin(new SeriesKey().set(series.labels().metric(), key, 0, key.length));
      if (timestampsFirst) {
        writer.timestamps(nanos, nanos.length, false);
      }
      writer.numbers(Points.FLOAT, bits, bits.length);
      if (!timestampsFirst) {
        writer.timestamps(nanos, nanos.length, false);
      }
      writer.end();
      out.sendIfFull();
    }
  }

  private static long toNanos(long millis) {
    if (Math.abs(millis) > Grid.STORABLE_MILLIS_MAX) {
      throw QueryException.badRequest("an export's times must lie within the years 1678 to 2261");
    }
    return Grid.firstNano(millis);
  }
}
