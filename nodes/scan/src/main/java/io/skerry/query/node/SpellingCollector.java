package io.skerry.query.node;

import io.skerry.base.Spelling;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import org.jspecify.annotations.Nullable;

/** Lists the series that are not known to have lines of a measurement. */
record SpellingCollector(String measurement, LabelTexts texts) implements Collector {
  @Override
  public @Nullable SeriesCursor open(SeriesSnapshot region, Selection selection, ScanWorker guard) {
    int meant = Spelling.of(measurement);
    region.spellings(
        selection,
        guard,
        series -> {
          if (series.spelling() != meant) {
            texts.accept(series.toString());
          }
        });
    return null;
  }

  @Override
  public void finish() {
    texts.finish();
  }
}
