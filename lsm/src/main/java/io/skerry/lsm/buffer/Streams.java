package io.skerry.lsm.buffer;

import io.skerry.rows.Rows;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * The layout of stream records in a {@code long[]}. A <em>stream</em> is the rows with one key and
 * one schema. All that appending a row needs sits in its 32 bytes. Its <em>tail</em> is one word:
 * the newest chunk, the bytes used in that chunk, and the key's length.
 *
 * <p>Readers see records while the writer changes them. A tail only moves on and the latest time
 * only rises, so a value newer than a reader's snapshot does no harm.
 */
final class Streams {
  static final int STRIDE = 4;

  private static final VarHandle SHARED = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int KEY_AND_SCHEMA = 0;
  private static final int TAIL = 1;
  private static final int MAX_NANOS = 2;
  private static final int HASH_AND_CAPACITY = 3;
  private static final int USED_SHIFT = Integer.bitCount(Rows.MAX_KEY_BYTES);
  private static final int CHUNK_SHIFT = USED_SHIFT + RowChunks.OFFSET_BITS;

  private Streams() {}

  static void initialize(
      long[] records, int stream, int keyStart, int keyLength, int schema, int hash) {
    int at = stream * STRIDE;
    records[at + KEY_AND_SCHEMA] = (long) keyStart << Integer.SIZE | schema;
    records[at + TAIL] = (long) RowChunks.NO_CHUNK << CHUNK_SHIFT | keyLength;
    records[at + MAX_NANOS] = Long.MIN_VALUE;
    records[at + HASH_AND_CAPACITY] = (long) hash << Integer.SIZE;
  }

  /** Publishes a row that is already in its chunk. */
  static void publishRow(long[] records, int stream, int chunk, int used, long nanos) {
    int at = stream * STRIDE;
    SHARED.setOpaque(records, at + MAX_NANOS, Math.max(nanos, records[at + MAX_NANOS]));
    long tail =
        (long) chunk << CHUNK_SHIFT | (long) used << USED_SHIFT | keyLength(records, stream);
    SHARED.setRelease(records, at + TAIL, tail);
  }

  static int keyStart(long[] records, int stream) {
    return (int) (records[stream * STRIDE + KEY_AND_SCHEMA] >>> Integer.SIZE);
  }

  static int keyLength(long[] records, int stream) {
    return (int) records[stream * STRIDE + TAIL] & Rows.MAX_KEY_BYTES;
  }

  static int schema(long[] records, int stream) {
    return (int) records[stream * STRIDE + KEY_AND_SCHEMA];
  }

  static long tail(long[] records, int stream) {
    return (long) SHARED.getAcquire(records, stream * STRIDE + TAIL);
  }

  static int chunk(long tail) {
    return (int) (tail >>> CHUNK_SHIFT);
  }

  static int used(long tail) {
    return RowChunks.offset((int) (tail >>> USED_SHIFT));
  }

  static long maxNanos(long[] records, int stream) {
    return (long) SHARED.getOpaque(records, stream * STRIDE + MAX_NANOS);
  }

  static int hash(long[] records, int stream) {
    return (int) (records[stream * STRIDE + HASH_AND_CAPACITY] >>> Integer.SIZE);
  }

  /** The size of the newest chunk, or zero. */
  static int capacity(long[] records, int stream) {
    return (int) records[stream * STRIDE + HASH_AND_CAPACITY];
  }

  static void setCapacity(long[] records, int stream, int capacity) {
    records[stream * STRIDE + HASH_AND_CAPACITY] =
        (long) hash(records, stream) << Integer.SIZE | capacity;
  }
}
