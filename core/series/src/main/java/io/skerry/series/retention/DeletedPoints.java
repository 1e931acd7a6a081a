package io.skerry.series.retention;

import io.skerry.series.ByteKeyTable;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.Map;
import java.util.stream.Stream;

/** What the deletes that came after one file's writes take from it. Thread-safe. */
public interface DeletedPoints {
  /** It may hold the selectors of other deletes too. */
  SelectorIndex index();

  /** Adds the times at which a series' points were deleted. */
  TimeRanges addTo(TimeRanges gone, SeriesKey key);

  /** One for each selector of each delete. It reaches the buckets that the delete cuts. */
  Stream<Selection> selections();

  /**
   * Where look-ups keep, by label, the values that the file lists but that only deleted series
   * have. The empty label stands for the names of labels. The tables are never changed.
   */
  Map<String, ByteKeyTable> vanished();

  /** Where scans note the keys that {@link #index} does not single out, given the file's count. */
  SparedKeys spared(int keyCount);
}
