package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import java.util.List;

/**
 * The index that ends a file. It only says where things are in the pages, so it stays small.
 *
 * <pre>
 * file = indexOffset:u32 page* index
 * </pre>
 *
 * <p>The leading offset lets a tool read a file that no manifest describes.
 */
record StoredIndex(
    int[] pageLengths, int[] pageChecksums, List<Metric> metrics, Runs runs, Keys keys) {
  static final int FIRST_PAGE_OFFSET = Integer.BYTES;

  private static final StoredFormat<StoredIndex> FORMAT =
      StoredFormat.of("skerry-series-file", 4, StoredIndex.class);

  /** Only a series' last chunk is short, which merges of that release rely on. */
  private static final StoredFormat<StoredIndex> FORMAT_3 = format(3);

  /** It also lacks two forms of values. */
  private static final StoredFormat<StoredIndex> FORMAT_2 = format(2);

  private static StoredFormat<StoredIndex> format(int version) {
    return new StoredFormat<>(FORMAT.name(), version, FORMAT.codec());
  }

  /** Each version only allows more than the one before, so one reader serves all. */
  static StoredIndex decode(Slice bytes) {
    return (FORMAT_3.isNamedBy(bytes) ? FORMAT_3 : FORMAT_2.isNamedBy(bytes) ? FORMAT_2 : FORMAT)
        .decode(bytes);
  }

  /** Names version 3 where that is enough, which keeps a way back to the release before. */
  Slice encode(boolean hasCutChunks) {
    return (hasCutChunks ? FORMAT : FORMAT_3).encode(this);
  }

  /** A metric's name and its {@link Blocks}. The metrics' blocks come first, in this order. */
  record Metric(String name, Slice blocks) {}

  /**
   * See {@link TimeRuns}.
   *
   * @param unit the power of 1,000 by which first times and spans are divided
   * @param base the earliest first time, in that unit
   * @param earliestEndNanos the earliest last time
   */
  record Runs(
      int count,
      int offset,
      int unit,
      long base,
      int firstBits,
      int spanBits,
      int bodyBits,
      long earliestEndNanos) {}

  /** See {@link KeyIndex}. */
  record Keys(List<Name> names, Table keys, Table terms, Table postings) {}

  /** A label name, and whether it is ever a key's first label, and ever a later one. */
  record Name(Slice text, boolean leading, boolean inner) {}

  /** Entries in blocks of {@link #BLOCK_ENTRIES}, and where each block starts in the file. */
  record Table(int count, int[] offsets) {
    static final int BLOCK_ENTRIES = 32;

    boolean isWhole() {
      return count >= 0 && offsets.length == Math.ceilDiv(count, BLOCK_ENTRIES);
    }
  }
}
