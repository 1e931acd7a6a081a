package io.skerry.lsm.file;

import io.skerry.lsm.coding.IntList;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that have a selection's metrics, from the headers of their chunks. This is how a
 * selector with only a name avoids the keys of all other metrics.
 */
record MetricKeys(FileIndex index, PageSource pages, Selection selection, ScanGuard guard) {
  /** The keys, ascending, or null unless the blocks' directories show that there are few. */
  int @Nullable [] ifFewerThan(long limit) {
    if (selection.matchesAnyMetric()) {
      return null;
    }
    long bound = 0;
    for (SelectedMetrics metrics = metrics(); bound < limit && metrics.next(); ) {
      bound += metrics.blocks().keysBound(index.keyCount());
    }
    if (bound >= limit) {
      return null;
    }
    long listBytes = IntList.heapBytesToHold(bound);
    guard.reserve(listBytes + Integer.BYTES * bound);
    IntList keys = new IntList();
    keys.clearFor((int) bound);
    ChunkReader chunks = new ChunkReader(index, pages, guard);
    int metricCount = 0;
    for (SelectedMetrics metrics = metrics(); metrics.next(); metricCount++) {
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
