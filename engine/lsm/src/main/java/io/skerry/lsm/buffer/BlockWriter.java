package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.lsm.coding.Column;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import java.util.Arrays;

/**
 * Makes a {@link RowBlock} of a tail's rows. It reads each column in the rows' order, and then
 * packs it in the sorted one. Each thread has one, so that its arrays stay cached.
 */
final class BlockWriter {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int KEPT_BYTES_MAX = 1 << 19;

  /** A number that needs more bytes than this may become a patch. */
  private static final int NARROW_BYTES = 4;

  private static final ThreadLocal<BlockWriter> OF_THREAD =
      ThreadLocal.withInitial(BlockWriter::new);

  private final ValueReader reader = new ValueReader();
  private ByteWriter out = new ByteWriter();

  /** By slot: the time of its last row, and whether some row's was not after the one before. */
  private final long[] lastNanos = new long[StreamGroup.SLOTS_MAX];

  private final char[] unsorted = new char[StreamGroup.SLOTS_MAX];

  /** For each row of the block, its row in the tail. */
  private char[] sorted = {};

  /** By the rows of the tail: where the next value is, the column at hand, and a field's tags. */
  private int[] cursors = {};

  private long[] entries = {};
  private byte[] tags = {};
  private int count;

  private BlockWriter() {}

  /** Of a tail's first rows, of which there must be one. */
  static RowBlock write(RowTail tail, int rows, int slotCount, int fieldCount) {
    return OF_THREAD.get().block(tail, rows, slotCount, fieldCount);
  }

  private RowBlock block(RowTail tail, int rows, int slotCount, int fieldCount) {
    count = rows;
    if (rows > sorted.length) {
      int capacity = Math.min(RowBlock.ROWS_MAX, 2 * rows);
      sorted = new char[capacity];
      cursors = new int[capacity];
      entries = new long[capacity];
      tags = new byte[capacity];
    }
    out.reset();
    char[] ends = startsOfSlots(tail, slotCount);
    sort(tail, ends);
    markUnsorted(ends);
    long[] layout = new long[2 * RowBlock.tagsOf(fieldCount)];
    pack(RowBlock.ORDERS, entries[0], entries[rows - 1], 0, 0, layout);
    RowBlock.Bounds bounds = writeTimes(tail, layout);
    ByteWriter text = null;
    for (int field = 0; field < fieldCount; field++) {
      int present = reader.readColumn(tail.values, cursors, rows, tags, entries);
      if ((present & (1 << Values.STRING)) != 0) {
        text = text == null ? new ByteWriter(0) : text;
        copyStrings(tail.values, text);
      }
      writeField(field, present, layout);
    }
    // Any entry can then be read with one load.
    out.writeLong(0);
    var block =
        new RowBlock(ends, layout, out.toArray(), text == null ? null : text.toArray(), bounds);
    out = out.array().length > KEPT_BYTES_MAX ? new ByteWriter() : out;
    return block;
  }

  /** Returns where each slot's rows are to start, and fills in {@link #unsorted}. */
  private char[] startsOfSlots(RowTail tail, int slotCount) {
    char[] starts = new char[slotCount];
    Arrays.fill(lastNanos, 0, slotCount, Long.MIN_VALUE);
    Arrays.fill(unsorted, 0, slotCount, (char) 0);
    for (int row = 0; row < count; row++) {
      int slot = tail.slot(row);
      long nanos = tail.nanos(row);
      starts[slot]++;
      if (nanos <= lastNanos[slot]) {
        unsorted[slot] = RowBlock.UNSORTED;
      }
      lastNanos[slot] = nanos;
    }
    SortedTail.countsToStarts(starts);
    return starts;
  }

  /** Moves each slot's start to its end, and leaves the rows' orders as the column at hand. */
  private void sort(RowTail tail, char[] starts) {
    for (int row = 0; row < count; row++) {
      sorted[starts[tail.slot(row)]++] = (char) row;
      entries[row] = tail.order(row);
      cursors[row] = tail.valuesOffset(row);
    }
  }

  private void markUnsorted(char[] ends) {
    for (int slot = 0; slot < ends.length; slot++) {
      ends[slot] |= unsorted[slot];
    }
  }

  private RowBlock.Bounds writeTimes(RowTail tail, long[] layout) {
    long unit = readMillis(tail) ? NANOS_PER_MILLI : 1;
    for (int row = 0; unit == 1 && row < count; row++) {
      entries[row] = tail.nanos(row);
    }
    long least = least();
    long most = most();
    pack(RowBlock.TIMES, least, most, 0, 0, layout);
    return new RowBlock.Bounds(unit * least, unit * most, unit, tail.order(count - 1));
  }

