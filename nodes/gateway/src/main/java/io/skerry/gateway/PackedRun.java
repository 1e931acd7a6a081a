package io.skerry.gateway;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.rows.NumberCache;
import io.skerry.rows.NumberedRows;
import io.skerry.rows.Values;

/**
 * A run of numbered rows, ready to be copied into a part. A row's time is written as a step from
 * the row before it, which for a run's first row is not known until the tick. So that row's time
 * and numbers are left in a <i>head</i> of three words.
 *
 * <p>A shuffled sample is a run by itself, and its head holds its value too, so the loop reads
 * nothing else of it. Any other run has a <i>tail</i>, with the first row's values and the other
 * rows.
 *
 * <p>A <i>loose</i> run has rows that lack a number. It holds only each row's numbers: the first's
 * in the head, and the others' in a tail.
 */
final class PackedRun {
  static final int HEAD_WORDS = 3;

  /** The most values that a head holds. */
  static final int SHORT_BYTES = Values.MAX_NUMBER_BYTES;

  /** Of a run whose texts are all to be spelled out. */
  static final int NO_TAIL = -1;

  private static final long NO_SCHEMA = 0b101L << 61;
  private static final long NO_KEY = 0b110L << 61;
  static final long NO_NUMBERS = NO_SCHEMA | NO_KEY;

  /** Of a loose run, the first row's {@link #numbers}. */
  private static final int NANOS = 0;

  /** From the top: the two numbers, the size of the values in the head, and their first byte. */
  private static final int NUMBERS = 1;

  /** The other bytes of those values, or else where the tail is. */
  private static final int REST = 2;

  private static final int SIZE_SHIFT = Byte.SIZE;
  private static final int NUMBERS_SHIFT = 2 * Byte.SIZE;
  private static final int NUMBER_MASK = (1 << NumberCache.NUMBER_BITS) - 1;

  // In a tail.
  private static final int LAST_NANOS = 0;
  private static final int VALUES_BYTES = 8;
  private static final int TAIL_BYTES = 12;
  private static final int TAIL_HEADER_BYTES = 16;

  private PackedRun() {}

  /**
   * A row's numbers in one word, from their entries. It is negative if either is {@link
   * KeyNumbers#ABSENT}, as it is unless it has the region's present stamp.
   */
  static long numbers(long schema, long key, int stamp) {
    return (NumberCache.stamp(schema) == stamp ? 0 : NO_SCHEMA)
        | (NumberCache.stamp(key) == stamp ? 0 : NO_KEY)
        | (long) NumberCache.number(schema) << NumberCache.NUMBER_BITS
        | NumberCache.number(key);
  }

  static int schema(long numbers) {
    return (numbers & NO_SCHEMA) == NO_SCHEMA
        ? KeyNumbers.ABSENT
        : (int) (numbers >>> NumberCache.NUMBER_BITS) & NUMBER_MASK;
  }

  static int key(long numbers) {
    return (numbers & NO_KEY) == NO_KEY ? KeyNumbers.ABSENT : (int) numbers & NUMBER_MASK;
  }

  /** Makes the head of a run that has no numbers at all. */
  static void putSpelled(long[] heads, int head) {
    putLoose(heads, head, NO_NUMBERS, NO_TAIL);
  }

  /** Makes the head of a loose run, whose tail is at an offset. */
  static void putLoose(long[] heads, int head, long firstNumbers, int tail) {
    heads[head + NANOS] = firstNumbers;
    heads[head + NUMBERS] = -1;
    heads[head + REST] = tail;
  }

  static int tail(long[] heads, int head) {
    return (int) heads[head + REST];
  }

  /** The {@link #numbers} of a loose run's first row. */
  static long firstNumbers(long[] heads, int head) {
    return heads[head + NANOS];
  }

  /** Those of a later row, whose index is from 1. */
  static long laterNumbers(byte[] tails, int tail, int index) {
    return tail == NO_TAIL ? NO_NUMBERS : Bytes.getLong(tails, tail + Long.BYTES * (index - 1));
  }

  static boolean fitsHead(int valuesBytes) {
    return valuesBytes > 0 && valuesBytes <= SHORT_BYTES;
  }

