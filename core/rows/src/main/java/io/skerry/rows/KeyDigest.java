package io.skerry.rows;

/** All that routing and numbering need of a key. It is filled anew for one key after another. */
public final class KeyDigest {
  /** The low half of the key's hash by {@link Digests}. */
  public long low;

  /** The top 40 bits of the high half, above the key's length. */
  public long high;

  public int partition;

  public int length() {
    return (int) high & Rows.MAX_KEY_BYTES;
  }

  public boolean isSameKey(KeyDigest other) {
    return low == other.low && high == other.high;
  }
}
