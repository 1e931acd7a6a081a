package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.rows.ValueReader;
import io.skerry.series.ScanGuard;
import org.jspecify.annotations.Nullable;

/** One reader's index of a tail's rows, for the slots that it wants. */
final class SortedTail implements SortedRows {
  /** A field is found by stepping over those before it, from the start of its stride. */
  private static final int FIELD_STRIDE = 16;

  private final RowTail tail;
  private final int fieldCount;
  private final ScanGuard guard;
  private final char[] ends;

  /** The tail's number for each row. */
  private final char[] rows;

  private final long maxNanos;

  /** Made for a reader of many fields of wide rows: for each row, where each stride starts. */
  private int @Nullable [] strides;

  private int farField = -1;

  /** Of the tail's first rows, it has those of wanted slots from a time on. */
  SortedTail(
      RowTail tail, int count, int fieldCount, boolean[] wanted, long fromNanos, ScanGuard guard) {
    this.tail = tail;
    this.fieldCount = fieldCount;
    this.guard = guard;
    ends = new char[wanted.length];
    char[] found = new char[count];
    int size = 0;
    for (int row = 0; row < count; row++) {
      found[size] = (char) row;
      size += wanted[tail.slot(row)] && tail.nanos(row) >= fromNanos ? 1 : 0;
    }
    long latest = Long.MIN_VALUE;
    for (int index = 0; index < size; index++) {
      ends[tail.slot(found[index])]++;
      latest = Math.max(latest, tail.nanos(found[index]));
    }
    maxNanos = latest;
    countsToStarts(ends);
    rows = new char[size];
    for (int index = 0; index < size; index++) {
      rows[ends[tail.slot(found[index])]++] = found[index];
    }
  }

  /** The middle step of a counting sort. */
  static void countsToStarts(char[] counts) {
    for (int slot = 0, start = 0; slot < counts.length; slot++) {
      int count = counts[slot];
      counts[slot] = (char) start;
      start += count;
    }
  }

  int size() {
    return rows.length;
  }

  @Override
  public int start(int slot) {
    return slot == 0 ? 0 : ends[slot - 1];
  }

  @Override
  public int end(int slot, int lastOrder) {
    return ends[slot];
  }

  @Override
  public boolean ascends(int slot) {
    return false;
  }

  @Override
  public long maxNanos() {
    return maxNanos;
  }

  @Override
  public long nanos(int row) {
    return tail.nanos(rows[row]);
  }

  @Override
  public int order(int row) {
    return tail.order(rows[row]);
  }

  @Override
  public void readValue(int row, int field, Column into, int index) {
    int[] starts = field < FIELD_STRIDE ? null : stridesFor(field);
    if (starts == null) {
      into.setValue(index, tail.values, tail.valuesOffset(rows[row]), field);
    } else {
      int offset = starts[field / FIELD_STRIDE * rows.length + row];
      into.setValue(index, tail.values, offset, field % FIELD_STRIDE);
    }
  }

  /** Null for the first such field, which would not repay them. */
  private int @Nullable [] stridesFor(int field) {
    if (strides == null && farField >= 0 && farField != field) {
      int length = Math.ceilDiv(fieldCount, FIELD_STRIDE) * rows.length;
      guard.reserve((long) Integer.BYTES * length);
      int[] starts = new int[length];
      var reader = new ValueReader();
      for (int row = 0; row < rows.length; row++) {
        starts[row] = tail.valuesOffset(rows[row]);
        for (int at = row + rows.length; at < length; at += rows.length) {
          reader.read(tail.values, starts[at - rows.length], FIELD_STRIDE - 1);
          starts[at] = reader.position();
        }
      }
      strides = starts;
    }
    farField = field;
    return strides;
  }
}
