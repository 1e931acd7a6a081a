package io.skerry.lsm.file;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.BitReader;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One open file of a merge. For each range of keys it first gives up its keys, and is then read
 * metric by metric. It passes over chunks that are gone whole, and keys that have no others.
 */
final class MergeInput {
  private static final int BUCKET_BITS = 10;

  /** A larger chunk has long strings, and an early release may not have limited those. */
  private static final long COPIED_BITS_MAX = 8 * 4096;

  final FileIndex index;

  /** Of two values for one point, that of the input with the higher order wins. */
  final int order;

  private final PageSource pages;
  private final ChunkReader chunks;
  private final KeyIndex keys;
  private final long retainFromNanos;
  private final long retainToNanos;
  private final SurvivingChunks surviving;
  private final boolean keepsCoding;
  private final long[] times = new long[Column.CHUNK_POINTS];
  private final BitSet liveKeys = new BitSet();

  /**
   * The surviving points of each bucket of neighbouring keys. Some keys have a hundred times more
   * than others.
   */
  private final long[] pointsByBucket;

  private final int bucketShift;
  private long points;

  /** The output's rank for each key of the range, from {@link #firstKey} on. */
  private IntList ranks = new IntList();

  private int firstKey;

  /** The first live key that no range has taken, or -1, and a cursor at it. */
  private int nextKey;

  private byte[] nextKeyBytes = new byte[0];
  private int nextKeyLength;

  /** At the first metric that the range has not started, if {@link #hasMetric}. */
  private MetricCursor metrics;

  private boolean hasMetric;
  private Blocks blocks = Blocks.NONE;
  private ChunkCursor cursor;
  private long nextNanos;
  private int rank = ChunkCursor.END;

  MergeInput(FileMerge.Input file, int order, long retainFromNanos, long retainToNanos) {
    this.retainToNanos = retainToNanos;
    this.order = order;
    this.retainFromNanos = retainFromNanos;
    keepsCoding = file.keepsCoding();
    index = file.index();
    pages = file.pages();
    metrics = MetricCursor.of(index, pages);
    chunks = new ChunkReader(index, file.pages(), ScanGuard.NONE);
    keys = new KeyIndex(index, file.pages());
    cursor = chunks.cursor(Blocks.NONE);
    bucketShift = Integer.SIZE - Integer.numberOfLeadingZeros(index.keyCount() >> BUCKET_BITS);
    pointsByBucket = new long[(index.keyCount() >> bucketShift) + 1];
    surviving = new SurvivingChunks(file, retainFromNanos, retainToNanos);
    findLiveKeys();
    moveToKey(0);
  }

  /** Even with nothing to erase, a file that was cut within its range may list keys in vain. */
  private void findLiveKeys() {
    boolean allSurvive =
        !surviving.bySeries()
            && retainToNanos == Long.MAX_VALUE
            && index.runs().earliestEndNanos() >= retainFromNanos;
    while (metrics.next()) {
      blocks = metrics.blocks();
      surviving.startMetric(metrics.name(), blocks);
      ChunkCursor all = chunks.cursor(blocks);
      for (all.next(); all.key() != ChunkCursor.END; all.next()) {
        int count = all.times().count();
        points += count;
        if (allSurvive || surviving.survives(all)) {
          liveKeys.set(all.key());
          pointsByBucket[all.key() >> bucketShift] += count;
        }
      }
    }
  }

  boolean hasDeadKeys() {
    return liveKeys.cardinality() < index.keyCount();
  }

  private void moveToKey(int from) {
    nextKey = liveKeys.nextSetBit(from);
    if (nextKey >= 0) {
      StringCursor key = keys.key(nextKey);
      nextKeyBytes = key.bytes();
      nextKeyLength = key.length();
    }
  }

  boolean hasKeysLeft() {
    return nextKey >= 0;
  }

  /** Compares the next key with the start of an array. */
  int compareNextKey(byte[] key, int length) {
    return Arrays.compareUnsigned(nextKeyBytes, 0, nextKeyLength, key, 0, length);
  }

  int compareNextKey(MergeInput other) {
    return compareNextKey(other.nextKeyBytes, other.nextKeyLength);
  }

  void addNextKeyTo(KeyIndexWriter output) {
    output.add(nextKeyBytes, 0, nextKeyLength);
  }

  void startRange() {
    ranks = new IntList();
  }

  /** About how many of the file's bytes the next key adds to a range. */
  double nextKeyDataBytes() {
    return (double) index.pageOffset(index.pageCount())
        * pointsByBucket[nextKey >> bucketShift]
        / (double) (points << bucketShift);
  }

