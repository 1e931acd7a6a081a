package io.skerry.api.read;

import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * What a removal would take now.
 *
 * @param series those that would lose a point
 * @param metrics the first few of their names
 * @param text the same, for a person
 */
public record PointCount(long series, long points, List<String> metrics, String text) {
  public static final PointCount NONE = of(0, 0, new TreeSet<>());

  private static final int METRICS_SHOWN = 10;

  /** For a count of times that may be rolled up. */
  PointCount withRollups() {
    return new PointCount(series, points, metrics, text + " (a rollup counts as one point)");
  }

  static PointCount of(long series, long points, SortedSet<String> metrics) {
    List<String> shown = metrics.stream().limit(METRICS_SHOWN).toList();
    int hidden = metrics.size() - shown.size();
    String names = String.join(", ", shown) + (hidden > 0 ? " and " + hidden + " more" : "");
    String text =
        String.format(
            Locale.ROOT, "%,d %s of %,d series", points, points == 1 ? "point" : "points", series);
    return new PointCount(series, points, shown, shown.isEmpty() ? text : text + ": " + names);
  }
}
