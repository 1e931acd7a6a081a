package io.skerry.ingest.remote;

import io.skerry.rows.KeyDigest;

/**
 * Remembers what parsing a series' labels gave, by 96 bits of a secret hash of their bytes as they
 * were sent. Its size is fixed, and it may forget anything.
 *
 * <p>The parsers of one partitioner share it with no lock. An entry holds the low half of its hash
 * only in the exclusive or of all its words, so one that is half written matches nothing.
 */
public final class KnownLabels {
  // The words of an entry. The second is the top of the hash, above the partition.
  private static final int CHECK = 0;
  private static final int TOP = 1;
  private static final int KEY_LOW = 2;
  private static final int KEY_HIGH = 3;
  private static final int ENTRY_WORDS = 4;

  /** Two entries, which fill a cache line. */
  private static final int BUCKET_WORDS = 2 * ENTRY_WORDS;

  /** A large array starts a cache line, and its header takes two words of that. */
  private static final int FIRST_BUCKET = BUCKET_WORDS - 2;

  private static final int BUCKETS_MAX = 1 << 27;

  private final int buckets;
  private final long[] words;

  public KnownLabels(long bytes) {
    buckets = Math.clamp(bytes / (BUCKET_WORDS * Long.BYTES), 1, BUCKETS_MAX);
    words = new long[FIRST_BUCKET + buckets * BUCKET_WORDS];
  }

  /** Pulls a bucket into the processor's cache. The caller must keep the result. */
  long warm(long low) {
    return words[bucketOf(low)];
  }

  /** Says whether it knows the labels with this hash, and if so fills in their key's digest. */
  boolean find(long low, long high, KeyDigest key) {
    int bucket = bucketOf(low);
    int at = bucket + ((words[bucket + TOP] ^ high) >>> Integer.SIZE == 0 ? 0 : ENTRY_WORDS);
    long top = words[at + TOP];
    key.low = words[at + KEY_LOW];
    key.high = words[at + KEY_HIGH];
    key.partition = (int) top;
    return (words[at + CHECK] ^ top ^ key.low ^ key.high) == low
        && (top ^ high) >>> Integer.SIZE == 0;
  }

  /**
   * Takes a free entry, or else one time in four another's. If each did, more series than fit would
   * push each other out before any came again.
   *
   * @param turn counts the caller's calls
   * @return whether an entry was free
   */
  boolean offer(long low, long high, KeyDigest key, int turn) {
    int at = bucketOf(low);
    boolean free = words[at + ENTRY_WORDS + CHECK] == 0;
    int entry = free ? (words[at + CHECK] == 0 ? 0 : 1) : (turn * 0x9E3779B9) >>> 29;
    if (entry > 1) {
      return false;
    }
    at += entry * ENTRY_WORDS;
    long top = high >>> Integer.SIZE << Integer.SIZE | Integer.toUnsignedLong(key.partition);
    words[at + CHECK] = low ^ top ^ key.low ^ key.high;
    words[at + TOP] = top;
    words[at + KEY_LOW] = key.low;
    words[at + KEY_HIGH] = key.high;
    return free;
  }

  private int bucketOf(long low) {
    return FIRST_BUCKET + BUCKET_WORDS * (int) Math.unsignedMultiplyHigh(low, buckets);
  }
}