  /** Returns whether all are whole. */
  private boolean readMillis(RowTail tail) {
    long remainders = 0;
    for (int row = 0; row < count; row++) {
      long nanos = tail.nanos(row);
      long millis = nanos / NANOS_PER_MILLI;
      remainders |= nanos - millis * NANOS_PER_MILLI;
      entries[row] = millis;
    }
    return remainders == 0;
  }

  /** Turns their lengths into spans of the text. */
  private void copyStrings(byte[] values, ByteWriter text) {
    for (int row = 0; row < count; row++) {
      if (tags[row] == Values.STRING) {
        int length = (int) entries[row];
        entries[row] = Column.textSpan(text.size(), length);
        text.write(values, cursors[row] - length, length);
      }
    }
  }

  private void writeField(int field, int present, long[] layout) {
    long least = least();
    long most = most();
    boolean mayPatch =
        widthOf(most - least) > NARROW_BYTES
            && present != (1 << Values.DOUBLE)
            && (present & (1 << Values.STRING)) == 0;
    int patches = mayPatch ? writePatches(widthOf(most - least)) : 0;
    // With a byte for each point, a buffer's size bounds the work of its flush.
    if (patches == 0) {
      pack(RowBlock.numbersOf(field), least, most, 1, 0, layout);
      packTags(field, present, layout);
    } else {
      pack(RowBlock.numbersOf(field), least(), most(), 1, patches, layout);
      packTags(field, Column.tagsPresent(tags, 0, count), layout);
    }
  }

  /**
   * Writes the wide values apart, if that saves bytes, and returns their count. Their rows get the
   * entries just below the narrow ones, and a narrow one's tag.
   */
  private int writePatches(int width) {
    int patches = 0;
    int narrow = 0;
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int row = 0; row < count; row++) {
      if (isWide(entries[row])) {
        patches++;
      } else {
        narrow = row;
        least = Math.min(least, entries[row]);
        most = Math.max(most, entries[row]);
      }
    }
    if (patches == count
        || patches * RowBlock.PATCH_BYTES >= count * (width - widthOf(most - least + patches))) {
      return 0;
    }
    for (int row = 0; row < count; row++) {
      if (isWide(entries[row])) {
        out.writeByte(tags[row]);
        out.writeLong(entries[row]);
        tags[row] = tags[narrow];
        entries[row] = --least;
      }
    }
    return patches;
  }

  private static boolean isWide(long number) {
    return Bytes.zigzag(number) >>> (Byte.SIZE * NARROW_BYTES) != 0;
  }

  private long least() {
    long least = Long.MAX_VALUE;
    for (int row = 0; row < count; row++) {
      least = Math.min(least, entries[row]);
    }
    return least;
  }

  private long most() {
    long most = Long.MIN_VALUE;
    for (int row = 0; row < count; row++) {
      most = Math.max(most, entries[row]);
    }
    return most;
  }

  private static int widthOf(long distance) {
    return (Long.SIZE + 7 - Long.numberOfLeadingZeros(distance)) >>> 3;
  }

  private void pack(int column, long least, long most, int widthMin, int patches, long[] layout) {
    int width = Math.max(widthMin, widthOf(most - least));
    int start = out.size();
    layout[2 * column] = least;
    layout[2 * column + 1] = RowBlock.shape(start, patches, width);
    byte[] bytes = out.reserve(width * count + Long.BYTES);
    long[] unpacked = entries;
    char[] rows = sorted;
    for (int row = 0, end = width == 0 ? 0 : count; row < end; row++) {
      Bytes.putLong(bytes, start + row * width, unpacked[rows[row]] - least);
    }
    out.setSize(start + width * count);
  }

  private void packTags(int field, int present, long[] layout) {
    int column = RowBlock.tagsOf(field);
    int start = out.size();
    boolean alike = Integer.bitCount(present) == 1;
    layout[2 * column] = alike ? tags[0] : 0;
    layout[2 * column + 1] = RowBlock.shape(start, 0, alike ? 0 : 1);
    if (!alike) {
      byte[] bytes = out.reserve(count);
      for (int row = 0; row < count; row++) {
        bytes[start + row] = tags[sorted[row]];
      }
      out.setSize(start + count);
    }
  }
}
