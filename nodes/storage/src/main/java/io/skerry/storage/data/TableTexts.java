package io.skerry.storage.data;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.SeriesTable;
import io.skerry.rows.SpelledNames;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The first texts of a table that has all of a snapshot's buffered keys, for any thread. */
record TableTexts(SeriesTable table, int count, List<FileInfo> files) {
  static @Nullable TableTexts of(RegionData data, List<Buffer> buffers) {
    SeriesTable table = data.table().current();
    if (table == null || table.id() == SeriesTable.UNSTORED) {
      return null;
    }
    for (Buffer buffer : buffers) {
      if (!buffer.table().equals(table)) {
        return null;
      }
    }
    return new TableTexts(table, table.count(), data.shown().files());
  }

  /** See {@link io.skerry.series.SeriesSnapshot#outline}. */
  boolean outline(long sinceNanos, Consumer<Slice> keys, Consumer<Slice> metrics) {
    if (files.stream()
        .anyMatch(file -> file.maxNanos() >= sinceNanos && file.table() != table.id())) {
      return false;
    }
    ByteWriter scratch = new ByteWriter();
    for (int number = 0; number < count; number++) {
      Slice text = table.texts().text(number, scratch);
      if (table.texts().mayBeKey(number)) {
        keys.accept(text);
      }
      SpelledNames.forEachPossible(text, metrics);
    }
    return true;
  }
}
