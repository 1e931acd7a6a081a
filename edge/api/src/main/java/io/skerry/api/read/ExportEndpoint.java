package io.skerry.api.read;

import io.skerry.base.bytes.ByteReader;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.plan.Result;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.SeriesStreamReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Streams raw points, or a query's result, as VictoriaMetrics' JSON lines, as CSV or as Parquet.
 */
final class ExportEndpoint {
  /** What is exported. */
  @FunctionalInterface
  interface Source {
    void send(SeriesStreamReader.Listener writer, boolean timestampsFirst) throws IOException;
  }

  private final QueryEndpoints queries;
  private final ParquetTurns parquetTurns;

  ExportEndpoint(QueryEndpoints queries, long queryMemoryBytes) {
    this.queries = queries;
    parquetTurns = new ParquetTurns(queryMemoryBytes, Runtime.getRuntime().availableProcessors());
  }

  void serve(Request request, JsonResponse out) throws IOException {
    Parameters parameters = request.parameters();
    boolean nanos = PointSelection.inNanos(parameters);
    String format = parameters.choice("format", "json", "csv", "parquet");
    parameters.refuseUnless("limit", "0");
    parameters.refuseUnless("max_rows_per_line", "0");
    boolean exact = parameters.choice("exact", "false", "true").equals("true");
    Source source =
        parameters.text("query").isPresent() ? result(request, out) : points(request, out);
    if (format.equals("json")) {
      source.send(new ExportLines(out, nanos, exact), false);
      return;
    }
    parameters.refuseUnless("exact", "false");
    if (format.equals("csv")) {
      out.setContentType(CsvRows.CONTENT_TYPE);
      streamRows(source, new CsvRows(out, nanos));
      return;
    }
    out.setContentType(ParquetRows.CONTENT_TYPE);
    parquetTurns.run(
        request.budget(),
        () -> {
          try (QueryBudget memory = request.budget().newPart()) {
            streamRows(source, new ParquetRows(out, nanos, memory));
          }
        });
  }

  private Source result(Request request, JsonResponse out) throws IOException {
    Parameters parameters = request.parameters();
    parameters.refuseUnless("match[]", "");
    parameters.refuseUnless("match", "");
    Evaluation.Answer answer = queries.matrix(request);
    out.warnInHeader(answer.notes().warnings());
    return new ExportedResult((Result.Matrix) answer.result(), out);
  }

  private static Source points(Request request, JsonResponse out) {
    Parameters parameters = request.parameters();
    parameters.refuseUnless(RangeParameters.TIMEZONE, RangeParameters.UTC);
    List<ReadTask.Filter> filters = PointSelection.of(parameters);
    return (writer, timestampsFirst) ->
        stream(request, new ReadTask.StreamPoints(filters, timestampsFirst), writer, out);
  }

  private static void streamRows(Source source, ExportRows rows) throws IOException {
    try {
      source.send(rows, true);
    } catch (UncheckedIOException clientLeft) {
      throw new IOException(clientLeft);
    }
    rows.finish();
  }

  private static void stream(
      Request request, ReadTask task, SeriesStreamReader.Listener listener, JsonResponse out)
      throws IOException {
    var reader = new SeriesStreamReader(listener);
    request.stream(
        task,
        chunk -> {
          for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
            reader.readEntry(in);
            out.sendIfFull();
          }
          return true;
        });
  }
}
