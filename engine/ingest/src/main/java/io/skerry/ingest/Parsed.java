package io.skerry.ingest;

import io.skerry.rows.RoutedRows;
import java.util.List;

/**
 * The good rows of a request, and what was left out.
 *
 * @param rejected how many lines or series were left out, in whole or in part
 * @param causes where and why, for the first few
 * @param hasUntimedLines whether a line had no timestamp, so that resending it makes a new point
 * @param warning for an OTLP sender, or an empty text
 */
public record Parsed(
    RoutedRows rows,
    int rejected,
    List<String> causes,
    boolean hasUntimedLines,
    DataPoints dataPoints,
    String warning) {
  Parsed(
      RoutedRows rows,
      int rejected,
      List<String> causes,
      boolean hasUntimedLines,
      DataPoints points) {
    this(rows, rejected, causes, hasUntimedLines, points, "");
  }

  Parsed with(DataPoints points, String newWarning) {
    return new Parsed(rows, rejected, causes, hasUntimedLines, points, newWarning);
  }
}
