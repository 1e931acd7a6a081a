package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.BitReader;
import io.skerry.lsm.coding.ChunkEncoder;
import io.skerry.lsm.coding.ChunkLimit;
import io.skerry.lsm.coding.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Builds a file in memory. Each metric's chunks must come in order of key rank and then of time.
 * Metrics may interleave in any way, and must be ended in ascending order of their names.
 */
public final class FileWriter {
  /** A byte of a chunk lies in an array that grows by doubling, and is then copied to the file. */
  static final int HEAP_PER_BYTE = 3;

  private static final int COLUMN_HEAP_BYTES = 512;

  /**
   * Ended columns wait for the file's array, so that it is sized once, unless there are this many.
   */
  private static final int WAITING_COLUMNS_MAX = 2048;

  private record Ended(byte[] name, ColumnWriter column) {}

  private final KeyIndexWriter keys;
  private final List<Ended> waiting = new ArrayList<>();
  private final MetricListWriter metrics = new MetricListWriter();
  private final ByteWriter out = new ByteWriter(0);
  private final PageWriter pages;
  private final TimeRunsWriter runs = new TimeRunsWriter();
  private final ChunkEncoder encoder;
  private final ChunkLimit limit = new ChunkLimit();
  private final BitSet usedKeys = new BitSet();
  private long chunkBits;
  private long waitingHeapBytes;
  private long series;

  /** Starts a flush's file. */
  public FileWriter() {
    this(new KeyIndexWriter(), ChunkEncoder.quick());
  }

  /** The same, with all its keys. */
  public FileWriter(PackedKeys sorted) {
    this();
    for (int rank = 0; rank < sorted.size(); rank++) {
      keys.add(sorted.bytes(), sorted.starts()[rank], sorted.starts()[rank + 1]);
    }
  }

  /** Starts a file with these distinct keys, in ascending order. */
  public static FileWriter of(List<Slice> sorted, ChunkEncoder encoder) {
    var keys = new KeyIndexWriter();
    sorted.forEach(key -> keys.add(key.array(), key.offset(), key.end()));
    return new FileWriter(keys, encoder);
  }

  FileWriter(KeyIndexWriter keys, ChunkEncoder encoder) {
    this.keys = keys;
    this.encoder = encoder;
    out.writeInt(0);
    pages = new PageWriter(out);
  }

  /** Gives a key the next rank. Keys must be distinct and ascending. */
  public void addKey(Slice key) {
    keys.add(key.array(), key.offset(), key.end());
  }

  boolean usesEveryKey() {
    return usedKeys.cardinality() == keys.count();
  }

  boolean isEmpty() {
    return chunkBits == 0;
  }

  /** About the most heap that the chunks so far take until the file is finished. */
  long chunkHeapBytes() {
    return HEAP_PER_BYTE * (chunkBits / Byte.SIZE + 2L * metrics.bytes())
        + runs.heapBytes()
        + waitingHeapBytes;
  }

  /** The part of that heap which the runs of times take. */
  public long runHeapBytes() {
    return runs.heapBytes();
  }

  /** Returns the run for a chunk's strictly ascending times. */
  public int addTimes(long[] times, int from, int count) {
    return runs.add(times, from, count);
  }

  /** Adds a chunk of values within the {@link ChunkLimit}, whose times are those of the run. */
  public void addChunk(
      ColumnWriter metric, int keyRank, int run, Column values, int from, int count) {
    usedKeys.set(keyRank);
    runs.countPoints(run, count);
    chunkBits += metric.add(keyRank, run, values, from, count, encoder);
  }

  /** Adds a chunk of another file, whose values stay as they are coded. */
  void addCoded(ColumnWriter metric, int keyRank, long[] times, BitReader values, long bits) {
    int run = addTimes(times, 0, times.length);
    usedKeys.set(keyRank);
    runs.countPoints(run, times.length);
    chunkBits += metric.add(keyRank, run, values, bits);
  }

  /** Adds a resolved column's points. */
  public void addPoints(ColumnWriter metric, int keyRank, Column points) {
    int added = addFullChunks(metric, keyRank, points);
    if (added < points.size()) {
      addChunk(metric, keyRank, points, added, points.size() - added);
    }
  }

  /** The same, but a chunk also begins at each of some ascending times. */
  public void addPoints(ColumnWriter metric, int keyRank, Column points, long[] cuts) {
    long[] times = points.times();
    for (int from = 0, end; from < points.size(); from = end) {
      end = Math.min(points.size(), from + limit.pointsFrom(points, from));
      int next = Math.abs(Arrays.binarySearch(cuts, times[from]) + 1);
      if (next < cuts.length) {
        int at = Arrays.binarySearch(times, from, end, cuts[next]);
        end = at < 0 ? ~at : at;
      }
      addChunk(metric, keyRank, points, from, end - from);
    }
  }

  /** Adds as many of a resolved column's first points as fill chunks, and returns their count. */
  int addFullChunks(ColumnWriter metric, int keyRank, Column points) {
    for (int from = 0; ; ) {
      int count = limit.pointsFrom(points, from);
      if (from + count > points.size()) {
        return from;
      }

      addChunk(metric, keyRank, points, from, count);
      from += count;
    }
  }

  private void addChunk(ColumnWriter metric, int keyRank, Column points, int from, int count) {
    addChunk(metric, keyRank, addTimes(points.times(), from, count), points, from, count);
  }

  /** Gives a column its metric's name, after its last chunk. One with no chunks is left out. */
  public void endColumn(Slice name, ColumnWriter column) {
    if (column.endBlock() > 0) {
      waiting.add(new Ended(name.toArray(), column));
      waitingHeapBytes += COLUMN_HEAP_BYTES + name.length();
      series += column.series();
      if (waiting.size() == WAITING_COLUMNS_MAX) {
        writeWaiting(0);
      }
    }
  }

  private void writeWaiting(long bytesToFollow) {
    long columnBytes = waiting.stream().mapToLong(ended -> ended.column.endBlock()).sum();
    out.reserve(
        Math.toIntExact(
            columnBytes + columnBytes / 32 + 64L * (waiting.size() + 1) + bytesToFollow));
    for (Ended ended : waiting) {
      metrics.add(ended.name, pages.offset(), ended.column.finish(pages));
    }
    waiting.clear();
    waitingHeapBytes = 0;
  }

  public FileImage finish() {
    writeWaiting(metrics.bytes() + runs.bytesBound() + keys.bytes() + keys.count() / 4);
    List<StoredIndex.Section> sections = metrics.write(pages);

    StoredIndex.Runs runTable = runs.finish(pages);
    StoredIndex.Keys keyTables = keys.write(pages);
    pages.endPage();
    Bytes.putInt(out.array(), 0, out.size());
    Slice index =
        new StoredIndex(
                pages.lengths(),
                pages.checksums(),
                metrics.inIndex(),
                runTable,
                keyTables,
                sections)
            .encode();
    out.write(index);
    return new FileImage(
        out.slice(),
        index.length(),
        FileIndex.checksumOf(index),
        runs.points(),
        series,
        runs.medianNanos(),
        TimeSpans.fromBucketStarts(runs.spans(), keys.coarsestMillis()));
  }
}
