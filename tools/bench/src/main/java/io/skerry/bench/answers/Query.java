package io.skerry.bench.answers;

import io.skerry.bench.answers.Selection.Label;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A PromQL expression whose answer can be worked out from the grid.
 *
 * @param over what becomes of each series' points within the window
 * @param across what becomes of the series in each group
 * @param below only values under this are kept, as by an alert rule
 */
public record Query(
    Selection selection,
    String field,
    Over over,
    int windowMinutes,
    Across across,
    Label by,
    double below) {
  private static final int LOOKBACK_MINUTES = 5;

  /** A function of one series' points. {@code LATEST} is the selector by itself. */
  public enum Over {
    LATEST,
    MIN_OVER_TIME,
    MAX_OVER_TIME,
    AVG_OVER_TIME,
    RATE
  }

  /** An aggregation, or {@code EACH} for none. */
  public enum Across {
    EACH,
    SUM,
    MIN,
    MAX,
    AVG,
    COUNT
  }

  public static Query of(Selection selection, String field) {
    return new Query(
        selection,
        field,
        Over.LATEST,
        LOOKBACK_MINUTES,
        Across.EACH,
        Label.NONE,
        Double.POSITIVE_INFINITY);
  }

  public Query over(Over function, int minutes) {
    return new Query(selection, field, function, minutes, across, by, below);
  }

  public Query across(Across aggregation, Label label) {
    return new Query(selection, field, over, windowMinutes, aggregation, label, below);
  }

  public Query below(double threshold) {
    return new Query(selection, field, over, windowMinutes, across, by, threshold);
  }

  public String text() {
    String text = selection.selector(field);
    if (over != Over.LATEST) {
      text = over.name().toLowerCase(Locale.ROOT) + "(" + text + "[" + windowMinutes + "m])";
    }
    if (across != Across.EACH) {
      // Each generator can check only its own grid's part.
      String labels =
          Stream.of(selection.isShared() ? "grid" : "", by.text)
              .filter(label -> !label.isEmpty())
              .collect(Collectors.joining(","));
      String grouping = labels.isEmpty() ? "" : " by (" + labels + ") ";
      text = across.name().toLowerCase(Locale.ROOT) + grouping + "(" + text + ")";
    }
    return Double.isFinite(below) ? text + " < " + below : text;
  }
}
