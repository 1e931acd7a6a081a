package io.skerry.api.read;

import io.skerry.base.bytes.ByteReader;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.SeriesStreamReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Streams raw points as VictoriaMetrics' JSON lines, as CSV or as Parquet. */
final class ExportEndpoint {

  private ExportEndpoint() {}

  static void serve(Request request, JsonResponse out) throws IOException {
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
    boolean csv = format.equals("csv");
    out.setContentType(csv ? CsvRows.CONTENT_TYPE : ParquetRows.CONTENT_TYPE);
    ExportRows rows = csv ? new CsvRows(out, nanos) : new ParquetRows(out, nanos, request.budget());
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
