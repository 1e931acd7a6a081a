package io.skerry.lsm.file;

import java.util.BitSet;
import java.util.function.Supplier;

/**
 * What the headers of one metric's chunks say. Never changed once it is made.
 *
 * @param keys those that have the metric
 * @param maxNanos the time of its latest point
 */
public record MetricExtent(BitSet keys, long maxNanos) {
  /** A metric with fewer blocks than one for this many of the file's keys has too few for bits. */
  private static final int KEYS_PER_BLOCK_MAX = 64 * ColumnWriter.BLOCK_CHUNKS_MAX;

  /** Keeps the extents of an open file's metrics, so that wide scans need not read all headers. */
  @FunctionalInterface
  public interface Cache {
    Cache NONE = (_, reader) -> reader.get();

    /** In place of an offset, it stands for the keys that have a mark. */
    int OF_MARKED = -1;

    /** A metric is known by the offset of its first block. */
    MetricExtent get(int offset, Supplier<MetricExtent> reader);
  }

  static boolean suits(Blocks blocks, FileIndex index) {
    return blocks.count() > 1 && (long) KEYS_PER_BLOCK_MAX * blocks.count() >= index.keyCount();
  }

  static MetricExtent read(ChunkCursor cursor, int keyCount) {
    BitSet keys = new BitSet(keyCount);
    long maxNanos = Long.MIN_VALUE;
    for (cursor.next(); cursor.key() != ChunkCursor.END; ) {
      keys.set(cursor.key());
      maxNanos = Math.max(maxNanos, cursor.passKey());
    }
    return new MetricExtent(keys, maxNanos);
  }

  /** With its place in a cache. */
  public long heapBytes() {
    return 192L + keys.size() / Byte.SIZE;
  }
}
