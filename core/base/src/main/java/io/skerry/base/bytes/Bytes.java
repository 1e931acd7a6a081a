package io.skerry.base.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Little-endian and varint primitives on arrays. */
public final class Bytes {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** See {@link #copyWithSlack}. */
  public static final int SHORT_COPY = 2 * Long.BYTES;

  // A node may compile methods before their first call. An access that is not linked by then
  // stays a slow call in that code.
  static {
    byte[] word = new byte[Long.BYTES];
    putLong(word, 0, getLong(word, 0));
    putInt(word, 0, getInt(word, 0));
  }

  private Bytes() {}

  /**
   * Copies bytes and returns the offset after them. It may also overwrite up to {@link #SHORT_COPY}
   * bytes from {@code at}, since two whole words are quicker than a call that copies a few bytes.
   */
  public static int copyWithSlack(byte[] source, int offset, byte[] target, int at, int length) {
    if (length <= SHORT_COPY && offset <= source.length - SHORT_COPY) {
      putLong(target, at, getLong(source, offset));
      putLong(target, at + Long.BYTES, getLong(source, offset + Long.BYTES));
    } else {
      System.arraycopy(source, offset, target, at, length);
    }
    return at + length;
  }

  public static long getLong(byte[] array, int offset) {
    return (long) LONG.get(array, offset);
  }

  public static void putLong(byte[] array, int offset, long value) {
    LONG.set(array, offset, value);
  }

  public static int getInt(byte[] array, int offset) {
    return (int) INT.get(array, offset);
  }

  public static void putInt(byte[] array, int offset, int value) {
    INT.set(array, offset, value);
  }

  /** Writes an unsigned varint and returns the offset after it. */
  public static int putVarLong(byte[] array, int offset, long value) {
    while ((value & ~0x7FL) != 0) {
      array[offset++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    array[offset] = (byte) value;
    return offset + 1;
  }

  public static int varLongSize(long value) {
    return (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  public static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public static long unzigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  public static int crc32c(byte[] array, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(array, offset, length);
    return (int) crc.getValue();
  }
}
