package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Consumer;

/** Finds label names and values by scanning series, for stores that have no quicker way. */
final class DistinctLabels {
  private DistinctLabels() {}

  static void names(
      SeriesSnapshot snapshot, Selection selection, ScanGuard guard, Consumer<String> names) {
    var seen = new ByteKeyTable();
    forEach(
        snapshot,
        selection,
        guard,
        key -> {
          if (seen.size() == 0) {
            seen.intern(key.bytes(), 0, 0);
            names.accept(Labels.METRIC_NAME);
          }
          int position = key.offset();
          while (position < key.offset() + key.length()) {
            long name = LabelKeys.spanAt(key.bytes(), position);
            reportIfNew(seen, key.bytes(), name, names);
            position = LabelKeys.labelEnd(key.bytes(), position);
          }
        });
  }

  static void values(
      SeriesSnapshot snapshot,
      String name,
      Selection selection,
      ScanGuard guard,
      Consumer<String> values) {
    if (name.equals(Labels.METRIC_NAME)) {
      forEach(snapshot, selection, guard, key -> values.accept(key.metric()));
      return;
    }
    byte[] nameBytes = name.getBytes(UTF_8);
    var seen = new ByteKeyTable();
    forEach(
        snapshot,
        selection,
        guard,
        key -> {
          long value = LabelKeys.find(key.bytes(), key.offset(), key.length(), nameBytes);
          if (value != LabelKeys.ABSENT) {
            reportIfNew(seen, key.bytes(), value, values);
          }
        });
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

  private static void reportIfNew(ByteKeyTable seen, byte[] key, long span, Consumer<String> to) {
    int known = seen.size();
    if (seen.intern(key, LabelKeys.start(span), LabelKeys.end(span)) == known) {
      to.accept(LabelKeys.text(key, span));
    }
  }
}
