package io.skerry.ingest.request;

import io.skerry.rows.RoutedRows;
import java.util.List;

/**
 * The good rows of a request, and what was left out.
 *
 * @param rejected how many lines or series were left out, in whole or in part
 * @param causes where and why, for the first few
 * @param lastGivenNanos the latest time that a line without a timestamp got
 * @param warning for an OTLP sender, or an empty text
 */
public record Parsed(
    RoutedRows rows,
    int rejected,
    List<String> causes,
    long lastGivenNanos,
    DataPoints dataPoints,
    String warning) {
  public static final long NO_TIME_GIVEN = Long.MIN_VALUE;

  public Parsed(RoutedRows rows, int rejected, List<String> causes) {
    this(rows, rejected, causes, NO_TIME_GIVEN, DataPoints.EACH_VALUE, "");
  }

  /** Whether a line had no timestamp, so that resending it makes a new point. */
  public boolean hasUntimedLines() {
    return lastGivenNanos != NO_TIME_GIVEN;
  }

  public Parsed withTimes(RoutedRows timed, long lastNanos) {
    return new Parsed(timed, rejected, causes, lastNanos, dataPoints, warning);
  }

  public Parsed with(DataPoints points, String newWarning) {
    return new Parsed(rows, rejected, causes, lastGivenNanos, points, newWarning);
  }
}
