package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.lsm.scan.RecentFloats;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One metric of a file, by its {@link MetricSeries}. It mostly needs none of the file's pages. */
final class FilePart implements MetricPart {
  /** A reader of so many chunks is taken to need most of the metric's pages. */
  private static final int CHUNKS_BEFORE_RUN = 64;

  private final MetricSeries series;
  private final Slice metric;
  private final long minNanos;
  private final long maxNanos;
  private final Supplier<FileScan.Opened> opener;
  private final ScanGuard guard;

  /** They may be let go at any time, as those of a {@link FileScan}. */
  private volatile @Nullable Readers readers;

  /** Made for the first read of floats. */
  private @Nullable Column decoded;

  private int chunksRead;

  FilePart(
      MetricSeries series,
      Slice metric,
      Selection range,
      Supplier<FileScan.Opened> opener,
      ScanGuard guard) {
    this.series = series;
    this.metric = metric;
    minNanos = range.minNanos();
    maxNanos = range.maxNanos();
    this.opener = opener;
    this.guard = guard;
    guard.reserve(series.heapBytes());
  }

  @Override
  public int count() {
    return series.count;
  }

  @Override
  public int[] keys() {
    return series.keys;
  }

  @Override
  public long maxNanos() {
    return series.maxNanos;
  }

  @Override
  public void readLatest(int[] entries, int count, Column into) {
    for (int at = 0; at < count; at++) {
      readLatest(entries[at], into);
    }
  }

  private void readLatest(int entry, Column into) {
    int index = into.extend(1);
    long lastNanos = series.lastNanos[entry];
    if (lastNanos < minNanos) {
      into.times()[index] = NO_POINT;
    } else if (lastNanos > maxNanos || !series.tryReadLast(entry, into, index)) {
      decodeLatest(entry, into, index);
    }
  }

  /** The points before it pass through the column's end. */
  private void decodeLatest(int entry, Column into, int index) {
    long fromNanos = series.chunks[entry] < 0 ? floorNanos(entry, maxNanos) : minNanos;
    read(entry, Math.max(minNanos, fromNanos), into);
    int last = into.size() - 1;
    into.times()[index] = last == index ? NO_POINT : into.times()[last];
    into.tags()[index] = into.tags()[last];
    into.numbers()[index] = into.numbers()[last];
    into.truncate(index + 1);
    if (into.times()[index] == series.lastNanos[entry]) {
      series.rememberLast(entry, into.tags()[index], into.numbers()[index]);
    }
  }

  @Override
  public void readBack(int entry, RecentFloats into) {
    long lastNanos = series.lastNanos[entry];
    if (lastNanos < into.fromNanos()) {
      return;
    }
    Column column = decoded == null ? new Column(false) : decoded;
    decoded = column;
    column.clear();
    long instantNanos = Math.min(into.instantNanos(), maxNanos);
    if (lastNanos <= instantNanos) {
      readLatest(entry, column);
    } else {
      boolean maySkip = series.chunks[entry] < 0 && instantNanos > into.fromNanos();
      long floorNanos = maySkip ? floorNanos(entry, instantNanos) : NO_POINT;
      read(entry, Math.max(floorNanos, into.fromNanos()), column);
    }
    int cell = into.makeRoom(column.size());
    long[] times = into.nanos();
    double[] values = into.values();
    long[] stored = column.times();
    for (int index = column.size() - 1; index >= 0; index--) {
      times[--cell] = stored[index];
      values[cell] = column.floatAt(index);
      if (stored[index] <= instantNanos) {
        break;
      }
    }
    into.take(cell, false);
  }

  /** A time up to an instant at which an entry of several chunks has a point, or none. */
  private long floorNanos(int entry, long instantNanos) {
    long chunk = series.chunks[entry];
    if (series.lastNanos[entry] <= instantNanos) {
      return series.lastNanos[entry];
    }
    long floorNanos = NO_POINT;
    int key = (int) ~chunk;
    ChunkCursor cursor = readers().seek(key, minNanos);
    for (; FileScan.isAt(cursor, key, instantNanos); cursor.nextUpTo(key)) {
      floorNanos = cursor.times().minNanos();
    }
    return floorNanos;
  }

  @Override
  public void read(int entry, long fromNanos, Column into) {
    if (series.lastNanos[entry] < fromNanos) {
      return;
    }
    long chunk = series.chunks[entry];
    Readers open = readers();
    if (++chunksRead == CHUNKS_BEFORE_RUN) {
      MetricSeries.willRead(open.file, open.blocks());
    }
    if (chunk >= 0) {
      FileScan.readChunk(open.chunks, chunk, fromNanos, maxNanos, Integer.MAX_VALUE, into);
      return;
    }
    int key = (int) ~chunk;
    ChunkCursor cursor = open.seek(key, fromNanos);
    for (; FileScan.isAt(cursor, key, maxNanos); cursor.nextUpTo(key)) {
      long handle = FileScan.handle(cursor);
      FileScan.readChunk(open.chunks, handle, fromNanos, maxNanos, Integer.MAX_VALUE, into);
      guard.admitPoints(into.weight());
    }
  }

  private Readers readers() {
    Readers open = readers;
    if (open == null) {
      guard.check();
      FileScan.Opened file = opener.get();
      open = new Readers(file);
      readers = open;
      FileScan.holdReaders(file, guard, () -> readers = null);
    }
    return open;
  }

  private final class Readers {
    final ChunkReader chunks;
    private final FileScan.Opened file;
    private @Nullable Blocks blocks;

    Readers(FileScan.Opened file) {
      this.file = file;
      chunks = new ChunkReader(file.index(), file.pages(), guard);
    }

    Blocks blocks() {
      if (blocks == null) {
        blocks = MetricSeries.blocksOf(file, metric);
      }
      return blocks;
    }

    ChunkCursor seek(int key, long nanos) {
      ChunkCursor cursor = chunks.cursor(blocks());
      cursor.seek(key, nanos);
      return cursor;
    }
  }
}
