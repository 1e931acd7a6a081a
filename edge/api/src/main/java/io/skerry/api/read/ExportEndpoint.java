package io.skerry.api.read;

import io.skerry.base.bytes.ByteReader;
import io.skerry.promql.model.QueryBudget;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.SeriesStreamReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Streams raw points as VictoriaMetrics' JSON lines, as CSV or as Parquet. */
final class ExportEndpoint {
  private final ParquetTurns parquetTurns;

  ExportEndpoint(long queryMemoryBytes) {
    parquetTurns = new ParquetTurns(queryMemoryBytes, Runtime.getRuntime().availableProcessors());
  }

  void serve(Request request, JsonResponse out) throws IOException {
    Parameters parameters = request.parameters();
    boolean nanos = PointSelection.inNanos(parameters);
    String format = parameters.choice("format", "json", "csv", "parquet");
    parameters.refuseUnless("limit", "0");
    parameters.refuseUnless("max_rows_per_line", "0");
    boolean exact = parameters.choice("exact", "false", "true").equals("true");
    List<ReadTask.Filter> filters = PointSelection.of(parameters);
    if (format.equals("json")) {
      stream(
          request,
          new ReadTask.StreamPoints(filters, false),
          new ExportLines(out, nanos, exact),
          out);
      return;
    }
    parameters.refuseUnless("exact", "false");
    if (format.equals("csv")) {
      out.setContentType(CsvRows.CONTENT_TYPE);
      streamRows(request, filters, new CsvRows(out, nanos), out);
      return;
    }
    out.setContentType(ParquetRows.CONTENT_TYPE);
    parquetTurns.run(
        request.budget(),
        () -> {
          try (QueryBudget memory = request.budget().newPart()) {
            streamRows(request, filters, new ParquetRows(out, nanos, memory), out);
          }
        });
  }

  private static void streamRows(
      Request request, List<ReadTask.Filter> filters, ExportRows rows, JsonResponse out)
      throws IOException {
    try {
      stream(request, new ReadTask.StreamPoints(filters, true), rows, out);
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
