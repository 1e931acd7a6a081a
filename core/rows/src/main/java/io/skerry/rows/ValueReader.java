package io.skerry.rows;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;

/** A reusable cursor over a row's {@link Values}. The schema says how many there are. */
public final class ValueReader {
  /** A value's length by its head, or zero for a string. */
  private static final byte[] LENGTHS = new byte[256];

  static {
    for (int head = 0; head < LENGTHS.length; head++) {
      int tag = head >>> 3;
      int length = Values.headAndPayloadBytes((byte) head) + (tag > Values.STRING ? Long.BYTES : 0);
      LENGTHS[head] = (byte) (tag == Values.STRING ? 0 : length);
    }
  }

  private byte[] array = Slice.EMPTY.array();
  private int position;
  private int tag;
  private long number;

  public void reset(byte[] source, int valuesOffset) {
    array = source;
    position = valuesOffset;
  }

  /**
   * Reads a value and returns its tag: a decimal's scale, {@link Values#INTEGER} (for wide ones
   * too), {@link Values#UNSIGNED}, {@link Values#DOUBLE} or {@link Values#STRING}.
   */
  public int next() {
    long word = Values.wordAt(array, position);
    int payloadBytes = (int) word & 7;
    long payload = (word >>> 8) & ((1L << (payloadBytes << 3)) - 1);
    tag = ((int) word & 0xFF) >>> 3;
    position += 1 + payloadBytes;
    if (tag <= Values.INTEGER) {
      number = Bytes.unzigzag(payload);
    } else if (tag == Values.STRING) {
      number = payload;
      position += (int) payload;
    } else {
      number = Bytes.getLong(array, position);
      position += Long.BYTES;
      tag = tag == Values.WIDE_INTEGER ? Values.INTEGER : tag;
    }
    return tag;
  }

  /** The same for one field of the row whose values start at an offset. */
  public int read(byte[] source, int valuesOffset, int field) {
    int at = valuesOffset;
    array = source;
    for (int skipped = 0; skipped < field; skipped++) {
      int length = LENGTHS[source[at] & 0xFF];
      at = length == 0 ? skipString(at) : at + length;
    }
    position = at;
    return next();
  }

  /**
   * Reads the next value of each of some rows, and moves their offsets on.
   *
   * @return a bit for each tag that occurs
   */
  public int readColumn(byte[] source, int[] offsets, int count, byte[] tags, long[] numbers) {
    array = source;
    int present = 0;
    for (int row = 0; row < count; row++) {
      position = offsets[row];
      int found = next();
      present |= 1 << found;
      numbers[row] = number;
      offsets[row] = position;
      tags[row] = (byte) found;
    }
    array = Slice.EMPTY.array();
    return present;
  }

  /** Moves the offsets of some rows past their next values. */
  public void skipColumn(byte[] source, int[] offsets, int count) {
    array = source;
    for (int row = 0; row < count; row++) {
      int at = offsets[row];
      int length = LENGTHS[source[at] & 0xFF];
      offsets[row] = length == 0 ? skipString(at) : at + length;
    }
  }

  private int skipString(int at) {
    position = at;
    next();
    return position;
  }

  /** By tag: the mantissa, the integer, the float's bits or the string's length. */
  public long number() {
    return number;
  }

  /** The current decimal or raw float. */
  public double floatValue() {
    return tag == Values.DOUBLE ? Double.longBitsToDouble(number) : Values.toDouble(number, tag);
  }

  /** The current string's bytes. */
  public Slice string() {
    return new Slice(array, position - (int) number, (int) number);
  }

  /** The offset of the next value. */
  public int position() {
    return position;
  }
}
