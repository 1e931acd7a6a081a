package io.skerry.lsm.buffer;

import io.skerry.base.bytes.Bytes;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.RecentFloats;
import io.skerry.rows.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows in columns: their times, their orders, and each field's tags and numbers as a {@link Column}
 * has them. A column keeps each entry as its distance from the least, in the fewest whole bytes
 * that all fit in, so any one is read with one load. Overwritten rows stay. Immutable.
 *
 * <p>A few wide values among narrow ones are <em>patches</em>, each a tag and a number, which lie
 * before their column. Its lowest distances name them, from the nearest on.
 */
final class RowBlock implements SortedRows {
  static final int ROWS_MAX = 1 << 14;

  /** Marks the end of a slot whose times do not ascend. */
  static final int UNSORTED = 1 << 15;

  static final int TIMES = 0;
  static final int ORDERS = 1;

  static final int PATCH_BYTES = 1 + Long.BYTES;

  /** A column's shape is its offset, above its count of patches, above its width. */
  private static final int WIDTH_BITS = 4;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int OBJECT_BYTES = 144;

  /** What a block knows of all its rows. Each time is a multiple of {@code unitNanos}. */
  record Bounds(long minNanos, long maxNanos, long unitNanos, int lastOrder) {}

  private final char[] ends;

  /** For each column, its least entry and its shape. */
  private final long[] layout;

  private final byte[] bytes;

  /** That of its strings, or null if it has none. */
  private final byte @Nullable [] text;

  private final long minNanos;
  private final long maxNanos;
  private final long unitNanos;
  private final int lastOrder;

  RowBlock(char[] ends, long[] layout, byte[] bytes, byte @Nullable [] text, Bounds bounds) {
    this.ends = ends;
    this.layout = layout;
    this.bytes = bytes;
    this.text = text;
    minNanos = bounds.minNanos;
    maxNanos = bounds.maxNanos;
    unitNanos = bounds.unitNanos;
    lastOrder = bounds.lastOrder;
  }

  static long shape(int offset, int patches, int width) {
    return (long) offset << Integer.SIZE | patches << WIDTH_BITS | width;
  }

  static int tagsOf(int field) {
    return 2 + 2 * field;
  }

  static int numbersOf(int field) {
    return 3 + 2 * field;
  }

  long heapBytes() {
    return OBJECT_BYTES
        + (long) Character.BYTES * ends.length
        + (long) Long.BYTES * layout.length
        + bytes.length
        + (text == null ? 0 : text.length);
  }

  /** Whether it may have a row of a snapshot in an inclusive range. */
  boolean overlaps(long fromNanos, long toNanos, int snapshotOrder) {
    return maxNanos >= fromNanos
        && minNanos <= toNanos
        && (lastOrder <= snapshotOrder || layout[2 * ORDERS] <= snapshotOrder);
  }

  boolean hasText() {
    return text != null;
  }

  @Override
  public int start(int slot) {
    return slot == 0 || slot >= ends.length ? 0 : ends[slot - 1] & ~UNSORTED;
  }

  @Override
  public int end(int slot, int snapshotOrder) {
    int end = slot >= ends.length ? 0 : ends[slot] & ~UNSORTED;
    return lastOrder <= snapshotOrder ? end : endBefore(start(slot), end, snapshotOrder);
  }

  private int endBefore(int start, int last, int snapshotOrder) {
    int end = last;
    while (end > start && order(end - 1) > snapshotOrder) {
      end--;
    }
    return end;
  }

  @Override
  public boolean ascends(int slot) {
    return slot >= ends.length || ends[slot] < UNSORTED;
  }

  @Override
  public long maxNanos() {
    return maxNanos;
  }

  @Override
  public long nanos(int row) {
    return unitNanos * entry(TIMES, row);
  }

  @Override
  public int order(int row) {
    return (int) entry(ORDERS, row);
  }

  /** A string's number is its span in the block's text. */
  @Override
  public void readValue(int row, int field, Column into, int index) {
    int tag = (int) entry(tagsOf(field), row);
    long number = entry(numbersOf(field), row);
    if (tag == Values.STRING && text != null) {
      into.setText(index, text, Column.textOffset(number), Column.textLength(number));
    } else {
      into.tags()[index] = (byte) tag;
      into.numbers()[index] = number;
      patch(field, into, index, index + 1);
    }
  }

  /** Puts the patches in the places of the entries that name them. */
  void patch(int field, Column column, int from, int to) {
    long shape = layout[2 * numbersOf(field) + 1];
    int patches = patchesOf(shape);
    for (int index = from; patches > 0 && index < to; index++) {
      long distance = column.numbers()[index] - layout[2 * numbersOf(field)];
      if (distance < patches) {
        int at = patchAt(shape, distance);
        column.tags()[index] = bytes[at];
        column.numbers()[index] = Bytes.getLong(bytes, at + 1);
      }
    }
  }

  /** Reads the times of some rows to a place in an array. */
  void readTimes(int from, int to, long[] into, int first) {
    unpack(TIMES, from, to, unitNanos, into, first);
  }

  /** The same for their values. */
  void readValues(int from, int to, int field, Column into, int first) {
    if (text != null) {
      for (int row = from; row < to; row++) {
        readValue(row, field, into, first + row - from);
      }
      return;
    }
    unpack(numbersOf(field), from, to, 1, into.numbers(), first);
    byte[] tags = into.tags();
    long shape = layout[2 * tagsOf(field) + 1];
    if (widthOf(shape) == 0) {
      Arrays.fill(tags, first, first + to - from, (byte) layout[2 * tagsOf(field)]);
    } else {
      System.arraycopy(bytes, offsetOf(shape) + from, tags, first, to - from);
    }
    patch(field, into, first, first + to - from);
  }

