package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.lsm.coding.Column;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;

/**
 * Makes a {@link RowBlock} of a tail's rows. It reads them in their order, once for each column,
 * and deals each entry to its sorted place. Each thread has one, so that its arrays stay cached.
 */
final class BlockWriter {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int KEPT_BYTES_MAX = 1 << 19;
  private static final ThreadLocal<BlockWriter> OF_THREAD =
      ThreadLocal.withInitial(BlockWriter::new);

  private final ValueReader reader = new ValueReader();
  private ByteWriter out = new ByteWriter();

  /** For each row of the tail: its row in the block, and where its next value is. */
  private char[] places = {};

  private int[] cursors = {};

  /** The column at hand, and a field's tags, by the rows of the block. */
  private long[] entries = {};

  private long[] tags = {};
  private int count;

  private BlockWriter() {}

  /** Of a tail's first rows, of which there must be one. */
  static RowBlock write(RowTail tail, int rows, int slotCount, int fieldCount) {
    return OF_THREAD.get().block(tail, rows, slotCount, fieldCount);
  }

  /**
   * The same for one read of one field, which is quicker. The block is not packed, and knows no
   * other field, no orders and no text.
   */
  static RowBlock writeField(RowTail tail, int rows, int slotCount, int field) {
    BlockWriter writer = OF_THREAD.get();
    writer.start(rows);
    return writer.blockOfField(tail, slotCount, field);
  }

  private RowBlock blockOfField(RowTail tail, int slotCount, int field) {
    char[] ends = sort(tail, slotCount);
    int numbersAt = Long.BYTES * count;
    int tagsAt = 2 * numbersAt;
    byte[] bytes = new byte[tagsAt + count + Long.BYTES];
    long max = Long.MIN_VALUE;
    boolean hasText = false;
    for (int row = 0; row < count; row++) {
      int place = places[row];
      long nanos = tail.nanos(row);
      int tag = reader.read(tail.values, tail.valuesOffset(row), field);
      hasText |= tag == Values.STRING;
      entries[place] = nanos;
      max = Math.max(max, nanos);
      Bytes.putLong(bytes, Long.BYTES * place, nanos);
      Bytes.putLong(
          bytes, numbersAt + Long.BYTES * place, tag == Values.STRING ? 0 : reader.number());
      bytes[tagsAt + place] = (byte) tag;
    }
    reader.reset(out.array(), 0);
    markUnsorted(ends);
    long[] layout = new long[2 * RowBlock.tagsOf(field + 1)];
    layout[2 * RowBlock.TIMES + 1] = RowBlock.shape(0, Long.BYTES);
    layout[2 * RowBlock.numbersOf(field) + 1] = RowBlock.shape(numbersAt, Long.BYTES);
    layout[2 * RowBlock.tagsOf(field) + 1] = RowBlock.shape(tagsAt, 1);
    var bounds = new RowBlock.Bounds(Long.MIN_VALUE, max, 1, 0);
    return new RowBlock(ends, layout, bytes, hasText ? new byte[0] : null, bounds);
  }

  private void start(int rows) {
    count = rows;
    if (rows > places.length) {
      int capacity = Math.min(RowBlock.ROWS_MAX, 2 * rows);
      places = new char[capacity];
      cursors = new int[capacity];
      entries = new long[capacity];
      tags = new long[capacity];
    }
  }

  private RowBlock block(RowTail tail, int rows, int slotCount, int fieldCount) {
    start(rows);
    out.reset();
    char[] ends = sort(tail, slotCount);
    long[] layout = new long[2 * RowBlock.tagsOf(fieldCount)];
    RowBlock.Bounds bounds = writeTimes(tail, ends, layout);
    for (int row = 0; row < rows; row++) {
      entries[places[row]] = tail.order(row);
      cursors[row] = tail.valuesOffset(row);
    }
    pack(entries, RowBlock.ORDERS, 0, layout);
    ByteWriter text = new ByteWriter(0);
    boolean hasText = false;
    for (int field = 0; field < fieldCount; field++) {
      hasText |= readField(tail.values, text);
      pack(tags, RowBlock.tagsOf(field), 0, layout);
      // With a byte for each point, a buffer's size bounds the work of its flush.
      pack(entries, RowBlock.numbersOf(field), 1, layout);
    }
    // Any entry can then be read with one load.
    out.writeLong(0);
    var block = new RowBlock(ends, layout, out.toArray(), hasText ? text.toArray() : null, bounds);
    out = out.array().length > KEPT_BYTES_MAX ? new ByteWriter() : out;
    return block;
  }

  /** Fills in the {@link #places}, and returns where each slot's rows end. */
  private char[] sort(RowTail tail, int slotCount) {
    char[] ends = new char[slotCount];
    for (int row = 0; row < count; row++) {
      ends[tail.slot(row)]++;
    }
    SortedTail.countsToStarts(ends);
    for (int row = 0; row < count; row++) {
      places[row] = ends[tail.slot(row)]++;
    }
    return ends;
  }

  private RowBlock.Bounds writeTimes(RowTail tail, char[] ends, long[] layout) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    long remainders = 0;
    for (int row = 0; row < count; row++) {
      long nanos = tail.nanos(row);
      entries[places[row]] = nanos;
      min = Math.min(min, nanos);
      max = Math.max(max, nanos);
      remainders |= nanos % NANOS_PER_MILLI;
    }
    markUnsorted(ends);
    for (int row = 0; remainders == 0 && row < count; row++) {
      entries[row] /= NANOS_PER_MILLI;
    }
    pack(entries, RowBlock.TIMES, 0, layout);
    return new RowBlock.Bounds(
        min, max, remainders == 0 ? NANOS_PER_MILLI : 1, tail.order(count - 1));
  }

  private void markUnsorted(char[] ends) {
    for (int slot = 0, start = 0; slot < ends.length; slot++) {
      int end = ends[slot];
      boolean ascends = true;
      for (int row = start + 1; row < end; row++) {
        ascends &= entries[row] > entries[row - 1];
      }
      ends[slot] = (char) (ascends ? end : end | RowBlock.UNSORTED);
      start = end;
    }
  }

  /** Reads each row's next value, and says whether any is a string. */
  private boolean readField(byte[] values, ByteWriter text) {
    boolean hasText = false;
    for (int row = 0; row < count; row++) {
      reader.reset(values, cursors[row]);
      int tag = reader.next();
      long number = reader.number();
      if (tag == Values.STRING) {
        hasText = true;
        number = Column.textSpan(text.size(), (int) number);
        text.write(reader.string());
      }
      cursors[row] = reader.position();
      tags[places[row]] = tag;
      entries[places[row]] = number;
    }
    reader.reset(out.array(), 0);
    return hasText;
  }

  private void pack(long[] column, int number, int widthMin, long[] layout) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int row = 0; row < count; row++) {
      least = Math.min(least, column[row]);
      most = Math.max(most, column[row]);
    }
    int bits = Long.SIZE - Long.numberOfLeadingZeros(most - least);
    int width = Math.max(widthMin, Math.ceilDiv(bits, Byte.SIZE));
    int start = out.size();
    layout[2 * number] = least;
    layout[2 * number + 1] = RowBlock.shape(start, width);
    if (width > 0) {
      byte[] bytes = out.reserve(width * count + Long.BYTES);
      for (int row = 0; row < count; row++) {
        Bytes.putLong(bytes, start + row * width, column[row] - least);
      }
      out.setSize(start + width * count);
    }
  }
}
