package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.FloatRuns;
import io.skerry.rows.ValueReader;
import org.jspecify.annotations.Nullable;

/**
 * Reads one field of many rows of a {@link RowTail}. It takes some rows at a time through each
 * step, so that their cache misses overlap. For one reader, who may use it for many tails.
 */
final class TailReader {
  static final int ROWS = 128;

  /** The rows at hand, which the caller sets, and then their values. */
  final int[] rows = new int[ROWS];

  final byte[] tags = new byte[ROWS];
  final long[] numbers = new long[ROWS];

  /** By slot, as {@link RowTail#findLatest} has set them. */
  long[] latestNanos = {};

  int[] latestRows = {};

  private final int[] offsets = new int[ROWS];
  private final ValueReader reader = new ValueReader();

  /** Reads the values of the first so many {@link #rows}. */
  void read(RowTail tail, int field, int count) {
    for (int at = 0; at < count; at++) {
      offsets[at] = tail.valuesOffset(rows[at]);
    }
    for (int skipped = 0; skipped < field; skipped++) {
      reader.skipColumn(tail.values, offsets, count);
    }
    reader.readColumn(tail.values, offsets, count, tags, numbers);
  }

  void findLatest(RowTail tail, int rowCount, int slotCount, long fromNanos, long toNanos) {
    if (latestRows.length < slotCount) {
      latestNanos = new long[slotCount];
      latestRows = new int[slotCount];
    }
    tail.findLatest(rowCount, slotCount, fromNanos, toNanos, latestNanos, latestRows);
  }

  /**
   * By slot, those of a tail's first rows that lie in an inclusive range.
   *
   * @param wanted by slot, or null for all
   */
  FloatRuns floats(
      RowTail tail,
      int rowCount,
      int slotCount,
      boolean @Nullable [] wanted,
      int field,
      long fromNanos,
      long toNanos) {
    // Each slot's count is two places on, and then its next cell one place on.
    int[] starts = new int[slotCount + 2];
    for (int row = 0; row < rowCount; row++) {
      if (isRead(tail, row, wanted, fromNanos, toNanos)) {
        starts[tail.slot(row) + 2]++;
      }
    }
    int size = 0;
    for (int slot = 2; slot < starts.length; slot++) {
      size += starts[slot];
      starts[slot] = size;
    }
    var runs = new FloatRuns(starts, new long[size], new double[size]);
    for (int row = 0; size > 0; ) {
      int count = 0;
      for (int end = Math.min(size, ROWS); count < end; row++) {
        if (isRead(tail, row, wanted, fromNanos, toNanos)) {
          rows[count++] = row;
        }
      }
      read(tail, field, count);
      place(tail, count, runs);
      size -= count;
    }
    return runs;
  }

  private static boolean isRead(
      RowTail tail, int row, boolean @Nullable [] wanted, long fromNanos, long toNanos) {
    long nanos = tail.nanos(row);
    return (wanted == null || wanted[tail.slot(row)]) && nanos >= fromNanos && nanos <= toNanos;
  }

  private void place(RowTail tail, int count, FloatRuns runs) {
    int[] starts = runs.starts();
    long[] nanos = runs.nanos();
    double[] values = runs.values();
    for (int at = 0; at < count; at++) {
      int cell = starts[tail.slot(rows[at]) + 1]++;
      nanos[cell] = tail.nanos(rows[at]);
      values[cell] = Column.floatOf(tags[at], numbers[at]);
    }
  }
}
