package io.skerry.lsm.buffer;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Bytes;
import java.util.Arrays;

/**
 * A {@link StreamGroup}'s newest rows, as they came, and the blocks that hold all before them. One
 * thread appends, and makes a new tail when this one is full.
 *
 * <pre>
 * head = nanos:i64 order:u32 valuesOffset:u21 slot:u11
 * </pre>
 *
 * <p>A row's <em>order</em> is its place among all the rows of the buffer, from 1. It decides
 * between two writes, and tells a reader which rows came after its snapshot.
 */
final class RowTail {
  static final int SLOT_BITS = 11;
  static final int HEAD_BYTES = 2 * Long.BYTES;

  /** With its two arrays. */
  private static final int OBJECT_BYTES = 64;

  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

  private static final int OFFSET_LIMIT = 1 << (Integer.SIZE - SLOT_BITS);

  /** Oldest first. */
  final RowBlock[] blocks;

  final long[] heads;

  /** Each row's {@link io.skerry.rows.Values}. */
  final byte[] values;

  /** Whether a reader has got it. If none has, its arrays can serve the next tail. */
  volatile boolean shared;

  private int count;
  private int valueBytes;

  RowTail(RowBlock[] blocks, int rows, int bytes) {
    this(blocks, new long[2 * rows], new byte[bytes + Bytes.SHORT_COPY]);
  }

  private RowTail(RowBlock[] blocks, long[] heads, byte[] values) {
    Invariant.check(values.length <= OFFSET_LIMIT, "a row's offset fits its field");
    this.blocks = blocks;
    this.heads = heads;
    this.values = values;
  }

  /** A copy with room for so many rows, and bytes of values, in all. */
  RowTail grownTo(int rows, int bytes) {
    var grown =
        new RowTail(
            blocks,
            rows > rowCapacity() ? Arrays.copyOf(heads, 2 * rows) : heads,
            bytes > byteCapacity() ? Arrays.copyOf(values, bytes + Bytes.SHORT_COPY) : values);
    grown.shared = shared;
    grown.count = count;
    grown.valueBytes = valueBytes;
    return grown;
  }

  /** An empty tail in its arrays. */
  RowTail reused(RowBlock[] moreBlocks) {
    Arrays.fill(heads, 0);
    return new RowTail(moreBlocks, heads, values);
  }

  /** For the writer, like those that follow. */
  int count() {
    return count;
  }

  int valueBytes() {
    return valueBytes;
  }

  int rowCapacity() {
    return heads.length / 2;
  }

  int byteCapacity() {
    return values.length - Bytes.SHORT_COPY;
  }

  /** Without the blocks. */
  long heapBytes() {
    return OBJECT_BYTES + (long) Long.BYTES * heads.length + values.length;
  }

  /** The part of that which the next rows will fill. */
  int spareBytes() {
    return HEAD_BYTES * (rowCapacity() - count) + byteCapacity() - valueBytes;
  }

  /** Returns false if it has no room. */
  boolean tryAdd(int slot, int order, long nanos, byte[] source, int offset, int length) {
    int at = 2 * count;
    if (at == heads.length || length > byteCapacity() - valueBytes) {
      return false;
    }
    heads[at] = nanos;
    heads[at + 1] = (long) order << Integer.SIZE | (long) valueBytes << SLOT_BITS | slot;
    valueBytes = Bytes.copyWithSlack(source, offset, values, valueBytes, length);
    count++;
    return true;
  }

  /**
   * For any thread that a snapshot with so many rows has been handed to: how many of them are here.
   * It may see the count of later rows before their heads, which are then still zero.
   */
  int countUpTo(int lastOrder) {
    int rows = count;
    while (rows > 0 && Integer.compareUnsigned(order(rows - 1) - 1, lastOrder) >= 0) {
      rows--;
    }
    return rows;
  }

  /** Those of the blocks that may have a row of such a snapshot in an inclusive range. */
  RowBlock[] blocksWithin(long fromNanos, long toNanos, int lastOrder) {
    RowBlock[] within = new RowBlock[blocks.length];
    int size = 0;
    for (RowBlock block : blocks) {
      if (block.overlaps(fromNanos, toNanos, lastOrder)) {
        within[size++] = block;
      }
    }
    return size == within.length ? within : Arrays.copyOf(within, size);
  }

  /**
   * Finds among the first rows each slot's last write to its latest time in an inclusive range. Its
   * row is negative if it has none.
   */
  void findLatest(int rowCount, int slots, long fromNanos, long toNanos, long[] nanos, int[] rows) {
    Arrays.fill(nanos, 0, slots, fromNanos);
    Arrays.fill(rows, 0, slots, -1);
    for (int row = 0; row < rowCount; row++) {
      long time = nanos(row);
      int slot = slot(row);
      if (time <= toNanos && time >= nanos[slot]) {
        nanos[slot] = time;
        rows[slot] = row;
      }
    }
  }

  long nanos(int row) {
    return heads[2 * row];
  }

  int order(int row) {
    return (int) (heads[2 * row + 1] >>> Integer.SIZE);
  }

  int valuesOffset(int row) {
    return (int) heads[2 * row + 1] >>> SLOT_BITS;
  }

  int slot(int row) {
    return (int) heads[2 * row + 1] & SLOT_MASK;
  }
}
