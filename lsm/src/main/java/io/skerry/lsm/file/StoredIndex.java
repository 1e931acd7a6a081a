package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import java.util.List;

/**
 * The index as it ends a file.
 *
 * <pre>
 * file = indexOffset:u32 page* index
 * </pre>
 *
 * <p>The pages hold the bodies of the time runs, then each metric's blocks in the order given here.
 * The leading offset lets a tool read a file that no manifest describes.
 *
 * @param keys see {@link KeyIndex}
 * @param runs see {@link TimeRuns}
 */
record StoredIndex(
    int[] pageLengths, int[] pageChecksums, Slice keys, Slice runs, List<Metric> metrics) {
  static final StoredFormat<StoredIndex> FORMAT =
      StoredFormat.of("skerry-series-file", 1, StoredIndex.class);

  static final int FIRST_PAGE_OFFSET = Integer.BYTES;

  /** A metric's name and its {@link Blocks}. */
  record Metric(String name, Slice blocks) {}
}
