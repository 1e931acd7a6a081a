package io.skerry.lsm.file;

import io.skerry.lsm.scan.SourceScan;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.BitSet;
import java.util.Optional;

/** Tells from a file's directories which pages a scan will read, before it has read any chunk. */
public final class NeededPages {
  /** So much may be listed that the scan might not read, rather than give up. */
  private static final int DOUBTFUL_BYTES_MAX = 128 << 10;

  private final FileIndex index;
  private final BitSet pages = new BitSet();

  /** The most bytes in a row that hold one selected series alone. */
  private int longestSeriesBytes;

  private NeededPages(FileIndex index) {
    this.index = index;
  }

  /**
   * Empty if only the chunks can tell: for a part of a long series, or a few among many time runs.
   *
   * @param allTimes whether the scan reads each selected series from end to end
   */
  public static Optional<BitSet> of(
      FileIndex index,
      PageSource source,
      SourceScan scan,
      Selection selection,
      boolean allTimes,
      ScanGuard guard) {
    NeededPages needed = new NeededPages(index);
    guard.reserve(index.keyCount() / Byte.SIZE);
    BitSet keys = new BitSet(index.keyCount());
    int[] keyBlocks = index.keys().keys().offsets();
    for (int number = 0; number < scan.keyCount(); number++) {
      int key = scan.storedNumber(number);
      keys.set(key);
      needed.pages.set(index.pageAt(keyBlocks[key / StoredIndex.Table.BLOCK_ENTRIES]));
    }
    for (var each = new SelectedMetrics(index, source, selection, guard); each.next(); ) {
      guard.check();
      needed.addChunks(each.blocks(), keys);
    }
    long listedBytes = needed.pages.stream().mapToLong(index::pageLength).sum();
    int runBytes = keyBlocks[0] - index.chunksEndOffset();
    if (runBytes > Math.max(DOUBTFUL_BYTES_MAX, 4 * listedBytes)
        || (!allTimes && needed.longestSeriesBytes > DOUBTFUL_BYTES_MAX)) {
      return Optional.empty();
    }
    needed.pages.set(index.pageAt(index.chunksEndOffset()), index.pageAt(keyBlocks[0] - 1L) + 1);
    return Optional.of(needed.pages);
  }

  private void addChunks(Blocks blocks, BitSet keys) {
    int seriesStart = 0;
    for (int block = 0; block < blocks.count(); block++) {
      int key = keys.nextSetBit(blocks.firstKey(block));
      if (key < 0) {
        return;
      } else if (block + 1 == blocks.count() || key <= blocks.firstKey(block + 1)) {
        pages.set(index.pageAt(blocks.offset(block)));
        seriesStart = blocks.firstKey(seriesStart) == blocks.firstKey(block) ? seriesStart : block;
        longestSeriesBytes =
            Math.max(longestSeriesBytes, blocks.offset(block) - blocks.offset(seriesStart));
      }
    }
  }
}
