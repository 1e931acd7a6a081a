package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import java.util.function.Consumer;

/** Finds label names and values by scanning series, for stores that have no quicker way. */
final class DistinctLabels {
  private DistinctLabels() {}

  static void names(
      SeriesSnapshot snapshot, Selection selection, ScanGuard guard, LabelSink names) {
    Slice metricName = Slice.of(Labels.METRIC_NAME.getBytes(UTF_8));
    forEach(
        snapshot,
        selection,
        guard,
        key -> {
          names.accept(metricName);
          names.acceptNames(key.bytes(), key.offset(), key.length());
        });
  }

  static void values(
      SeriesSnapshot snapshot,
      String name,
      Selection selection,
      ScanGuard guard,
      LabelSink values) {
    byte[] nameBytes = name.getBytes(UTF_8);
    forEach(
        snapshot,
        selection,
        guard,
        name.equals(Labels.METRIC_NAME)
            ? key -> values.accept(key.metric())
            : key -> values.acceptValue(key.bytes(), key.offset(), key.length(), nameBytes));
  }

  private static void forEach(
      SeriesSnapshot snapshot, Selection selection, ScanGuard guard, Consumer<SeriesKey> action) {
    try (SeriesCursor cursor = snapshot.open(selection.withNeed(Selection.Need.LABELS), guard)) {
      while (cursor.next()) {
        guard.check();
        action.accept(cursor.key());
      }
    }
  }
}
