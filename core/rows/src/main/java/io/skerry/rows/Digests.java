package io.skerry.rows;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.skerry.base.bytes.Slice;

/**
 * Makes the <i>digest</i> of a key or a schema: the 104 bits of its hash by which {@link
 * NumberSlots} know it. Safe to share between threads.
 */
public final class Digests {
  public static final int WORDS = 2;

  /** The low half of the hash. */
  static final int LOW = 0;

  /** The top 40 bits of the high half. */
  static final int HIGH = 1;

  static final long HASH_MASK = -1L << 24;

  private final Hasher128 hasher;

  /** The seed must be secret, so that no sender can make two keys with one hash. */
  public Digests(long seed) {
    hasher = Hashing.xxh3_128(seed);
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
    key.setHash(hash.getLeastSignificantBits(), hash.getMostSignificantBits(), length);
    key.entry = NumberCache.UNKNOWN;
  }

  /** Writes the two words. */
  public void putText(byte[] array, int offset, int length, long[] out, int at) {
    HashValue128 hash = hasher.hashBytesTo128Bits(array, offset, length);
    out[at + LOW] = hash.getLeastSignificantBits();
    out[at + HIGH] = hash.getMostSignificantBits() & HASH_MASK;
  }
}
