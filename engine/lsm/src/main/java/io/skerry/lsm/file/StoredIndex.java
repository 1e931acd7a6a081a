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
 *
 * @param metrics those of a file that has few
 * @param sections where the metrics of a file that has many are listed: see {@link MetricCursor}
 */
public record StoredIndex(
    int[] pageLengths,
    int[] pageChecksums,
    List<Metric> metrics,
    Runs runs,
    Keys keys,
    List<Section> sections) {
  static final int FIRST_PAGE_OFFSET = Integer.BYTES;

  private static final StoredFormat<StoredIndex> FORMAT =
      StoredFormat.of("skerry-series-file", 5, StoredIndex.class);

  public static StoredIndex decode(Slice bytes) {
    return FORMAT.decode(bytes);
  }

  Slice encode() {
    return FORMAT.encode(this);
  }

  /** A metric's name and its {@link Blocks}. The metrics' blocks come first, in this order. */
  public record Metric(Slice name, Slice blocks) {}

  /**
   * A part of the list of metrics, within one page. The sections follow the metrics' blocks.
   *
   * @param firstName or any start of it that sorts after the last name of the section before
   */
  public record Section(Slice firstName, int offset, int length) {}

  /**
   * See {@link TimeRuns}.
   *
   * @param unit the power of 1,000 by which first times and spans are divided
   * @param base the earliest first time, in that unit
   * @param earliestEndNanos the earliest last time
   */
  public record Runs(
      int count,
      int offset,
      int unit,
      long base,
      int firstBits,
      int spanBits,
      int bodyBits,
      long earliestEndNanos) {}

  /**
   * See {@link KeyIndex}.
   *
   * @param names empty if there are too many, and they must then be found in the tables
   */
  public record Keys(List<Name> names, Table keys, Table terms, Table postings) {}

  /** A label name, and whether it is ever a key's first label, and ever a later one. */
  public record Name(Slice text, boolean leading, boolean inner) {}

  /** Entries in blocks of {@link #BLOCK_ENTRIES}, and where each block starts in the file. */
  public record Table(int count, int[] offsets) {
    static final int BLOCK_ENTRIES = 32;

    boolean isWhole() {
      return count >= 0 && offsets.length == Math.ceilDiv(count, BLOCK_ENTRIES);
    }
  }
}
