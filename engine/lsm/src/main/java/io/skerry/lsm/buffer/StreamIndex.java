package io.skerry.lsm.buffer;

import io.skerry.base.Invariant;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Finds or makes the {@link Streams stream} of a key and a schema, for the one writer. A key's
 * first stream is found by the key's number in the table, so a row of line protocol needs no hash.
 * Further streams, as remote write has for each field, are filed under key and schema.
 */
final class StreamIndex {
  static final int NONE = -1;

  /** Ends a key's list of streams, which starts with its first and so never leads to stream 0. */
  static final int NO_NEXT = 0;

  private static final int STREAM_MASK = (1 << 23) - 1;
  private static final int STREAM_BITS = Integer.bitCount(STREAM_MASK);

  /** By key: the low bits of its first stream's schema above that stream plus one, or zero. */
  private int[] firstOfKey = {};

  private int[] nextOfStream = {};

  /** Open addressing: the low bits of a hash above the stream plus one, or zero when free. */
  private int[] slots = new int[4];

  private int[] records = {};
  private int streamCount;
  private int keyCount;
  private int keyLimit;

  /** The stream in an element of {@link #firstOfKey}, or {@link #NONE}. */
  static int streamIn(int slot) {
    return (slot & STREAM_MASK) - 1;
  }

  int[] records() {
    return records;
  }

  int streamCount() {
    return streamCount;
  }

  int keyCount() {
    return keyCount;
  }

  /** Above the number of every key that has a stream. */
  int keyLimit() {
    return keyLimit;
  }

  int[] firstOfKey() {
    return firstOfKey;
  }

  /** Empty, or too short, as long as no stream beyond its end has a next one. */
  int[] nextOfStream() {
    return nextOfStream;
  }

  long heapBytes() {
    return (long) Integer.BYTES
        * (firstOfKey.length + nextOfStream.length + slots.length + records.length);
  }

  /** Brings into the cache what {@link #guess} reads. The caller must keep the result. */
  int touch(int key, int schema) {
    return (key < keyLimit ? firstOfKey[key] : 0) + slots[home(hash(key, schema))];
  }

  /** Nearly always the stream, or {@link #NONE} for a new one. It reads no record. */
  int guess(int key, int schema) {
    int first = key < keyLimit ? firstOfKey[key] : 0;
    if (first == 0 || hasBitsOf(first, schema)) {
      return streamIn(first);
    }
    int hash = hash(key, schema);
    return streamIn(slots[probe(hash, home(hash))]);
  }

  /** The stream, or {@link #NONE} if it is yet to be made. */
  int find(int key, int schema, int guess) {
    if (guess != NONE && Streams.isOf(records, guess, key, schema)) {
      return guess;
    }
    int first = key < keyLimit ? streamIn(firstOfKey[key]) : NONE;
    if (first == NONE
        || (hasBitsOf(firstOfKey[key], schema) && Streams.isOf(records, first, key, schema))) {
      return first;
    }
    int hash = hash(key, schema);
    for (int at = probe(hash, home(hash)); slots[at] != 0; at = probe(hash, next(at))) {
      if (Streams.isOf(records, streamIn(slots[at]), key, schema)) {
        return streamIn(slots[at]);
      }
    }
    return NONE;
  }

  /** Makes a stream that {@link #find} has not found. */
  int make(int key, int schema) {
    int first = key < keyLimit ? streamIn(firstOfKey[key]) : NONE;
    if (first == NONE) {
      return addFirst(key, schema);
    }
    int stream = add(key, schema);
    file(stream, hash(key, schema));
    link(first, stream);
    if (3L * (streamCount - keyCount) > 2L * slots.length) {
      growSlots();
    }
    return stream;
  }

  private int addFirst(int key, int schema) {
    if (key >= firstOfKey.length) {
      firstOfKey = Arrays.copyOf(firstOfKey, grown(key));
    }
    int stream = add(key, schema);
    firstOfKey[key] = slotOf(stream, schema);
    keyCount++;
    keyLimit = Math.max(keyLimit, key + 1);
    return stream;
  }

  private void link(int first, int stream) {
    if (stream >= nextOfStream.length) {
      nextOfStream = Arrays.copyOf(nextOfStream, records.length / Streams.STRIDE);
    }
    nextOfStream[stream] = nextOfStream[first];
    // A reader that meets the new stream must find the rest of the list behind it.
    VarHandle.releaseFence();
    nextOfStream[first] = stream;
  }

  private int add(int key, int schema) {
    Invariant.check(streamCount < STREAM_MASK, "a full write buffer takes no more series");
    int stream = streamCount++;
    if (stream * Streams.STRIDE == records.length) {
      records = Arrays.copyOf(records, Streams.STRIDE * grown(stream));
    }
    Streams.initialize(records, stream, key, schema);
    return stream;
  }

  /**
   * The capacity for a full array. Room that an index leaves unused is taken from rows, and a
   * buffer with few rows for each key makes files that are mostly keys. So arrays grow slowly.
   */
  static int grown(int count) {
    return count + 2 + count / 4;
  }

  private void growSlots() {
    slots = new int[2 * slots.length];
    for (int stream = 0; stream < streamCount; stream++) {
      int key = Streams.key(records, stream);
      if (streamIn(firstOfKey[key]) != stream) {
        file(stream, hash(key, Streams.schema(records, stream)));
      }
    }
  }

  private void file(int stream, int hash) {
    int at = home(hash);
    while (slots[at] != 0) {
      at = next(at);
    }
    slots[at] = slotOf(stream, hash);
  }

  /** The first slot from {@code start} on that is free or has the bits of this hash. */
  private int probe(int hash, int start) {
    int at = start;
    while (slots[at] != 0 && !hasBitsOf(slots[at], hash)) {
      at = next(at);
    }
    return at;
  }

  private static int hash(int key, int schema) {
    return (int) ((key * 0x9E37_79B9_7F4A_7C15L + schema * 0xC2B2_AE3D_27D4_EB4FL) >>> 32);
  }

  private int home(int hash) {
    return hash >>> Integer.numberOfLeadingZeros(slots.length - 1);
  }

  private int next(int at) {
    return (at + 1) & (slots.length - 1);
  }

  private static int slotOf(int stream, int bits) {
    return bits << STREAM_BITS | (stream + 1);
  }

  private static boolean hasBitsOf(int slot, int bits) {
    return (slot & ~STREAM_MASK) == bits << STREAM_BITS;
  }
}