  /** Appends those of some rows that lie in an inclusive range. It must have no text. */
  void appendWithin(int from, int to, int field, long fromNanos, long toNanos, Column into) {
    int first = into.extend(to - from);
    int index = first;
    long[] times = into.times();
    long[] numbers = into.numbers();
    byte[] tags = into.tags();
    long leastTime = layout[2 * TIMES];
    long timeShape = layout[2 * TIMES + 1];
    long leastTag = layout[2 * tagsOf(field)];
    long tagShape = layout[2 * tagsOf(field) + 1];
    long leastNumber = layout[2 * numbersOf(field)];
    long numberShape = layout[2 * numbersOf(field) + 1];
    for (int row = from; row < to; row++) {
      long nanos = unitNanos * (leastTime + distance(timeShape, row));
      if (nanos >= fromNanos && nanos <= toNanos) {
        times[index] = nanos;
        tags[index] = (byte) (leastTag + distance(tagShape, row));
        numbers[index++] = leastNumber + distance(numberShape, row);
      }
    }
    into.truncate(index);
    patch(field, into, first, index);
  }

  /** Adds the needed points of a slot's rows in a snapshot, up to a time. */
  void readBack(int slot, int snapshotOrder, int field, long toNanos, RecentFloats into) {
    int start = start(slot);
    int end = end(slot, snapshotOrder);
    if (start == end) {
      return;
    }
    boolean ascends = ascends(slot);
    int cell = into.makeRoom(end - start);
    long[] times = into.nanos();
    double[] values = into.values();
    long fromNanos = into.fromNanos();
    long enoughNanos = Math.max(fromNanos, into.instantNanos());
    byte[] all = bytes;
    long unit = unitNanos;
    long leastTime = layout[2 * TIMES];
    long timeShape = layout[2 * TIMES + 1];
    int timesAt = offsetOf(timeShape);
    int timeWidth = widthOf(timeShape);
    long timeMask = mask(timeWidth);
    int onlyTag = (int) layout[2 * tagsOf(field)];
    long tagShape = layout[2 * tagsOf(field) + 1];
    int tagsAt = widthOf(tagShape) == 0 ? -1 : offsetOf(tagShape);
    long leastNumber = layout[2 * numbersOf(field)];
    long numberShape = layout[2 * numbersOf(field) + 1];
    int numbersAt = offsetOf(numberShape);
    int numberWidth = widthOf(numberShape);
    long numberMask = mask(numberWidth);
    int patches = patchesOf(numberShape);
    for (int row = end - 1; row >= start; row--) {
      long nanos = unit * (leastTime + (Bytes.getLong(all, timesAt + row * timeWidth) & timeMask));
      if (nanos >= fromNanos && nanos <= toNanos) {
        long distance = Bytes.getLong(all, numbersAt + row * numberWidth) & numberMask;
        times[--cell] = nanos;
        values[cell] =
            patches > 0 && distance < patches
                ? floatOfPatch(patchAt(numberShape, distance))
                : Column.floatOf(tagsAt < 0 ? onlyTag : all[tagsAt + row], leastNumber + distance);
      }
      if (ascends && nanos <= enoughNanos && nanos <= toNanos) {
        break;
      }
    }
    into.take(cell, ascends);
  }

  private double floatOfPatch(int at) {
    return Column.floatOf(bytes[at], Bytes.getLong(bytes, at + 1));
  }

  private static int patchAt(long shape, long distance) {
    return offsetOf(shape) - PATCH_BYTES * ((int) distance + 1);
  }

  /** Brings a row's time and first value into the cache. The caller must keep the result. */
  int touch(int row) {
    return layout.length <= 2 * tagsOf(0)
        ? 0
        : byteOf(TIMES, row) + byteOf(tagsOf(0), row) + byteOf(numbersOf(0), row);
  }

  /** The same for all rows' times and values of a field. */
  int touchAll(int field) {
    int rows = ends.length == 0 ? 0 : ends[ends.length - 1] & ~UNSORTED;
    return touchColumn(TIMES, rows)
        + touchColumn(tagsOf(field), rows)
        + touchColumn(numbersOf(field), rows);
  }

  private int touchColumn(int column, int rows) {
    long shape = layout[2 * column + 1];
    int end = offsetOf(shape) + rows * widthOf(shape);
    int sum = 0;
    for (int at = offsetOf(shape); at < end; at += CACHE_LINE_BYTES) {
      sum += bytes[at];
    }
    return sum;
  }

  private int byteOf(int column, int row) {
    long shape = layout[2 * column + 1];
    return bytes[offsetOf(shape) + row * widthOf(shape)];
  }

  private long entry(int column, int row) {
    return layout[2 * column] + distance(layout[2 * column + 1], row);
  }

  private long distance(long shape, int row) {
    int width = widthOf(shape);
    return Bytes.getLong(bytes, offsetOf(shape) + row * width) & mask(width);
  }

  private void unpack(int column, int from, int to, long factor, long[] into, int first) {
    long least = layout[2 * column];
    long shape = layout[2 * column + 1];
    int width = widthOf(shape);
    long mask = mask(width);
    int at = offsetOf(shape) + from * width;
    for (int index = first; index < first + to - from; index++, at += width) {
      into[index] = factor * (least + (Bytes.getLong(bytes, at) & mask));
    }
  }

  private static int offsetOf(long shape) {
    return (int) (shape >>> Integer.SIZE);
  }

  private static int patchesOf(long shape) {
    return (int) shape >>> WIDTH_BITS;
  }

  private static int widthOf(long shape) {
    return (int) shape & ((1 << WIDTH_BITS) - 1);
  }

  /** In two shifts, since one of 64 bits is none. */
  private static long mask(int width) {
    return ~(-1L << (4 * width) << (4 * width));
  }
}
