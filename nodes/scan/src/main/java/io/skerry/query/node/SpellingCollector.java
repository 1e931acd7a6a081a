package io.skerry.query.node;

import io.skerry.base.Spelling;
import io.skerry.series.Labels;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lists the series that are not known to have lines of a measurement. */
record SpellingCollector(String measurement, LabelTexts texts) implements Collector {
  private static final long HEAP_PER_SERIES = 96;

  @Override
  public @Nullable SeriesCursor open(SeriesSnapshot region, Selection selection, ScanWorker guard) {
    int meant = Spelling.of(measurement);
    Set<Labels> withoutLines = new LinkedHashSet<>();
    region.spellings(
        selection,
        guard,
        series -> {
          if (!Spelling.isOfLines(series.spelling())) {
            if (withoutLines.add(series.toLabels())) {
              guard.reserve(HEAP_PER_SERIES + series.length());
            }
          } else if (series.spelling() != meant) {
            texts.accept(series.toString());
          }
        });
    if (!withoutLines.isEmpty()) {
      // Another protocol may only have corrected a series whose lines lie in other files.
      region.spellings(
          selection.between(Long.MIN_VALUE, Long.MAX_VALUE),
          guard,
          series -> {
            if (series.spelling() == meant) {
              withoutLines.remove(series.toLabels());
            }
          });
      withoutLines.forEach(series -> texts.accept(series.toString()));
    }
    return null;
  }

  @Override
  public void finish() {
    texts.finish();
  }
}
