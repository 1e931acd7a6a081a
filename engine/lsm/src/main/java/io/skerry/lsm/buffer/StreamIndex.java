package io.skerry.lsm.buffer;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.Partitioner;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Finds or makes the {@link Streams stream} of a key and a schema, for the one writer. A key's
 * first stream stands for the key, and is filed under the key's hash. So a row of line protocol
 * takes one look-up. Further streams, as remote write has for each field, are filed under key and
 * schema, and share the first one's bytes.
 */
final class StreamIndex {
  /** Ends a key's list of streams, which starts with its first and so never leads to stream 0. */
  static final int NO_NEXT = 0;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int DOUBLING_BYTES_MAX = 512 << 10;
  private static final int STREAM_MASK = RowLog.STREAMS_MAX;

  private final IntList firstStreamOfKey = new IntList();
  private final IntList nextStreamOfKey = new IntList();

  /** Open addressing: the top bits of a hash above the stream plus one, or zero when free. */
  private int[] slots = new int[8];

  private long[] records = new long[2 * Streams.STRIDE];
  private int streamCount;
  private byte[] keyBytes = new byte[CACHE_LINE_BYTES];
  private int keyBytesUsed;

  long[] records() {
    return records;
  }

  int streamCount() {
    return streamCount;
  }

  /** The keys, end to end in order of arrival. */
  byte[] keyBytes() {
    return keyBytes;
  }

  IntList firstStreamOfKey() {
    return firstStreamOfKey;
  }

  int[] nextStreamOfKey() {
    return nextStreamOfKey.array();
  }

  long heapBytes() {
    return keyBytes.length
        + firstStreamOfKey.heapBytes()
        + nextStreamOfKey.heapBytes()
        + (long) Integer.BYTES * slots.length
        + (long) Long.BYTES * records.length;
  }

  /**
   * The low half of the hash: the high bits chose the region, so they are alike for all its keys.
   */
  static int hash(Slice key) {
    return (int) Partitioner.hash(key.array(), key.offset(), key.length());
  }

  /** The first stream of a key. If the key is new, it is made with this schema. */
  int firstStream(Slice key, int keyHash, int schema) {
    int index = probe(keyHash, keyHash);
    for (; slots[index] != 0; index = probe(keyHash, index + 1)) {
      int stream = streamAt(index);
      int start = Streams.keyStart(records, stream);
      int end = start + Streams.keyLength(records, stream);
      if (Streams.hash(records, stream) == keyHash
          && Arrays.equals(keyBytes, start, end, key.array(), key.offset(), key.end())) {
        return stream;
      }
    }
    firstStreamOfKey.add(streamCount);
    nextStreamOfKey.add(NO_NEXT);
    int keyStart = keyBytesUsed;
    keyBytesUsed += key.length();
    if (keyBytesUsed > keyBytes.length) {
      keyBytes = Arrays.copyOf(keyBytes, grown(keyBytesUsed, 1));
    }
    System.arraycopy(key.array(), key.offset(), keyBytes, keyStart, key.length());
    return add(index, keyStart, key.length(), schema, keyHash);
  }

  /** The stream with a schema, of the key whose first stream is given. It reads no key's bytes. */
  int stream(int first, int schema) {
    if (Streams.schema(records, first) == schema) {
      return first;
    }
    int hash = furtherHash(Streams.hash(records, first), schema);
    int index = probe(hash, hash);
    for (; slots[index] != 0; index = probe(hash, index + 1)) {
      int stream = streamAt(index);
      // The length tells the empty key from the one that starts where it does.
      if (Streams.schema(records, stream) == schema
          && Streams.keyStart(records, stream) == Streams.keyStart(records, first)
          && Streams.keyLength(records, stream) == Streams.keyLength(records, first)) {
        return stream;
      }
    }
    return addFurther(index, first, schema, hash);
  }

  /**
   * Brings into the cache what {@link #firstStream} reads first. The caller must keep the result.
   */
  int touchKey(int keyHash) {
    return slots[keyHash & (slots.length - 1)];
  }

  /** The same for {@link #stream}. */
  int touchFurther(int first, int schema) {
    return touchKey(furtherHash(Streams.hash(records, first), schema)) + nextStreamOfKey.get(first);
  }

  private int addFurther(int slot, int first, int schema, int hash) {
    nextStreamOfKey.add(nextStreamOfKey.get(first));
    // A reader that meets the new stream must find the rest of the list behind it.
    VarHandle.releaseFence();
    nextStreamOfKey.set(first, streamCount);
    return add(
        slot, Streams.keyStart(records, first), Streams.keyLength(records, first), schema, hash);
  }

  /** The factor is odd, so each schema's differs from every other's and from the key's own. */
  private static int furtherHash(int keyHash, int schema) {
    return keyHash + (schema + 1) * 0x9e3779b1;
  }

  private int add(int slot, int keyStart, int keyLength, int schema, int hash) {
    Invariant.check(streamCount < STREAM_MASK, "a full write buffer takes no more series");
    int stream = streamCount++;
    if (stream * Streams.STRIDE == records.length) {
      records = Arrays.copyOf(records, Streams.STRIDE * grown(stream, Streams.STRIDE * Long.BYTES));
    }
    Streams.initialize(records, stream, keyStart, keyLength, schema, hash);
    slots[slot] = slotOf(stream, hash);
    if (2 * streamCount > slots.length) {
      growSlots();
    }
    return stream;
  }

  /**
   * The capacity for a full array. Room that an index leaves unused is taken from rows, and a
   * buffer with few rows for each key makes files that are mostly keys. So large arrays grow
   * slowly.
   */
  private static int grown(int count, int bytesEach) {
    return count + Math.clamp(DOUBLING_BYTES_MAX / bytesEach, count / 4, count);
  }

  private void growSlots() {
    slots = new int[2 * slots.length];
    int mask = slots.length - 1;
    for (int stream = 0; stream < streamCount; stream++) {
      int hash = Streams.hash(records, stream);
      int index = hash & mask;
      while (slots[index] != 0) {
        index = (index + 1) & mask;
      }
      slots[index] = slotOf(stream, hash);
    }
  }

  /** The first slot from {@code start} on that is free or has the top bits of this hash. */
  private int probe(int hash, int start) {
    int mask = slots.length - 1;
    int index = start & mask;
    while (slots[index] != 0 && ((slots[index] ^ hash) & ~STREAM_MASK) != 0) {
      index = (index + 1) & mask;
    }
    return index;
  }

  private static int slotOf(int stream, int hash) {
    return (hash & ~STREAM_MASK) | (stream + 1);
  }

  private int streamAt(int index) {
    return (slots[index] & STREAM_MASK) - 1;
  }
}
