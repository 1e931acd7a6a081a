package io.skerry.rows;

/**
 * Texts that one thread looks up in a {@link NumberCache} together. A search that misses the
 * processor's cache by itself takes ten times as long as one whose miss overlaps with others.
 */
public final class Searches {
  /** What so many searches fetch fits the first-level cache. */
  public static final int COUNT_MAX = 128;

  private static final long[][] NO_TABLES = {};

  final long[] lows = new long[COUNT_MAX];
  final long[] highs = new long[COUNT_MAX];
  final long[] entries = new long[COUNT_MAX];
  final int[] homes = new int[COUNT_MAX];

  /** Where each search begins, in the tables as they then were. */
  final int[] firstSlots = new int[COUNT_MAX];

  long[][] tables = NO_TABLES;

  /** The searches that their first slots did not end. */
  final int[] longer = new int[COUNT_MAX];

  int count;

  /** Keeps the reads that warm the cache from being dropped. */
  long warmed;

  public void clear() {
    count = 0;
  }

  /** An idle thread must not keep alive what a cache has dropped. */
  void forgetTables() {
    tables = NO_TABLES;
  }

  /** Takes the halves of a text's hash, and returns the search's index. */
  public int add(long low, long high) {
    lows[count] = low;
    highs[count] = high;
    return count++;
  }

  public int count() {
    return count;
  }

  public long low(int search) {
    return lows[search];
  }

  public long high(int search) {
    return highs[search];
  }

  /** What was found, or {@link NumberCache#UNKNOWN}. */
  public long entry(int search) {
    return entries[search];
  }

  /** The same, but only under this home. */
  public long entry(int search, int home) {
    return homes[search] == home ? entries[search] : NumberCache.UNKNOWN;
  }

  /** That of the entry, or 0 if there is none. */
  public int home(int search) {
    return homes[search];
  }

  /** Fills in the digest of a key that was found. */
  public void putKey(int search, KeyDigest key) {
    key.setHash(lows[search], highs[search], NumberCache.keyLength(entries[search]));
    key.partition = homes[search];
    key.entry = entries[search];
  }
}
