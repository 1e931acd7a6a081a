package io.skerry.series;

import java.util.function.LongPredicate;
import org.agrona.collections.IntHashSet;

/**
 * The {@link LabelHashes} of a growing set of series, for {@link RequiredLabels} to test. It keeps
 * 32 bits of each, and so may rarely claim one that it lacks. For one thread at a time.
 */
public final class LabelSummary implements LongPredicate {
  private final IntHashSet hashes = new IntHashSet();

  /** Adds a {@link LabelKeys label key}. */
  public void addKey(byte[] key, int offset, int length) {
    LabelHashes.ofKey(key, offset, length, hash -> hashes.add((int) hash));
  }

  public void addMetric(byte[] name, int offset, int length) {
    hashes.add((int) LabelHashes.ofMetric(name, offset, length));
  }

  @Override
  public boolean test(long hash) {
    return hashes.contains((int) hash);
  }

  /** The low 32 bits of each hash. */
  public int[] toArray() {
    int[] all = new int[hashes.size()];
    IntHashSet.IntIterator each = hashes.iterator();
    for (int index = 0; index < all.length; index++) {
      all[index] = each.nextValue();
    }
    return all;
  }

  public long heapBytes() {
    return (long) Integer.BYTES * hashes.capacity();
  }
}
