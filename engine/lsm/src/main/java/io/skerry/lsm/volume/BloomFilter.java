package io.skerry.lsm.volume;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.file.ChunkWalk;
import io.skerry.series.LabelHashes;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import java.util.function.LongPredicate;

/** The {@link LabelHashes} of a volume's series. It takes about one other in 200 for present. */
public final class BloomFilter implements LongPredicate {
  private static final int HASHES_PER_WORD = 4;

  /** Each hash sets four bits of one word. */
  private final long[] words;

  /** The walk must select everything. */
  public BloomFilter(ChunkWalk volume, ScanGuard guard) {
    int metrics = 0;
    while (volume.nextMetric() != null) {
      metrics++;
    }
    // The spare words are for the labels' names.
    words = new long[8 + (volume.labelsBound() + metrics) / HASHES_PER_WORD];
    volume.rewind();
    for (Slice metric = volume.nextMetric(); metric != null; metric = volume.nextMetric()) {
      add(LabelHashes.ofMetric(metric.array(), metric.offset(), metric.length()));
    }
    SeriesKey key = new SeriesKey();
    for (int number = 0; number < volume.keyCount(); number++) {
      guard.check();
      volume.key(number, "", key);
      LabelHashes.ofKey(key.bytes(), key.offset(), key.length(), this::add);
    }
  }

  public long heapBytes() {
    return 32 + (long) Long.BYTES * words.length;
  }

  @Override
  public boolean test(long hash) {
    return (~words[wordOf(hash)] & bitsOf(hash)) == 0;
  }

  private void add(long hash) {
    words[wordOf(hash)] |= bitsOf(hash);
  }

  private int wordOf(long hash) {
    return (int) (((hash >>> 32) * words.length) >>> 32);
  }

  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
