package io.skerry.api.read;

import io.skerry.promql.Query;
import io.skerry.promql.model.Notes;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Selection;
import java.io.IOException;
import java.util.List;

/** {@code query} and {@code query_range}. */
final class QueryEndpoints {
  record Evaluated(Result result, Notes notes) {}

  private final MemoryTurns turns;

  QueryEndpoints(MemoryTurns turns) {
    this.turns = turns;
  }

  void instant(Request request, JsonResponse out) throws IOException {
    request.parameters().refuseUnless(RangeParameters.TIMEZONE, RangeParameters.UTC);
    long time = request.parameters().millis("time").orElseGet(request::nowMillis);
    serve(request, QueryTimes.instant(time), out);
  }

  void range(Request request, JsonResponse out) throws IOException {
    serve(request, RangeParameters.times(request.parameters()), out);
  }

  Evaluated answer(Request request, QueryTimes times) throws IOException {
    Parameters parameters = request.parameters();
    String text = parameters.text("query").orElseThrow(() -> Parameters.missing("query"));
    long lookback =
        parameters
            .durationMillisUnlessZero("lookback_delta")
            .or(() -> parameters.durationMillisUnlessZero("max_lookback"))
            .orElse(request.defaultLookbackMillis());
    return turns.run(request, () -> evaluate(request, text, times, lookback));
  }

  private void serve(Request request, QueryTimes times, JsonResponse out) throws IOException {
    Parameters parameters = request.parameters();
    int limit = parameters.limit();
    long startNanos = request.nowNanos();
    Evaluated answer = answer(request, times);
    long elapsedNanos = request.nowNanos() - startNanos;

    out.beginData().raw("{\"resultType\":");
    boolean truncated = false;
    switch (answer.result) {
      case Result.Scalar(long millis, double value) ->
          writePoint(millis, value, out.raw("\"scalar\",\"result\":"));
      case Result.Text(long millis, String value) ->
          out.raw("\"string\",\"result\":[").seconds(millis).raw(',').string(value).raw(']');
      case Result.Vector(List<Result.Series> series) ->
          truncated = writeSeries(series, false, limit, out);
      case Result.Matrix(List<Result.Series> series) ->
          truncated = writeSeries(series, true, limit, out);
    }
    if (parameters.text("stats").isPresent()) {
      out.raw(",\"stats\":{\"timings\":{\"evalTotalTime\":").number(elapsedNanos / 1e9);
      out.raw(",\"execTotalTime\":").number(elapsedNanos / 1e9).raw("}}");
    }
    out.raw('}');
    out.endData(answer.notes, truncated);
  }

  private static Evaluated evaluate(Request request, String text, QueryTimes times, long lookback)
      throws IOException {
    PushDown pushDown = request.pushDown();
    Query query = Query.plan(text, times, lookback, pushDown, request.budget());
    warnOfGaps(query, request);
    ReadTask task = taskOf(query, request);
    if (!SeriesStoredTwice.mayBeIn(task, request)) {
      return new Evaluated(query.finish(outputsOf(task, query, request)), query.notes());
    }
    Query bare = Query.plan(text, times, lookback, pushDown.disabled(), request.budget());
    warnOfGaps(bare, request);
    List<List<Partial>> outputs =
        outputsOf(taskOf(bare, request), bare, request).stream()
            .map(output -> SeriesStoredTwice.joined(output, request.replicas().label()))
            .toList();
    return new Evaluated(bare.finish(outputs), bare.notes());
  }

  private static void warnOfGaps(Query query, Request request) {
    for (Fragment fragment : query.fragments()) {
      Selection read = fragment.selection();
      request.gaps().warningFor(read.minNanos(), read.maxNanos()).ifPresent(query.notes()::warn);
    }
  }

  private static ReadTask taskOf(Query query, Request request) {
    return request.parameters().scope().narrow(ReadTask.Evaluate.of(query.fragments()));
  }

  private static List<List<Partial>> outputsOf(ReadTask task, Query query, Request request)
      throws IOException {
    return Chunks.readPartials(request.fetch(task), query.fragments().size(), request.budget());
  }

  /** Returns whether the limit left any out. */
  private static boolean writeSeries(
      List<Result.Series> all, boolean matrix, int limit, JsonResponse out) throws IOException {
    out.raw(matrix ? "\"matrix\"" : "\"vector\"").raw(",\"result\":[");
    for (int index = 0; index < Math.min(limit, all.size()); index++) {
      Result.Series series = all.get(index);
      out.comma(index)
          .raw("{\"metric\":")
          .labels(series.labels())
          .raw(matrix ? ",\"values\":[" : ",\"value\":");
      for (int i = 0; i < series.millis().length; i++) {
        writePoint(series.millis()[i], series.values()[i], out.comma(i));
        out.sendIfFull();
      }
      out.raw(matrix ? "]}" : "}");
    }
    out.raw(']');
    return all.size() > limit;
  }

  private static void writePoint(long millis, double value, JsonWriter out) {
    out.raw('[').seconds(millis).raw(",\"").number(value).raw("\"]");
  }
}