  /** Adds the next key to the range. */
  void takeKey(int outputRank) {
    if (ranks.size() == 0) {
      firstKey = nextKey;
    }
    while (firstKey + ranks.size() <= nextKey) {
      ranks.add(outputRank);
    }
    moveToKey(nextKey + 1);
  }

  boolean hasKeysInRange() {
    return ranks.size() > 0;
  }

  long rangeHeapBytes() {
    return ranks.heapBytes();
  }

  void rewindMetrics() {
    metrics = MetricCursor.of(index, pages);
    hasMetric = metrics.next();
  }

  /** The lowest metric that was not started since the rewind, or null. */
  @Nullable Slice nextMetric() {
    return hasMetric ? metrics.name() : null;
  }

  /** Moves to the metric's first chunk in the range. Metrics come in ascending order. */
  void start(Slice metric) {
    blocks = Blocks.NONE;
    if (metric.equals(nextMetric())) {
      blocks = metrics.blocks();
      hasMetric = metrics.next();
    }
    surviving.startMetric(metric, blocks);
    cursor = chunks.cursor(blocks);

    cursor.seek(firstKey, Long.MIN_VALUE);
    if (cursor.key() != ChunkCursor.END) {
      // The first seek may have stopped short of the block of a later key.
      cursor.seek(cursor.key(), Long.MIN_VALUE);
    }
    skipToSurvivor();
  }

  private void skipToSurvivor() {
    int endKey = firstKey + ranks.size();
    while (cursor.key() < endKey && !surviving.survives(cursor)) {
      cursor.next();
    }
    if (cursor.key() < firstKey) {
      throw new MalformedException("a metric's keys are out of order");
    }
    rank = cursor.key() < endKey ? ranks.get(cursor.key() - firstKey) : ChunkCursor.END;
    nextNanos = rank == ChunkCursor.END ? Long.MAX_VALUE : cursor.times().minNanos();
  }

  /** The output's rank for the current chunk's key, or {@link ChunkCursor#END}. */
  int rank() {
    return rank;
  }

  int spelling() {
    return blocks.spellingOf(cursor.key());
  }

  /**
   * The latest end for a slice of the series that starts at a time, or {@link Long#MAX_VALUE} if
   * one {@link #take} can give all that is left of it.
   */
  long sliceEndNanos(long fromNanos) {
    long limit = chunks.limitNanos(cursor.run(), cursor.valuesBit(), fromNanos);
    return cursor.keyContinues() ? Math.min(limit, maxNanos()) : limit;
  }

  /** The time of the chunk's first point that is not taken yet. */
  long nextNanos() {
    return nextNanos;
  }

  /** Whether the chunk is full, stays as it is, and lies between two times. */
  boolean mayCopy(long fromNanos, long beforeNanos) {
    return keepsCoding
        && cursor.times().count() == Column.CHUNK_POINTS
        && fromNanos <= cursor.times().minNanos()
        && maxNanos() < beforeNanos
        && cursor.valueBits() <= COPIED_BITS_MAX
        && surviving.isUntouched(cursor)
        && chunks.coded(cursor.valuesBit()) != null;
  }

  /** Copies such a chunk, and moves on. */
  void copyTo(FileWriter output, ColumnWriter column) {
    cursor.times().read(times, 0);
    BitReader values = Objects.requireNonNull(chunks.coded(cursor.valuesBit()));
    output.addCoded(column, rank, times, values, cursor.valueBits());
    cursor.next();
    skipToSurvivor();
  }

  long maxNanos() {
    return cursor.times().maxNanos();
  }

  /** Appends the chunk's points in a range of time, and moves on if it has none later. */
  void take(long from, long to, Column into) {
    long last = Math.min(to, retainToNanos);
    if (from <= last && nextNanos <= last) {
      int first = into.size();
      chunks.read(cursor.run(), cursor.valuesBit(), from, last, Integer.MAX_VALUE, into);
      surviving.erase(cursor.key(), into, first);
    }
    if (maxNanos() <= to) {
      cursor.next();
      skipToSurvivor();
    } else if (nextNanos <= to) {
      // One late point stretches a chunk over many of an older file's.
      cursor.times().read(times, 0);
      int found = Arrays.binarySearch(times, 0, cursor.times().count() - 1, to + 1);
      nextNanos = times[found < 0 ? -found - 1 : found];
    }
  }
}
