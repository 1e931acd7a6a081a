package io.skerry.api.read;

import io.skerry.promql.model.Grid;
import io.skerry.query.protocol.ReadTask;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Selection;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/** The raw points that a request names, so that a delete removes just what an export shows. */
public final class PointSelection {
  private static final BigDecimal LONG_MAX = BigDecimal.valueOf(Long.MAX_VALUE);
  private static final BigDecimal LONG_MIN = BigDecimal.valueOf(Long.MIN_VALUE);

  /** Far past the last storable second, so a larger bound must be in ms, µs or ns. */
  private static final BigDecimal SECONDS_MAX = BigDecimal.valueOf(100_000_000_000L);

  /** The last day of the year 9999, which people give for "no end", in seconds. */
  private static final long LAST_DAY_SECONDS = 253_402_214_400L;

  private static final long DAY_SECONDS = 86_400;

  private PointSelection() {}

  /** One filter for each selector, all with the same range of time. */
  public static List<ReadTask.Filter> of(HttpExchange exchange) {
    return of(new Parameters(exchange));
  }

  static List<ReadTask.Filter> of(Parameters parameters) {
    long start = bound(parameters, "start").orElse(Long.MIN_VALUE);
    long end = bound(parameters, "end").orElse(Long.MAX_VALUE);
    // The bounds include every point whose timestamp is shown as equal to one of them.
    long last = inNanos(parameters) ? end : Math.max(end, Grid.lastNano(Grid.toMillis(end)));
    return parameters.filters(start, last, Selection.Need.ALL_POINTS, false);
  }

  static boolean inNanos(Parameters parameters) {
    return parameters.choice("precision", "ms", "ns").equals("ns");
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
