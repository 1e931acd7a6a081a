package io.skerry.api.read;

import io.skerry.base.bytes.ByteReader;
import io.skerry.promql.model.Grid;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.series.Selection;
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
    var reader = new SeriesStreamReader(new ExportLines(out, nanos));
    request.stream(
        new ReadTask.StreamPoints(filters),
        chunk -> {
          for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
            reader.readEntry(in);
            out.sendIfFull();
          }
          return true;
        });
  }

  private static long toNanos(BigDecimal time) {
    BigDecimal seconds = time;
    for (int unit = 0; unit < 3 && seconds.abs().compareTo(SECONDS_MAX) >= 0; unit++) {
      seconds = seconds.movePointLeft(3);
    }
    return seconds.movePointRight(9).min(LONG_MAX).max(LONG_MIN).longValue();
  }
}
