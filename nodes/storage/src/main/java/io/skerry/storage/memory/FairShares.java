package io.skerry.storage.memory;

import java.util.Arrays;

/** Max-min fair division of memory between regions. */
public final class FairShares {
  private FairShares() {}

  /**
   * The most that one region may have if all together are to fit in {@code capacity}, when smaller
   * regions keep what they have. There is no such limit while they all fit.
   */
  public static long level(long[] sizes, long capacity) {
    long[] ascending = sizes.clone();
    Arrays.sort(ascending);
    long left = Math.max(0, capacity);
    for (int i = 0; i < ascending.length; i++) {
      long share = left / (ascending.length - i);
      if (ascending[i] > share) {
        return share;
      }
      left -= ascending[i];
    }
    return Long.MAX_VALUE;
  }
}
