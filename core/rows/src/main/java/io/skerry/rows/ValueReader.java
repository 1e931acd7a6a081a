package io.skerry.rows;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;

/** A reusable cursor over a row's {@link Values}. The schema says how many there are. */
public final class ValueReader {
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
    reset(source, valuesOffset);
    for (int skipped = 0; skipped < field; skipped++) {
      int head = source[position] & 0xFF;
      if (head >>> 3 <= Values.INTEGER) {
        position += 1 + (head & 7);
      } else {
        next();
      }
    }
    return next();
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
