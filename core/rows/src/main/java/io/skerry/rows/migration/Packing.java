package io.skerry.rows.migration;

import io.skerry.base.bytes.Bytes;

/**
 * Version 2 of a batch, in which releases up to 0.3.0 logged rows.
 *
 * <pre>
 * packed = version:u8 row*
 * row    = schemaNumber:varint [length:varint schema] lengths timeStep group* value*
 * lengths  = keyLength:varint valuesLength:varint
 * timeStep = count:u8 byte*          the zigzag difference from the row before, low byte first
 * group    = repeated:u16 text*      for the key's next 16 names and values
 * </pre>
 *
 * <p>A set bit in {@code repeated} stands for the text in the same place of the row before, and
 * only the others follow.
 */
final class Packing {
  static final int VERSION = 2;
  static final int GROUP_TEXTS = Short.SIZE;

  /** Texts up to this long, with their length, are moved as two words. Arrays need that slack. */
  static final int SHORT_BYTES = 2 * Long.BYTES;

  private Packing() {}

  /** Ones over a word's first 0 to 8 bytes. */
  static long mask(int bytes) {
    return ~(-1L << (bytes << 2) << (bytes << 2));
  }

  /** May write up to {@link #SHORT_BYTES} in all. */
  static void copy(byte[] from, int offset, int length, byte[] to, int at) {
    if (length <= SHORT_BYTES && offset <= from.length - SHORT_BYTES) {
      long first = Bytes.getLong(from, offset);
      long second = Bytes.getLong(from, offset + Long.BYTES);
      Bytes.putLong(to, at, first);
      Bytes.putLong(to, at + Long.BYTES, second);
    } else {
      System.arraycopy(from, offset, to, at, length);
    }
  }
}
