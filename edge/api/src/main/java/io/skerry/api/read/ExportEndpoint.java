package io.skerry.api.read;

import io.skerry.base.bytes.ByteReader;
import io.skerry.promql.model.QueryBudget;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.SeriesStreamReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Streams raw points as VictoriaMetrics' JSON lines, as CSV or as Parquet. */
final class ExportEndpoint {
  private static final long STOP_POLL_MILLIS = 200;

  /** However few the cores, so that a slow client or two do not stop the others. */
  private static final int PARQUET_TURNS_MIN = 4;

  /**
   * Parquet writers share a third of the query memory, and half of the cores. More would fail each
   * other, or keep so many pages waiting that collections hold up every request. So they wait.
   */
  private final Semaphore parquetTurns;

  ExportEndpoint(long queryMemoryBytes) {
    int byCores = Math.max(PARQUET_TURNS_MIN, Runtime.getRuntime().availableProcessors() / 2);
    long turns = Math.min(byCores, queryMemoryBytes / 3 / ParquetRows.WORKING_BYTES);
    parquetTurns = new Semaphore(Math.clamp(turns, 1, ReadApi.EXPORTS_MAX), true);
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
    awaitParquetTurn(request.budget());
    try (QueryBudget memory = request.budget().newPart()) {
      streamRows(request, filters, new ParquetRows(out, nanos, memory), out);
    } finally {
      parquetTurns.release();
    }
  }

  private void awaitParquetTurn(QueryBudget budget) throws IOException {
    try {
      while (!parquetTurns.tryAcquire(STOP_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        budget.check();
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new IOException(stopping);
    }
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
