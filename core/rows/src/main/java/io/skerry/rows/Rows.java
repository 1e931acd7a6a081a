package io.skerry.rows;

import io.skerry.base.bytes.Bytes;

/**
 * A row's body: lengths, timestamp, key and values. A body refers to nothing outside itself, so it
 * can be copied as it is and read later from its offset.
 */
public final class Rows {
  /** The first byte of a batch that is not packed. */
  public static final int BATCH_VERSION = 1;

  /** The bytes before the key. */
  public static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  static final int KEY_BITS = 14;
  public static final int MAX_KEY_BYTES = (1 << KEY_BITS) - 1;
  public static final int MAX_VALUES_BYTES = (1 << (Integer.SIZE - KEY_BITS)) - 1;

  private Rows() {}

  public static void putHeader(
      byte[] array, int body, int keyLength, int valuesLength, long timestampNanos) {
    Bytes.putInt(array, body, valuesLength << KEY_BITS | keyLength);
    Bytes.putLong(array, body + Integer.BYTES, timestampNanos);
  }

  /** The size of the whole body. */
  public static int length(byte[] array, int body) {
    int lengths = Bytes.getInt(array, body);
    return HEADER_BYTES + (lengths & MAX_KEY_BYTES) + (lengths >>> KEY_BITS);
  }

  public static long timestamp(byte[] array, int body) {
    return Bytes.getLong(array, body + Integer.BYTES);
  }

  public static int keyOffset(int body) {
    return body + HEADER_BYTES;
  }

  public static int keyLength(byte[] array, int body) {
    return Bytes.getInt(array, body) & MAX_KEY_BYTES;
  }

  public static int valuesOffset(byte[] array, int body) {
    return keyOffset(body) + keyLength(array, body);
  }

  public static int valuesLength(byte[] array, int body) {
    return Bytes.getInt(array, body) >>> KEY_BITS;
  }
}
