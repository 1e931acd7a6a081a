package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.RecentFloats;
import io.skerry.rows.ValueReader;
import org.jspecify.annotations.Nullable;

/** One reader's floats of one field of a tail, with each slot's rows in a chain from its newest. */
final class TailFloats {
  static final int BYTES_PER_ROW = Double.BYTES + Character.BYTES;

  private final RowTail tail;

  /** By row. */
  private final double[] floats;

  /** One more than a row, or zero at a chain's end: by row, and by slot. */
  private final char[] earlier;

  private final char[] newest;
  private final char[] counts;

  /**
   * Of a tail's first rows, it has those in an inclusive range.
   *
   * @param wanted by slot, or null for all
   */
  TailFloats(
      RowTail tail,
      int rows,
      int slotCount,
      boolean @Nullable [] wanted,
      int field,
      long fromNanos,
      long toNanos) {
    this.tail = tail;
    floats = new double[rows];
    earlier = new char[rows];
    newest = new char[slotCount];
    counts = new char[slotCount];
    var reader = new ValueReader();
    for (int row = 0; row < rows; row++) {
      long nanos = tail.nanos(row);
      int slot = tail.slot(row);
      if ((wanted == null || wanted[slot]) && nanos >= fromNanos && nanos <= toNanos) {
        int tag = reader.read(tail.values, tail.valuesOffset(row), field);
        floats[row] = Column.floatOf(tag, reader.number());
        earlier[row] = newest[slot];
        newest[slot] = (char) (row + 1);
        counts[slot]++;
      }
    }
  }

  void readBack(int slot, RecentFloats into) {
    int cell = into.makeRoom(counts[slot]);
    long[] times = into.nanos();
    double[] values = into.values();
    long fromNanos = into.fromNanos();
    for (int row = newest[slot] - 1; row >= 0; row = earlier[row] - 1) {
      long nanos = tail.nanos(row);
      if (nanos >= fromNanos) {
        times[--cell] = nanos;
        values[cell] = floats[row];
      }
    }
    into.take(cell, false);
  }
}
