package io.skerry.storage.census;

import org.agrona.collections.LongHashSet;

/**
 * A set of hashes that can shrink by ignoring half of all possible ones, again and again. It then
 * still takes no member for new, and one new hash that it sees stands for {@link #weight} of them.
 */
final class HashSample {
  private LongHashSet hashes = new LongHashSet();
  private int halvings;

  int size() {
    return hashes.size();
  }

  /** 1 while the set is whole. */
  int weight() {
    return 1 << halvings;
  }

  boolean isNew(long hash) {
    return sees(hash) && !hashes.contains(hash);
  }

  /** Returns whether the set grew. */
  boolean add(long hash) {
    return sees(hash) && hashes.add(hash);
  }

  void halve() {
    halvings++;
    LongHashSet earlier = hashes;
    hashes = new LongHashSet(earlier.size());
    earlier.forEachLong(this::add);
  }

  private boolean sees(long hash) {
    return Long.numberOfLeadingZeros(hash) >= halvings;
  }
}
