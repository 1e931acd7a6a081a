package io.skerry.lsm.buffer;

import io.skerry.base.Invariant;
import io.skerry.rows.Values;
import java.util.Arrays;

/**
 * The rows of some streams that have one schema. New rows go to the end of its {@link RowTail},
 * which costs no look at the stream's earlier ones. Once the streams have several each, they are
 * sorted and packed into a {@link RowBlock}.
 *
 * <p>A schema with many streams has many groups. So a block has rows for most of its slots, takes
 * well under a millisecond to make, and a read of a few streams passes over few rows of others.
 */
final class StreamGroup {
  static final int SLOTS_MAX = 1 << RowTail.SLOT_BITS;

  /** More make blocks quicker to read, and tails slower. */
  private static final int ROWS_PER_STREAM = 8;

  /** A group's streams have about this many fields together, so that its rows fit in a tail. */
  private static final int FIELDS_MAX = 5120;

  private static final int SLOTS_MIN = 16;
  private static final int ROWS_MIN = 256;
  private static final int VALUE_BYTES_MIN = 16 << 10;
  private static final int VALUE_BYTES_MAX = 256 << 10;

  /** A tail may have this fraction of the blocks' rows, so that busy streams have few blocks. */
  private static final int SEALED_DIVISOR = 16;

  private static final int OBJECT_BYTES = 80;
  private static final RowBlock[] NO_BLOCKS = {};

  final int fieldCount;
  private final int number;

  /** By slot. They have all that {@link #slotCount} has counted. */
  private volatile int[] keys = {};

  private volatile int[] streams = {};
  private volatile int slotCount;
  private volatile RowTail tail = new RowTail(NO_BLOCKS, 1, 0);
  private long blockBytes;
  private int sealedRows;

  StreamGroup(int number, int fieldCount) {
    this.number = number;
    this.fieldCount = fieldCount;
  }

  /** For a reader on any thread. It takes the lock at most once for each tail. */
  RowTail shareTail() {
    RowTail current = tail;
    if (current.shared) {
      return current;
    }
    synchronized (this) {
      current = tail;
      current.shared = true;
      return current;
    }
  }

  /** For any thread: no row of a tail that it has got before has a later slot. */
  int slotCount() {
    return slotCount;
  }

  /** The slots of the streams before this one. For any thread. */
  int slotsBefore(int stream) {
    int count = slotCount;
    int[] known = streams;
    while (count > 0 && known[count - 1] >= stream) {
      count--;
    }
    return count;
  }

  int[] keys() {
    return keys;
  }

  int[] streams() {
    return streams;
  }

  /** For the writer, like all that follow. */
  RowTail tail() {
    return tail;
  }

  boolean isFull() {
    return slotCount >= Math.clamp(FIELDS_MAX / Math.max(1, fieldCount), SLOTS_MIN, SLOTS_MAX);
  }

  /** Returns the slot. */
  int addStream(int key, int stream) {
    int slot = slotCount;
    int[] keysSoFar = keys;
    int[] streamsSoFar = streams;
    if (slot == keysSoFar.length) {
      keysSoFar = Arrays.copyOf(keysSoFar, Math.min(SLOTS_MAX, slot + 1 + slot / 2));
      streamsSoFar = Arrays.copyOf(streamsSoFar, keysSoFar.length);
      keys = keysSoFar;
      streams = streamsSoFar;
    }
    keysSoFar[slot] = key;
    streamsSoFar[slot] = stream;
    slotCount = slot + 1;
    return slot;
  }

  long heapBytes() {
    return OBJECT_BYTES + 2L * Integer.BYTES * keys.length + tail.heapBytes() + blockBytes;
  }

  /** Gives it a tail with room for a row whose values are so long. */
  void makeRoom(int length) {
    RowTail full = tail;
    int rows = full.count();
    int bytes = full.valueBytes() + length;
    int rowsWanted = rowsWanted();
    int bytesMax = bytesMax();
    if (rows > 0 && (rows >= rowsWanted - rowsWanted / 4 || bytes > bytesMax / 4 * 3)) {
      seal(full, length);
    } else {
      int rowsNext = Math.min(rowsWanted, rows + 1 + rows / 2);
      int bytesNext = Math.max(bytes, Math.min(bytesMax, bytes + full.valueBytes() / 2));
      grow(rows < full.rowCapacity() ? 0 : rowsNext, bytes <= full.byteCapacity() ? 0 : bytesNext);
    }
  }

  private synchronized void grow(int rows, int bytes) {
    tail = tail.grownTo(rows, bytes);
  }

  /** Groups differ, so that those which fill in step are not all sealed in one load. */
  private int rowsWanted() {
    int rows =
        Math.clamp(
            Math.max(ROWS_PER_STREAM * slotCount, sealedRows / SEALED_DIVISOR),
            ROWS_MIN,
            RowBlock.ROWS_MAX);
    return rows - rows / 128 * (number * 13 % 32);
  }

  /** Room for the wanted rows if they are numbers. Text gains nothing by waiting for more. */
  private int bytesMax() {
    long ofNumbers = 2L * Values.MAX_NUMBER_BYTES * fieldCount * rowsWanted();
    return Math.clamp(
        Math.max(ofNumbers, blockBytes / SEALED_DIVISOR), VALUE_BYTES_MIN, VALUE_BYTES_MAX);
  }

  /** The next tail is sized for rows like those of the last. */
  private void seal(RowTail full, int length) {
    Invariant.check(full.count() <= RowBlock.ROWS_MAX, "a tail's rows fit in a block");
    RowBlock block = BlockWriter.write(full, full.count(), slotCount, fieldCount);
    RowBlock[] blocks = Arrays.copyOf(full.blocks, full.blocks.length + 1);
    blocks[full.blocks.length] = block;
    blockBytes += block.heapBytes();
    sealedRows += full.count();
    long bytesEach = Math.ceilDiv(Math.max(1L, full.valueBytes()), full.count());
    int rows = Math.clamp(bytesMax() / bytesEach, 1, rowsWanted());
    int bytes = (int) Math.max(length, rows * bytesEach);
    boolean fits = full.rowCapacity() >= rows - rows / 4 && full.byteCapacity() <= 2 * bytes;
    if (!fits || !tryReuse(full, blocks)) {
      tail = new RowTail(blocks, rows, bytes);
    }
  }

  private synchronized boolean tryReuse(RowTail full, RowBlock[] blocks) {
    if (full.shared) {
      return false;
    }
    tail = full.reused(blocks);
    return true;
  }
}
