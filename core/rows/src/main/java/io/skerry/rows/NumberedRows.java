package io.skerry.rows;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;

/**
 * A reusable cursor over rows as frames and log entries up to version 3 hold them, with numbers in
 * place of key and schema. {@link Numbering} writes them, and a {@link NumberedTexts} says what the
 * numbers stand for.
 *
 * <pre>
 * row  = schema:varint key:varint lengths:varint step value*
 * step = byte*     zigzag nanoseconds since the row before, or since 1970; low byte first
 * </pre>
 *
 * <p>The low four bits of {@code lengths} count the step's bytes, and the rest the values'.
 */
public final class NumberedRows {
  /** The room that {@link #putHead} needs. */
  public static final int HEAD_BYTES_MAX = 3 * 5 + Long.BYTES;

  static final int STEP_BITS = 4;

  private byte[] array = Slice.EMPTY.array();
  private int position;
  private int end;
  private int schema;
  private int key;
  private long nanos;
  private int valuesOffset;

  /** Writes all of a row but its values, and returns where those go. */
  public static int putHead(
      byte[] out, int offset, int schema, int key, int valuesLength, long stepNanos) {
    long step = Bytes.zigzag(stepNanos);
    int stepBytes = (Long.SIZE + 7 - Long.numberOfLeadingZeros(step)) >>> 3;
    int at = putVarInt(out, offset, schema);
    at = putVarInt(out, at, key);
    at = putVarInt(out, at, valuesLength << STEP_BITS | stepBytes);
    Bytes.putLong(out, at, step);
    return at + stepBytes;
  }

  /**
   * An unsigned varint, with no branch between the usual sizes. It overwrites up to eight bytes.
   */
  public static int putVarInt(byte[] out, int at, int value) {
    if (value >>> 21 != 0) {
      return putLongVarInt(out, at, value);
    }
    int second = (0x7F - value) >>> 31;
    int third = (0x3FFF - value) >>> 31;
    int bits = value + (value & (-1 << 7));
    Bytes.putInt(out, at, bits + (bits & (-1 << 15)) + (second << 7) + (third << 15));
    return at + 1 + second + third;
  }

  private static int putLongVarInt(byte[] out, int at, int value) {
    long bits = Integer.toUnsignedLong(value);
    int bytes = Bytes.varLongSize(bits);
    // Each step moves all higher groups of seven bits up by one.
    bits += bits & (-1L << 7);
    bits += bits & (-1L << 15);
    bits += bits & (-1L << 23);
    bits += bits & (-1L << 31);
    Bytes.putLong(out, at, bits | (0x80_80_80_80L >>> ((5 - bytes) * Byte.SIZE)));
    return at + bytes;
  }

  static int stepBytes(int lengths) {
    return lengths & ((1 << STEP_BITS) - 1);
  }

  /** In nanoseconds. */
  static long stepAt(byte[] array, int offset, int bytes) {
    return Bytes.unzigzag(Values.wordAt(array, offset) & ~(-1L << (bytes << 2) << (bytes << 2)));
  }

  public void reset(byte[] source, int offset, int length) {
    array = source;
    position = offset;
    end = offset + length;
    nanos = 0;
  }

  /** Moves to the next row, if there is one. */
  public boolean next() {
    if (position >= end) {
      return false;
    }
    schema = readVarInt();
    key = readVarInt();
    int lengths = readVarInt();
    nanos += stepAt(array, position, stepBytes(lengths));
    valuesOffset = position + stepBytes(lengths);
    position = valuesOffset + (lengths >>> STEP_BITS);
    return true;
  }

  public int schema() {
    return schema;
  }

  public int key() {
    return key;
  }

  public long nanos() {
    return nanos;
  }

  public int valuesOffset() {
    return valuesOffset;
  }

  public int valuesLength() {
    return position - valuesOffset;
  }

  private int readVarInt() {
    int next = array[position++];
    int value = next & 0x7F;
    for (int shift = 7; next < 0; shift += 7) {
      next = array[position++];
      value |= (next & 0x7F) << shift;
    }
    return value;
  }
}
