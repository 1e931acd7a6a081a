package io.skerry.api.read;

import io.skerry.promql.model.Grid;
import io.skerry.query.protocol.ReadTask;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Selection;
import java.math.BigDecimal;
import java.math.RoundingMode;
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
    long start = nanos(parameters, "start", RoundingMode.CEILING).orElse(Long.MIN_VALUE);
    long end = nanos(parameters, "end", RoundingMode.FLOOR).orElse(Long.MAX_VALUE);
    // An end in milliseconds includes every point whose timestamp is shown as equal to it.
    boolean exact = inNanos(parameters) || isFinerThanMillis(parameters, "end");
    long last = exact ? end : Math.max(end, Grid.lastNano(Grid.toMillis(end)));
    return parameters.filters(start, last, Selection.Need.ALL_POINTS, false);
  }

  static boolean inNanos(Parameters parameters) {
    return parameters.choice("precision", "ms", "ns").equals("ns");
  }

  /** Goes by the digits that were written, zeros included. */
  private static boolean isFinerThanMillis(Parameters parameters, String name) {
    return parameters.isNumber(name)
        ? seconds(parameters, name).orElseThrow().scale() > 3
        : parameters.text(name).filter(date -> date.matches(".*\\.\\d{4}.*")).isPresent();
  }

  private static Optional<Long> nanos(Parameters parameters, String name, RoundingMode inwards) {
    return seconds(parameters, name)
        .map(time -> time.movePointRight(9).min(LONG_MAX).max(LONG_MIN).setScale(0, inwards))
        .map(BigDecimal::longValue);
  }

  /** Only a number can be in another unit than seconds. */
  private static Optional<BigDecimal> seconds(Parameters parameters, String name) {
    return parameters
        .seconds(name)
        .map(time -> parameters.isNumber(name) ? scaleToSeconds(time) : time);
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
}
