package io.skerry.rows;

/** All that routing and numbering need of a key. It is filled anew for one key after another. */
public final class KeyDigest {
  /**
   * The low half of a hash by {@link Digests} that no other key has. It is that of the key, or of
   * its labels as they were sent, so one key may have several.
   */
  public long low;

  /** The top 40 bits of the high half, above the key's length. */
  public long high;

  public int partition;

  /** The key's in a {@link NumberCache}, if it was looked up there. */
  public long entry;

  public void setHash(long lowHalf, long highHalf, int length) {
    low = lowHalf;
    high = (highHalf & Digests.HASH_MASK) | length;
  }

  public int length() {
    return (int) high & Rows.MAX_KEY_BYTES;
  }

  public boolean isSameKey(KeyDigest other) {
    return low == other.low && high == other.high;
  }
}
