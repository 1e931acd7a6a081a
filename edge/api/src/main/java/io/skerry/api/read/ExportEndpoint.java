package io.skerry.api.read;

import io.skerry.base.bytes.ByteReader;
import io.skerry.promql.model.Grid;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.series.Selection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/** Streams raw points as VictoriaMetrics' JSON lines, as CSV or as Parquet. */
final class ExportEndpoint {
  private static final BigDecimal LONG_MAX = BigDecimal.valueOf(Long.MAX_VALUE);
  private static final BigDecimal LONG_MIN = BigDecimal.valueOf(Long.MIN_VALUE);

  /** Far past the last storable second, so a larger bound must be in ms, µs or ns. */
  private static final BigDecimal SECONDS_MAX = BigDecimal.valueOf(100_000_000_000L);

  /** The last day of the year 9999, which people give for "no end", in seconds. */
  private static final long LAST_DAY_SECONDS = 253_402_214_400L;

  private static final long DAY_SECONDS = 86_400;

  private ExportEndpoint() {}

  static void serve(Request request, JsonResponse out) throws IOException {
    Parameters parameters = request.parameters();
    boolean nanos = parameters.choice("precision", "ms", "ns").equals("ns");
    String format = parameters.choice("format", "json", "csv", "parquet");
    parameters.refuseUnless("limit", "0");
    parameters.refuseUnless("max_rows_per_line", "0");
    long start = bound(parameters, "start").orElse(Long.MIN_VALUE);
    long end = bound(parameters, "end").orElse(Long.MAX_VALUE);
    // The bounds include every point whose timestamp is shown as equal to one of them.
    long last = nanos ? end : Math.max(end, Grid.lastNano(Grid.toMillis(end)));
    List<ReadTask.Filter> filters =
        parameters.filters(start, last, Selection.Need.ALL_POINTS, false);
    if (format.equals("json")) {
      stream(request, new ReadTask.StreamPoints(filters, false), new ExportLines(out, nanos), out);
      return;
    }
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

  /** A bound in nanoseconds. Only a number can be in another unit than seconds. */
  private static Optional<Long> bound(Parameters parameters, String name) {
    return parameters
        .seconds(name)
        .map(time -> toNanos(parameters.isNumber(name) ? scaleToSeconds(time) : time));
  }

  private static BigDecimal scaleToSeconds(BigDecimal time) {
    for (int unit = 0; unit < 3 && time.abs().compareTo(SECONDS_MAX) >= 0; unit++) {
      if (Math.abs(time.doubleValue() - LAST_DAY_SECONDS) <= DAY_SECONDS) {
        break;
      }
      time = time.movePointLeft(3);
    }
    return time;
  }

  private static long toNanos(BigDecimal seconds) {
    return seconds.movePointRight(9).min(LONG_MAX).max(LONG_MIN).longValue();
  }
}
