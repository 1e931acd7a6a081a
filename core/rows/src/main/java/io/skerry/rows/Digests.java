package io.skerry.rows;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;

/**
 * Makes a row's <i>digest</i>: four words with all that {@link Numbering} needs of a row whose key
 * it knows and whose values are short. Safe to share between threads.
 */
public final class Digests {
  public static final int WORDS = 4;

  /** The low half of the key's hash. */
  static final int LOW = 0;

  /** The top 40 bits of the high half, above the values' length and their first byte. */
  static final int HIGH = 1;

  static final int NANOS = 2;

  /** The next eight bytes of the values. */
  static final int VALUES = 3;

  static final int INLINE_VALUE_BYTES = 1 + Long.BYTES;
  static final long HASH_MASK = -1L << 24;

  private final Hasher128 hasher;

  /** The seed must be secret, so that no sender can make two keys with one hash. */
  public Digests(long seed) {
    hasher = Hashing.xxh3_128(seed);
  }

  /**
   * The length of a row's values, or more than {@link #INLINE_VALUE_BYTES} if they are not here.
   */
  static int valueBytes(long high) {
    return (int) (high >>> Byte.SIZE) & 0xFF;
  }

  void putRow(byte[] array, int body, long[] out, int at) {
    putText(array, Rows.keyOffset(body), Rows.keyLength(array, body), out, at);
    out[at + NANOS] = Rows.timestamp(array, body);
    int values = Rows.valuesOffset(array, body);
    int length = Rows.valuesLength(array, body);
    if (length <= INLINE_VALUE_BYTES && values <= array.length - INLINE_VALUE_BYTES) {
      out[at + HIGH] |= length << Byte.SIZE | (array[values] & 0xFF);
      out[at + VALUES] = Bytes.getLong(array, values + 1);
    } else {
      out[at + HIGH] |= 0xFF << Byte.SIZE;
    }
  }

  /** The low 32 bits of the first word. */
  int shortHash(Slice text) {
    return (int)
        hasher
            .hashBytesTo128Bits(text.array(), text.offset(), text.length())
            .getLeastSignificantBits();
  }

  /** Fills in all but the partition. */
  void putKey(byte[] array, int offset, int length, KeyDigest key) {
    HashValue128 hash = hasher.hashBytesTo128Bits(array, offset, length);
    key.low = hash.getLeastSignificantBits();
    key.high = (hash.getMostSignificantBits() & HASH_MASK) | length;
  }

  /** Writes the first two words alone. */
  public void putText(byte[] array, int offset, int length, long[] out, int at) {
    HashValue128 hash = hasher.hashBytesTo128Bits(array, offset, length);
    out[at + LOW] = hash.getLeastSignificantBits();
    out[at + HIGH] = hash.getMostSignificantBits() & HASH_MASK;
  }
}
