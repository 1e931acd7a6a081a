package io.skerry.lsm.scan;

import io.skerry.rows.ReplicaMarks;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;

/** The keys of the series that have a marked one: each with its marks, and without any. */
final class MarkedSeries {
  private final ByteKeyTable keys = new ByteKeyTable();
  private final long heapBytesMax;
  private final Reservation memory;
  private final ScanGuard guard;

  MarkedSeries(long heapBytesMax, ScanGuard guard) {
    this.heapBytesMax = heapBytesMax;
    this.guard = guard;
    memory = new Reservation(guard);
  }

  /** Takes in scans of marked keys, or returns false if they are too many. */
  boolean addAll(OpenScans marked) {
    SeriesKey key = new SeriesKey();
    for (SourceScan scan : marked.list()) {
      guard.check();
      for (int number = 0; number < scan.keyCount(); number++) {
        scan.key(number, "", key);
        long bytes = keys.heapBytesToAdd(2 * key.length());
        if (bytes > heapBytesMax) {
          return false;
        }
        memory.growTo(bytes);
        int series = ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length());
        keys.intern(key.bytes(), key.offset(), key.offset() + series);
        keys.intern(key.bytes(), key.offset(), key.offset() + key.length());
      }
    }
    return true;
  }

  ByteKeyTable keys() {
    return keys;
  }
}
