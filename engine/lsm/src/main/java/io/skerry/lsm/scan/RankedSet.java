package io.skerry.lsm.scan;

/** A set of small numbers, which knows how many of them are below each. Immutable. */
public final class RankedSet {
  private final long[] words;

  /** For each word, how many members come before it. */
  private final int[] ranks;

  private final int size;

  /** It takes over the bits. */
  public RankedSet(long[] words) {
    this.words = words;
    ranks = new int[words.length];
    int count = 0;
    for (int word = 0; word < words.length; word++) {
      ranks[word] = count;
      count += Long.bitCount(words[word]);
    }
    size = count;
  }

  public static RankedSet of(int[] members) {
    int limit = 0;
    for (int member : members) {
      limit = Math.max(limit, member + 1);
    }
    long[] words = new long[Math.ceilDiv(limit, Long.SIZE)];
    for (int member : members) {
      words[member >>> 6] |= 1L << member;
    }
    return new RankedSet(words);
  }

  public int size() {
    return size;
  }

  /** The caller must not change them. */
  public long[] words() {
    return words;
  }

  public int rankOf(int member) {
    return ranks[member >>> 6] + Long.bitCount(words[member >>> 6] & ~(-1L << member));
  }

  /** In ascending order. */
  public int[] members() {
    int[] members = new int[size];
    for (int word = 0, rank = 0; rank < size; word++) {
      for (long left = words[word]; left != 0; left &= left - 1) {
        members[rank++] = Long.SIZE * word + Long.numberOfTrailingZeros(left);
      }
    }
    return members;
  }
}
