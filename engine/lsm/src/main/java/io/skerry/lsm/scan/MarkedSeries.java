package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Reservation;
import io.skerry.series.RollupMark;
import io.skerry.series.ScanGuard;
import java.util.concurrent.TimeUnit;

/** What some scans have of marked keys and, while those are few, a list of their series. */
final class MarkedSeries {
  /** The list may take as much heap as this many batches of keys. */
  private static final int BATCHES_MAX = 4;

  private final ByteKeyTable keys = new ByteKeyTable();
  private final Reservation memory;
  private final ScanGuard guard;
  private boolean any;
  private boolean areFew = true;
  private long coarsestMillis;

  MarkedSeries(ScanGuard guard) {
    this.guard = guard;
    memory = new Reservation(guard);
  }

  void addAll(OpenScans scans) {
    long[] left = {scans.keyCount() / 2};
    for (SourceScan scan : scans.list()) {
      guard.check();
      scan.forEachMarked(
          key -> {
            areFew &= --left[0] > 0;
            add(key);
          });
    }
  }

  private void add(Slice key) {
    any = true;
    coarsestMillis =
        Math.max(coarsestMillis, RollupMark.resolutionOf(key.array(), key.offset(), key.length()));
    long bytes = keys.heapBytesToAdd(2 * key.length());
    areFew &= bytes <= BATCHES_MAX * (long) guard.batchBytes();
    if (areFew && keys.find(key.array(), key.offset(), key.end()) < 0) {
      memory.growTo(bytes);
      keys.intern(key.array(), key.offset(), ReplicaMarks.seriesOf(key).end());
      keys.intern(key.array(), key.offset(), key.end());
    }
  }

  boolean isEmpty() {
    return !any;
  }

  /** Whether most keys have no mark, and {@link #keys} has room for the rest. */
  boolean areFew() {
    return areFew;
  }

  /** The resolution of the coarsest rollup, or zero. */
  long coarsestNanos() {
    return TimeUnit.MILLISECONDS.toNanos(coarsestMillis);
  }

  /** Each series' keys, with its marks and without any. Only if they {@link #areFew}. */
  ByteKeyTable keys() {
    return keys;
  }
}
