package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.LatestValues;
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
  private final long instantNanos;
  private final Supplier<FileScan.Opened> opener;
  private final ScanGuard guard;

  /** They may be let go at any time, as those of a {@link FileScan}. */
  private volatile @Nullable Readers readers;

  /** So may these. */
  private volatile @Nullable LastPoints lastPoints;

  private final Column decoded = new Column(false);

  private int chunksRead;

  FilePart(
      MetricSeries series,
      @Nullable LastPoints lastPoints,
      Slice metric,
      Selection range,
      Supplier<FileScan.Opened> opener,
      ScanGuard guard) {
    this.series = series;
    this.lastPoints = lastPoints;
    this.metric = metric;
    minNanos = range.minNanos();
    maxNanos = range.maxNanos();
    instantNanos = Math.min(range.firstInstantNanos(), maxNanos);
    this.opener = opener;
    this.guard = guard;
    guard.reserve(series.heapBytes());
    if (lastPoints != null) {
      guard.hold(0, lastPoints.heapBytes(), () -> this.lastPoints = null);
    }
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
  public void readLatest(int[] entries, int count, LatestValues into) {
    for (int at = 0; at < count; at++) {
      int entry = entries[at];
      long lastNanos = series.lastNanos[entry];
      byte tag = series.lastTag(entry);
      if (lastNanos < minNanos) {
        continue;
      }
      if (lastNanos <= maxNanos && tag >= 0) {
        into.offer(series.keys[entry], lastNanos, tag, series.lastNumber(entry));
      } else {
        int last = decodeLatest(entry);
        if (last >= 0) {
          into.offer(
              series.keys[entry],
              decoded.times()[last],
              decoded.tags()[last],
              decoded.numbers()[last]);
        }
      }
    }
  }

  /** Returns where its latest point in the range is among the decoded, or a negative number. */
  private int decodeLatest(int entry) {
    long lastNanos = series.lastNanos[entry];
    decoded.clear();
    long fromNanos = series.chunks[entry] < 0 ? floorNanos(entry, maxNanos) : minNanos;
    read(entry, Math.max(minNanos, fromNanos), decoded);
    int last = decoded.size() - 1;
    if (last >= 0 && decoded.times()[last] == lastNanos) {
      series.rememberLast(entry, decoded.tags()[last], decoded.numbers()[last]);
    }
    return last;
  }

  @Override
  public void readBack(int entry, RecentFloats into) {
    LastPoints kept = lastPoints;
    if (kept == null || !kept.tryReadBack(entry, maxNanos, into)) {
      decodeBack(entry, into);
    }
  }

  private void decodeBack(int entry, RecentFloats into) {
    int first = decodeNeeded(entry, into.fromNanos());
    int cell = into.makeRoom(decoded.size() - first);
    long[] times = into.nanos();
    double[] values = into.values();
    for (int index = decoded.size() - 1; index >= first; index--) {
      times[--cell] = decoded.times()[index];
      values[cell] = decoded.floatAt(index);
    }
    into.take(cell, false);
  }

  /** As {@link #decodeNeeded} has left it. */
  Column decoded() {
    return decoded;
  }

  /** Decodes an entry's points from a time on, and returns the first that the reader needs. */
  int decodeNeeded(int entry, long fromNanos) {
    long lastNanos = series.lastNanos[entry];
    decoded.clear();
    if (lastNanos < fromNanos) {
      return 0;
    } else if (lastNanos > instantNanos) {
      boolean maySkip = series.chunks[entry] < 0 && instantNanos > fromNanos;
      long floorNanos = maySkip ? floorNanos(entry, instantNanos) : NO_POINT;
      read(entry, Math.max(floorNanos, fromNanos), decoded);
      int first = 0;
      while (first + 1 < decoded.size() && decoded.times()[first + 1] <= instantNanos) {
        first++;
      }
      return first;
    }
    byte tag = series.lastTag(entry);
    if (tag < 0) {
      return decodeLatest(entry);
    }
    decoded.extend(1);
    decoded.times()[0] = lastNanos;
    decoded.tags()[0] = tag;
    decoded.numbers()[0] = series.lastNumber(entry);
    return 0;
  }

  /** A time up to an instant at which an entry of several chunks has a point, or none. */
  private long floorNanos(int entry, long upToNanos) {
    long chunk = series.chunks[entry];
    if (series.lastNanos[entry] <= upToNanos) {
      return series.lastNanos[entry];
    }
    long floorNanos = NO_POINT;
    int key = (int) ~chunk;
    ChunkCursor cursor = readers().seek(key, minNanos);
    for (; FileScan.isAt(cursor, key, upToNanos); cursor.nextUpTo(key)) {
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
