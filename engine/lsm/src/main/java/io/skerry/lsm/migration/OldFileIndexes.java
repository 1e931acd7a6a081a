package io.skerry.lsm.migration;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.lsm.file.StoredIndex;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads the indexes of files of versions 2 to 4, which list all their metrics in the index. Each of
 * those versions only allows more than the one before it, so one record serves all.
 */
public final class OldFileIndexes {
  private static final List<StoredFormat<Version4>> FORMATS =
      Stream.of(2, 3, 4)
          .map(version -> StoredFormat.of("skerry-series-file", version, Version4.class))
          .toList();

  record Version4(
      int[] pageLengths,
      int[] pageChecksums,
      List<StoredIndex.Metric> metrics,
      StoredIndex.Runs runs,
      StoredIndex.Keys keys) {}

  private OldFileIndexes() {}

  /** Whether these bytes are an index of an old version, whose lists can be of any length. */
  public static boolean isOld(Slice bytes) {
    return FORMATS.stream().anyMatch(format -> format.isNamedBy(bytes));
  }

  public static StoredIndex decodeAnyVersion(Slice bytes) {
    for (StoredFormat<Version4> format : FORMATS) {
      if (format.isNamedBy(bytes)) {
        Version4 old = format.decode(bytes);
        return new StoredIndex(
            old.pageLengths, old.pageChecksums, old.metrics, old.runs, old.keys, List.of());
      }
    }
    return StoredIndex.decode(bytes);
  }
}
