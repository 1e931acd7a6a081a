package io.skerry.series.retention;

import io.skerry.series.Selection;
import java.util.List;

/** The points, in an inclusive range of time, of the series that match any of the selectors. */
public record Deletion(List<Selector> selectors, long minNanos, long maxNanos) {
  /** The most {@link #characters} of one request. */
  public static final int CHARACTERS_MAX = 128 << 10;

  /** About its size, for limits. */
  public long characters() {
    return selectors.stream()
        .flatMap(selector -> selector.conditions().stream())
        .mapToLong(each -> each.label().length() + each.value().length() + "=\"\",".length())
        .sum();
  }

  /** One selection for each selector, for a scan that needs only the series' labels. */
  public List<Selection> compile() {
    return selectors.stream()
        .map(Selector::compile)
        .map(all -> new Selection(all.matchers(), minNanos, maxNanos, Selection.Need.LABELS))
        .toList();
  }
}