  /** Makes a whole run of one row. Its values must be followed by slack. */
  static void putShort(
      long[] heads, int head, long numbers, long nanos, byte[] values, int offset, int length) {
    heads[head + NANOS] = nanos;
    heads[head + NUMBERS] =
        numbers << NUMBERS_SHIFT | length << SIZE_SHIFT | (values[offset] & 0xFF);
    heads[head + REST] = Bytes.getLong(values, offset + 1);
  }

  /** Makes the head of a run whose tail is at an offset. */
  static void putLong(long[] heads, int head, long numbers, long nanos, int tail) {
    heads[head + NANOS] = nanos;
    heads[head + NUMBERS] = numbers << NUMBERS_SHIFT;
    heads[head + REST] = tail;
  }

  /** Needs no more room than a row's head, and returns where the first row's values go. */
  static int beginTail(byte[] out, int tail, int valuesBytes) {
    Bytes.putInt(out, tail + VALUES_BYTES, valuesBytes);
    return tail + TAIL_HEADER_BYTES;
  }

  /** Has a tail reach to {@code end}, with a last row of this time. */
  static void endTail(byte[] out, int tail, int end, long nanos) {
    Bytes.putLong(out, tail + LAST_NANOS, nanos);
    Bytes.putInt(out, tail + TAIL_BYTES, end - tail - TAIL_HEADER_BYTES);
  }

  /** See {@link NumberedRows#putHead}. */
  static int putRowHead(byte[] out, int at, long numbers, int valuesBytes, long stepNanos) {
    int schema = (int) (numbers >>> NumberCache.NUMBER_BITS);
    return NumberedRows.putHead(
        out, at, schema, (int) numbers & NUMBER_MASK, valuesBytes, stepNanos);
  }

  static void copyHead(long[] heads, int head, long[] target, int at) {
    target[at + NANOS] = heads[head + NANOS];
    target[at + NUMBERS] = heads[head + NUMBERS];
    target[at + REST] = heads[head + REST];
  }

  static boolean isLoose(long[] heads, int head) {
    return heads[head + NUMBERS] < 0;
  }

  static boolean isShort(long[] heads, int head) {
    return (byte) (heads[head + NUMBERS] >>> SIZE_SHIFT) > 0;
  }

  /** Reads the start of a tail. See {@link Prefetcher}. */
  static int touchTail(long[] heads, int head, byte[] tails) {
    int tail = tail(heads, head);
    return tails[tail] + tails[Math.min(tail + 4 * TAIL_HEADER_BYTES, tails.length - 1)];
  }

  /** Writes a short run after a row of the given time, and returns its own. */
  static long copyShort(long[] heads, int head, long lastNanos, ByteWriter out) {
    long nanos = heads[head + NANOS];
    long word = heads[head + NUMBERS];
    int valuesBytes = (int) word >>> SIZE_SHIFT & 0xFF;
    byte[] array = out.reserve(NumberedRows.HEAD_BYTES_MAX + SHORT_BYTES);
    int at = putRowHead(array, out.size(), word >>> NUMBERS_SHIFT, valuesBytes, nanos - lastNanos);
    array[at] = (byte) word;
    Bytes.putLong(array, at + 1, heads[head + REST]);
    out.setSize(at + valuesBytes);
    return nanos;
  }

  /** Writes any other after a row of the given time, and returns the time of its own last row. */
  static long copyLong(long[] heads, int head, byte[] tails, long lastNanos, ByteWriter out) {
    int tail = tail(heads, head);
    int tailBytes = Bytes.getInt(tails, tail + TAIL_BYTES);
    byte[] array = out.reserve(NumberedRows.HEAD_BYTES_MAX + tailBytes + Bytes.SHORT_COPY);
    int at =
        putRowHead(
            array,
            out.size(),
            heads[head + NUMBERS] >>> NUMBERS_SHIFT,
            Bytes.getInt(tails, tail + VALUES_BYTES),
            heads[head + NANOS] - lastNanos);
    out.setSize(Bytes.copyWithSlack(tails, tail + TAIL_HEADER_BYTES, array, at, tailBytes));
    return Bytes.getLong(tails, tail + LAST_NANOS);
  }
}
