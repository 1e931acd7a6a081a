package io.skerry.api.read;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.syntax.Parser;
import io.skerry.query.protocol.ReadTask;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Selection;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.Stream;

/** The raw points that a request names, so that a delete removes just what an export shows. */
public final class PointSelection {
  private static final BigDecimal LONG_MAX = BigDecimal.valueOf(Long.MAX_VALUE);
  private static final BigDecimal LONG_MIN = BigDecimal.valueOf(Long.MIN_VALUE);

  /** Far past the last storable second, so a larger bound must be in ms, µs or ns. */
  private static final BigDecimal SECONDS_MAX = BigDecimal.valueOf(100_000_000_000L);

  /** The last day of the year 9999, which people give for "no end", in seconds. */
  private static final long LAST_DAY_SECONDS = 253_402_214_400L;

  private static final long DAY_SECONDS = 86_400;

  /** A delete's selectors go into the settings, which every node holds. */
  private static final int STORED_LENGTH_MAX = 64 * 1024;

  private PointSelection() {}

  /** For a removal: one filter for each selector, all with the same range of time. */
  public static List<ReadTask.Filter> of(HttpExchange exchange) {
    for (String name : List.of("match", "extra_filters")) {
      int length =
          Stream.concat(
                  exchange.parameters(name + "[]").stream(), exchange.parameters(name).stream())
              .mapToInt(String::length)
              .sum();
      if (length > STORED_LENGTH_MAX) {
        throw Parameters.invalid(
            name + "[]", "the limit of a delete is " + STORED_LENGTH_MAX + " characters");
      }
    }
    return of(new Parameters(exchange));
  }

  static List<ReadTask.Filter> of(Parameters parameters) {
    return parameters.filters(
        first(parameters.time("start").orElse("")),
        last(parameters.time("end").orElse(""), inNanos(parameters)),
        Selection.Need.ALL_POINTS,
        false);
  }

  /**
   * The same for a command that reads points itself. An empty time sets no bound.
   *
   * @throws IllegalArgumentException naming what cannot be read
   */
  public static List<Selection> of(List<String> selectors, String start, String end) {
    try {
      long first = first(start);
      long last = last(end, false);
      if (last < first) {
        throw new IllegalArgumentException("the end must not be before the start");
      }
      return selectors.stream()
          .map(
              text ->
                  new Selection(Parser.parseSelector(text), first, last, Selection.Need.ALL_POINTS))
          .toList();
    } catch (QueryException unreadable) {
      throw new IllegalArgumentException(unreadable.getMessage(), unreadable);
    }
  }

  private static long first(String start) {
    return start.isEmpty() ? Long.MIN_VALUE : nanos(seconds("start", start), RoundingMode.CEILING);
  }

  /** An end in milliseconds includes every point whose timestamp is shown as equal to it. */
  private static long last(String end, boolean inNanos) {
    if (end.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long nanos = nanos(seconds("end", end), RoundingMode.FLOOR);
    return inNanos || isFinerThanMillis(end)
        ? nanos
        : Math.max(nanos, Grid.lastNano(Grid.toMillis(nanos)));
  }

  static boolean inNanos(Parameters parameters) {
    return parameters.choice("precision", "ms", "ns").equals("ns");
  }

  /** Goes by the digits that were written, zeros included. */
  private static boolean isFinerThanMillis(String end) {
    return Parameters.isNumber(end)
        ? seconds("end", end).scale() > 3
        : end.matches(".*\\.\\d{4}.*");
  }

  private static long nanos(BigDecimal seconds, RoundingMode inwards) {
    return seconds.movePointRight(9).min(LONG_MAX).max(LONG_MIN).setScale(0, inwards).longValue();
  }

  /** Only a number can be in another unit than seconds. */
  static BigDecimal seconds(String name, String text) {
    BigDecimal time = Parameters.seconds(name, text);
    return Parameters.isNumber(text) ? scaleToSeconds(time) : time;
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
