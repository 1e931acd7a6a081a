package io.skerry.api.read;

import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.ReadCost;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;

/** {@code query} and {@code query_range}. */
final class QueryEndpoints {
  /** Temporary files may take this many times the memory for queries. */
  static final int DISK_FACTOR = 8;

  /** What Prometheus counts as one sample in memory: a time and a value. */
  private static final int SAMPLE_BYTES = 16;

  private final MemoryTurns turns;
  private final QueryMemory disk;

  QueryEndpoints(MemoryTurns turns, long queryMemoryBytes) {
    this.turns = turns;
    disk = new QueryMemory(DISK_FACTOR * queryMemoryBytes);
  }

  void instant(Request request, JsonResponse out) throws IOException {
    request.parameters().refuseUnless(RangeParameters.TIMEZONE, RangeParameters.UTC);
    long time = request.parameters().millis("time").orElseGet(request::nowMillis);
    serve(request, QueryTimes.instant(time), out);
  }

  void range(Request request, JsonResponse out) throws IOException {
    serve(request, RangeParameters.times(request.parameters()), out);
  }

  Evaluation evaluation(Request request, QueryTimes times, int leastSlices) {
    return new Evaluation(request, times, disk, leastSlices);
  }

  Spool newSpool() {
    return new Spool(disk.newBudget());
  }

  Evaluation.Answer inTurn(Request request, Evaluation evaluation) throws IOException {
    return turns.run(request, evaluation::run);
  }

  private void serve(Request request, QueryTimes times, JsonResponse out) throws IOException {
    int limit = request.parameters().limit();
    long startNanos = request.nowNanos();
    try (var evaluation = new Evaluation(request, times, disk)) {
      Evaluation.Answer answer = turns.run(request, evaluation::run);
      write(answer, request, limit, request.nowNanos() - startNanos, out);
    }
  }

  private static void write(
      Evaluation.Answer answer, Request request, int limit, long elapsedNanos, JsonResponse out)
      throws IOException {
    out.beginData().raw("{\"resultType\":");
    boolean truncated = false;
    switch (answer.result()) {
      case Result.Scalar(long millis, double value) ->
          writePoint(millis, value, out.raw("\"scalar\",\"result\":"));
      case Result.Text(long millis, String value) ->
          out.raw("\"string\",\"result\":[").seconds(millis).raw(',').string(value).raw(']');
      case Result.Vector(List<Result.Series> series) ->
          truncated = writeSeries(series, answer.more(), false, limit, out);
      case Result.Matrix(List<Result.Series> series) ->
          truncated = writeSeries(series, answer.more(), true, limit, out);
    }
    if (request.parameters().text("stats").isPresent()) {
      writeStats(request, elapsedNanos, out);
    }
    out.raw('}');
    out.endData(answer.notes(), truncated);
  }

  /** Prometheus' names have its meanings, so the time of evaluating leaves out that in queues. */
  private static void writeStats(Request request, long elapsedNanos, JsonResponse out) {
    ReadCost cost = request.progress().cost();
    long queuedNanos = Math.min(elapsedNanos, cost.queuedNanos());
    out.raw(",\"stats\":{\"timings\":{\"evalTotalTime\":");
    out.number((elapsedNanos - queuedNanos) / 1e9);
    out.raw(",\"execQueueTime\":").number(queuedNanos / 1e9);
    out.raw(",\"execTotalTime\":").number(elapsedNanos / 1e9);
    out.raw(",\"storeWaitTime\":").number(cost.storeNanos() / 1e9);
    if (request.parameters().isConfined()) {
      // What is opened, cached and read depends on what other dbs hold.
      out.raw("}}");
      return;
    }
    out.raw("},\"samples\":{\"totalQueryableSamples\":").integer(cost.points());
    out.raw(",\"peakSamples\":").integer(request.budget().peakBytes() / SAMPLE_BYTES);
    out.raw("},\"regions\":").integer(cost.regions());
    out.raw(",\"cachedSteps\":").integer(cost.cachedSteps());
    out.raw(",\"computedSteps\":").integer(cost.computedSteps()).raw('}');
  }

  /** Returns whether the limit left any out. */
  private static boolean writeSeries(
      List<Result.Series> first,
      Iterator<List<Result.Series>> more,
      boolean matrix,
      int limit,
      JsonResponse out)
      throws IOException {
    out.raw(matrix ? "\"matrix\"" : "\"vector\"").raw(",\"result\":[");
    Iterator<Result.Series> next = first.iterator();
    for (int index = 0; ; index++) {
      while (!next.hasNext() && more.hasNext()) {
        next = more.next().iterator();
      }
      if (!next.hasNext() || index == limit) {
        break;
      }
      Result.Series series = next.next();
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
    return next.hasNext();
  }

  private static void writePoint(long millis, double value, JsonWriter out) {
    out.raw('[').seconds(millis).raw(",\"").number(value).raw("\"]");
  }
}
