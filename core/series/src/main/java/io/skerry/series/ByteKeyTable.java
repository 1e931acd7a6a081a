package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Bytes;
import java.util.Arrays;

/**
 * Numbers distinct byte strings 0, 1, 2 and so on in order of arrival. A look-up allocates nothing,
 * so series can be grouped without decoding their labels.
 */
public final class ByteKeyTable {
  private static final long MIX = 0x9e3779b97f4a7c15L;

  /** A key's hash in the high half and its number plus one in the low half; zero when free. */
  private long[] slots = new long[16];

  /** Key {@code n} is {@code arena[starts[n]..starts[n + 1])}. */
  private int[] starts = new int[16];

  private byte[] arena = new byte[128];
  private int size;

  public int size() {
    return size;
  }

  public long heapBytes() {
    return 8L * slots.length + 4L * starts.length + arena.length;
  }

  /** The most heap that it takes during and after the addition of a key of this length. */
  public long heapBytesToAdd(int length) {
    // Each array doubles, and its old copy lives until the new one is filled.
    return 3L * (starts[size] + length) + 60L * (size + 8);
  }

  /** Forgets every key, and keeps the memory. */
  public void clear() {
    Arrays.fill(slots, 0);
    size = 0;
  }

  /** The array that holds every key, until the next one is added. */
  public byte[] arena() {
    return arena;
  }

  public int start(int number) {
    return starts[number];
  }

  public int end(int number) {
    return starts[number + 1];
  }

  /** A key, read as UTF-8. */
  public String text(int number) {
    return new String(arena, start(number), end(number) - start(number), UTF_8);
  }

  /**
   * The number of {@code bytes[from..to)}. It equals the former {@link #size} if the key is new.
   */
  public int intern(byte[] bytes, int from, int to) {
    int hash = hash(bytes, from, to);
    int index = probe(hash, bytes, from, to);
    if (slots[index] != 0) {
      return (int) slots[index] - 1;
    }
    store(bytes, from, to);
    slots[index] = ((long) hash << 32) | size;
    if (2 * size > slots.length) {
      rehash();
    }
    return size - 1;
  }

  /** The number of {@code bytes[from..to)}, or -1. */
  public int find(byte[] bytes, int from, int to) {
    return (int) slots[probe(hash(bytes, from, to), bytes, from, to)] - 1;
  }

  /** The slot that holds the key, or the free one where it belongs. */
  private int probe(int hash, byte[] bytes, int from, int to) {
    int mask = slots.length - 1;
    int index = hash & mask;
    for (long slot = slots[index]; slot != 0; slot = slots[index]) {
      int number = (int) slot - 1;
      if ((int) (slot >>> 32) == hash
          && Arrays.equals(arena, start(number), end(number), bytes, from, to)) {
        break;
      }
      index = (index + 1) & mask;
    }
    return index;
  }

  private void store(byte[] bytes, int from, int to) {
    int end = starts[size] + to - from;
    if (end > arena.length) {
      arena = Arrays.copyOf(arena, Math.max(end, 2 * arena.length));
    }
    if (size + 2 > starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    System.arraycopy(bytes, from, arena, starts[size], to - from);
    starts[++size] = end;
  }

  private void rehash() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (long slot : old) {
      if (slot != 0) {
        int index = (int) (slot >>> 32) & mask;
        while (slots[index] != 0) {
          index = (index + 1) & mask;
        }
        slots[index] = slot;
      }
    }
  }

  /** The hash that the table uses. */
  public static int hash(byte[] bytes, int from, int to) {
    long hash = (long) to - from;
    int position = from;
    for (; position + Long.BYTES <= to; position += Long.BYTES) {
      hash = mix(hash ^ Bytes.getLong(bytes, position));
    }
    long tail = 0;
    for (; position < to; position++) {
      tail = (tail << 8) | (bytes[position] & 0xff);
    }
    return (int) mix(mix(hash ^ tail));
  }

  private static long mix(long value) {
    long product = value * MIX;
    return product ^ (product >>> 32);
  }
}
