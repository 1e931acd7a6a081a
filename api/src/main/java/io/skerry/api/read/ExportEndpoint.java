package io.skerry.api.read;

import io.skerry.promql.model.Grid;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;

/** Streams raw points as JSON lines, one line a series, in VictoriaMetrics' format. */
final class ExportEndpoint {
  private static final BigDecimal LONG_MAX = BigDecimal.valueOf(Long.MAX_VALUE);
  private static final BigDecimal LONG_MIN = BigDecimal.valueOf(Long.MIN_VALUE);

  /** Far past the last storable second, so a larger bound must be in ms, µs or ns. */
  private static final BigDecimal SECONDS_MAX = BigDecimal.valueOf(100_000_000_000L);

  private ExportEndpoint() {}

  static void serve(Request request, JsonResponse out) throws IOException {
    Parameters parameters = request.parameters();
    boolean nanos = parameters.choice("precision", "ms", "ns").equals("ns");
    long start = parameters.seconds("start").map(ExportEndpoint::toNanos).orElse(Long.MIN_VALUE);
    long end = parameters.seconds("end").map(ExportEndpoint::toNanos).orElse(Long.MAX_VALUE);
    // The bounds include every point whose timestamp is shown as equal to one of them.
    long last = nanos ? end : Math.max(end, Grid.lastNano(Grid.toMillis(end)));
    List<ReadTask.Filter> filters = parameters.filters(start, last, Selection.Need.ALL_POINTS);
    if (filters.isEmpty()) {
      throw Parameters.missing("match[]");
    }
    request.stream(
        new ReadTask.Export(filters),
        chunk -> {
          for (SeriesCursor series = Chunks.readSeries(chunk); series.next(); ) {
            writeLine(series.key(), series.points(), nanos, out);
          }
          return true;
        });
  }

  private static void writeLine(SeriesKey key, Points points, boolean nanos, JsonResponse out)
      throws IOException {
    out.raw("{\"metric\":").labels(key).raw(",\"values\":[");
    for (int i = 0; i < points.size(); i++) {
      writeValue(points, i, out.comma(i));
      out.sendIfFull();
    }
    out.raw("],\"timestamps\":[");
    long[] timestamps = points.timestamps();
    for (int i = 0; i < points.size(); i++) {
      out.comma(i).integer(nanos ? timestamps[i] : Grid.toMillis(timestamps[i]));
      out.sendIfFull();
    }
    out.raw("]}\n");
  }

  private static void writeValue(Points points, int index, JsonWriter out) {
    long bits = points.values()[index];
    switch (points.kinds()[index]) {
      case Points.INTEGER -> out.integer(bits);
      case Points.UNSIGNED -> out.raw(Long.toUnsignedString(bits));
      case Points.STRING -> out.string(points.string(index));
      default -> {
        double value = Double.longBitsToDouble(bits);
        if (Double.isFinite(value)) {
          out.number(value);
        } else {
          out.raw(Double.isNaN(value) ? "null" : value > 0 ? "\"Infinity\"" : "\"-Infinity\"");
        }
      }
    }
  }

  private static long toNanos(BigDecimal time) {
    BigDecimal seconds = time;
    for (int unit = 0; unit < 3 && seconds.abs().compareTo(SECONDS_MAX) >= 0; unit++) {
      seconds = seconds.movePointLeft(3);
    }
    return seconds.movePointRight(9).min(LONG_MAX).max(LONG_MIN).longValue();
  }
}
