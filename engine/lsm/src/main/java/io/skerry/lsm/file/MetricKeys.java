package io.skerry.lsm.file;

import io.skerry.lsm.coding.IntList;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that have a selection's metrics, from the headers of their chunks. This is how a
 * selector with only a name avoids the keys of all other metrics.
 */
record MetricKeys(
    FileIndex index,
    PageSource pages,
    MetricExtent.Cache extents,
    Selection selection,
    ScanGuard guard) {
  /** The keys, ascending, or null unless the blocks' directories show that there are few. */
  int @Nullable [] ifFewerThan(long limit) {
    if (selection.matchesAnyMetric()) {
      return null;
    }
    long bound = 0;
    int metricCount = 0;
    Blocks blocks = Blocks.NONE;
    for (SelectedMetrics metrics = metrics(); bound < limit && metrics.next(); metricCount++) {
      blocks = metrics.blocks();
      bound += blocks.keysBound(index.keyCount());
    }
    if (bound >= limit) {
      return null;
    }
    return metricCount == 1 && MetricExtent.suits(blocks, index)
        ? list(extentOf(blocks).keys())
        : readHeaders(bound, metricCount);
  }

  /** Only for a metric that it {@link MetricExtent#suits}. */
  MetricExtent extentOf(Blocks blocks) {
    return extents.get(
        blocks.offset(0),
        () ->
            MetricExtent.read(
                new ChunkReader(index, pages, guard).cursor(blocks), index.keyCount()));
  }

  private int[] list(BitSet keys) {
    int count = keys.cardinality();
    guard.reserve((long) Integer.BYTES * count);
    int[] found = new int[count];
    long[] words = keys.toLongArray();
    for (int word = 0, at = 0; word < words.length; word++) {
      for (long left = words[word]; left != 0; left &= left - 1) {
        found[at++] = word * Long.SIZE + Long.numberOfTrailingZeros(left);
      }
    }
    return found;
  }

  private int[] readHeaders(long bound, int metricCount) {
    long listBytes = IntList.heapBytesToHold(bound);
    guard.reserve(listBytes + Integer.BYTES * bound);
    IntList keys = new IntList();
    keys.clearFor((int) bound);
    ChunkReader chunks = new ChunkReader(index, pages, guard);
    for (SelectedMetrics metrics = metrics(); metrics.next(); ) {
      guard.check();
      ChunkCursor cursor = chunks.cursor(metrics.blocks());
      for (cursor.next(); cursor.key() != ChunkCursor.END; cursor.nextKey()) {
        keys.add(cursor.key());
      }
    }
    int[] all = keys.array();
    if (metricCount > 1) {
      Arrays.sort(all, 0, keys.size());
    }
    int distinct = 0;
    for (int at = 0; at < keys.size(); at++) {
      if (at == 0 || all[at] != all[at - 1]) {
        all[distinct++] = all[at];
      }
    }
    int[] found = Arrays.copyOf(all, distinct);
    guard.release(listBytes);
    return found;
  }

  private SelectedMetrics metrics() {
    return new SelectedMetrics(index, pages, selection, guard);
  }
}
