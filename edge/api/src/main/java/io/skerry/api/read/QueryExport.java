package io.skerry.api.read;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.promql.Query;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A range query's result, for the writers of exports. If the storage nodes compute each series by
 * itself, as they do a meter's bills, the series are written as they arrive. Any other result is
 * computed in memory first.
 */
final class QueryExport implements ExportEndpoint.Source {
  private static final int SLICES_MAX = 1000;

  private final Request request;
  private final JsonResponse out;
  private final Evaluation evaluation;

  /** Null if the series are written as they arrive. */
  private @Nullable List<Result.Series> computed;

  private boolean begun;

  /** A writer that has a line for each series needs all of its steps at once. */
  QueryExport(Request request, QueryEndpoints queries, boolean wholeSeries, JsonResponse out)
      throws IOException {
    this.request = request;
    this.out = out;
    QueryTimes times = RangeParameters.timesOfExport(request.parameters());
    evaluation = queries.evaluation(request, times, slicesFor(times));
    boolean couldStream;
    try (QueryBudget scratch = request.budget().newPart()) {
      Query query = evaluation.plan(scratch);
      couldStream =
          query.passesAnyThrough() && !SeriesStoredTwice.mayBeIn(evaluation.taskOf(query), request);
      if (couldStream && (!wholeSeries || query.sliceCount() == 1)) {
        out.warnInHeader(query.notes().warnings());
        return;
      }
    }
    try (evaluation) {
      Evaluation.Answer answer = queries.inTurn(request, evaluation);
      out.warnInHeader(answer.notes().warnings());
      computed = ((Result.Matrix) answer.result()).series();
    } catch (QueryException failure) {
      throw couldStream && request.budget().takeOutgrown()
          ? QueryException.execution(
              "the result is too large for JSON lines, which have all of a series' steps together:"
                  + " export it as CSV or Parquet")
          : failure;
    }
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
      return LabelColumns.namesIn(evaluation.taskOf(evaluation.plan(scratch)).filters(), request);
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
