package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.ChunkEncoder;
import io.skerry.lsm.coding.ChunkLimit;
import io.skerry.lsm.coding.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Builds a file in memory. Each metric's chunks must come in order of key rank and then of time.
 * Metrics may interleave in any way.
 */
public final class FileWriter {
  /** A byte of a chunk lies in an array that grows by doubling, and is then copied to the file. */
  static final int HEAP_PER_BYTE = 3;

  private static final int COLUMN_HEAP_BYTES = 512;

  private final KeyIndexWriter keys;
  private final Map<String, Integer> metricNumbers = new TreeMap<>();
  private final List<ColumnWriter> columns = new ArrayList<>();
  private final TimeRunsWriter runs = new TimeRunsWriter();
  private final ChunkEncoder encoder;
  private final ChunkLimit limit = new ChunkLimit();
  private long chunkBits;
  private boolean hasCutChunks;

  /** Starts a flush's file with these distinct keys, in ascending order. */
  public FileWriter(PackedKeys sorted) {
    this(new KeyIndexWriter(), ChunkEncoder.quick());
    for (int rank = 0; rank < sorted.size(); rank++) {
      keys.add(sorted.bytes(), sorted.starts()[rank], sorted.starts()[rank + 1]);
    }
  }

  FileWriter(KeyIndexWriter keys, ChunkEncoder encoder) {
    this.keys = keys;
    this.encoder = encoder;
  }

  boolean isEmpty() {
    return chunkBits == 0;
  }

  /** About the most heap that the chunks so far take until the file is finished. */
  long chunkHeapBytes() {
    return HEAP_PER_BYTE * (chunkBits / Byte.SIZE)
        + runs.heapBytes()
        + (long) COLUMN_HEAP_BYTES * columns.size();
  }

  public int metricNumber(String metric) {
    return metricNumbers.computeIfAbsent(
        metric,
        _ -> {
          columns.add(new ColumnWriter());
          return columns.size() - 1;
        });
  }

  public int metricCount() {
    return columns.size();
  }

  /** Returns the run for a chunk's strictly ascending times. */
  public int addTimes(long[] times, int from, int count) {
    return runs.add(times, from, count);
  }

  /** Adds a chunk of values within the {@link ChunkLimit}, whose times are those of the run. */
  public void addChunk(int metric, int keyRank, int run, Column values, int from, int count) {
    runs.countPoints(run, count);
    chunkBits += columns.get(metric).add(keyRank, run, values, from, count, encoder);
  }

  /** Adds a resolved column's points. */
  public void addPoints(int metric, int keyRank, Column points) {
    int added = addFullChunks(metric, keyRank, points);
    if (added < points.size()) {
      addChunk(metric, keyRank, points, added, points.size() - added);
    }
  }

  /** Adds as many of a resolved column's first points as fill chunks, and returns their count. */
  int addFullChunks(int metric, int keyRank, Column points) {
    for (int from = 0; ; ) {
      int count = limit.pointsFrom(points, from);
      if (from + count > points.size()) {
        return from;
      }
      hasCutChunks |= count < Column.CHUNK_POINTS;
      addChunk(metric, keyRank, points, from, count);
      from += count;
    }
  }

  private void addChunk(int metric, int keyRank, Column points, int from, int count) {
    addChunk(metric, keyRank, addTimes(points.times(), from, count), points, from, count);
  }

  public FileImage finish() {
    long columnBytes = columns.stream().mapToLong(ColumnWriter::endBlock).sum();
    long estimate =
        columnBytes + columnBytes / 32 + runs.bytesBound() + keys.bytes() + keys.count() / 4;
    ByteWriter out = new ByteWriter(Math.toIntExact(estimate + 64L * (columns.size() + 1)));
    out.writeInt(0);
    PageWriter pages = new PageWriter(out);

    List<StoredIndex.Metric> metrics = new ArrayList<>();
    metricNumbers.forEach(
        (name, number) -> {
          ColumnWriter column = columns.get(number);
          if (column.endBlock() > 0) {
            metrics.add(new StoredIndex.Metric(name, column.finish(pages)));
          }
        });
    StoredIndex.Runs runTable = runs.finish(pages);
    StoredIndex.Keys keyTables = keys.write(pages);
    pages.endPage();
    Bytes.putInt(out.array(), 0, out.size());
    Slice index =
        new StoredIndex(pages.lengths(), pages.checksums(), metrics, runTable, keyTables)
            .encode(hasCutChunks);
    out.write(index);
    return new FileImage(
        out.slice(),
        index.length(),
        FileIndex.checksumOf(index),
        runs.points(),
        columns.stream().mapToLong(ColumnWriter::series).sum(),
        runs.medianNanos(),
        runs.spans());
  }
}
