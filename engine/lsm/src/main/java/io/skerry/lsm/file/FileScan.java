package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.lsm.scan.Stretch;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A scan of a file. A piece is a chunk, and its handle is its run above its values' position. After
 * a series' first few chunks, all the rest are one piece, its <em>tail</em>, so that the list of
 * pieces does not grow with the length of a series. A tail's handle is negative.
 */
final class FileScan implements SourceScan {
  /** Files are under 2 GiB. */
  private static final int POSITION_BITS = 34;

  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;

  private static final int CHUNKS_BEFORE_TAIL = 8;

  private static final int TAIL_HEAP_BYTES = 48;

  /** The readers' own arrays, and the pages that they hold on to. */
  private static final int READERS_HEAP_BYTES = 96 << 10;

  private final FileIndex index;
  private final PageSource pages;
  private final ScanGuard guard;
  private final Selection selection;

  /** The file's number for each selected key, or null if all are selected. */
  private final int @Nullable [] keys;

  private final ChunkReader chunks;
  private final KeyIndex keyIndex;

  /** Those of the metric that was listed last. */
  private final List<Tail> tails = new ArrayList<>();

  private final Reservation tailMemory;
  private SelectedMetrics metrics;
  private int batchStart;
  private int batchEnd;

  static Optional<SourceScan> open(
      FileIndex index, PageSource pages, Selection selection, ScanGuard guard) {
    if (index.keyCount() == 0 || !new SelectedMetrics(index, pages, selection, guard).next()) {
      return Optional.empty();
    }
    KeyIndex keyIndex = new KeyIndex(index, pages);
    int[] keys = keyIndex.select(selection, new MetricKeys(index, pages, selection, guard), guard);
    if (keys != null && keys.length == 0) {
      return Optional.empty();
    }
    guard.reserve(Math.min(READERS_HEAP_BYTES, 4096L + index.pageOffset(index.pageCount())));
    return Optional.of(new FileScan(index, pages, keyIndex, selection, guard, keys));
  }

  private FileScan(
      FileIndex index,
      PageSource pages,
      KeyIndex keyIndex,
      Selection selection,
      ScanGuard guard,
      int @Nullable [] keys) {
    this.index = index;
    this.pages = pages;
    this.selection = selection;
    this.guard = guard;
    this.keys = keys;
    this.keyIndex = keyIndex;
    chunks = new ChunkReader(index, pages, guard);
    metrics = new SelectedMetrics(index, pages, selection, guard);
    tailMemory = new Reservation(guard);
  }

  @Override
  public boolean hasCopies() {
    return keyIndex.mayHaveCopies() && SourceScan.super.hasCopies();
  }

  @Override
  public int keyCount() {
    return keys == null ? index.keyCount() : keys.length;
  }

  @Override
  public int storedKeyCount() {
    return index.keyCount();
  }

  @Override
  public int storedNumber(int number) {
    return keys == null ? number : keys[number];
  }

  @Override
  public void key(int number, String metric, SeriesKey into) {
    StringCursor key = keyIndex.key(storedNumber(number));
    into.set(metric, key.bytes(), 0, key.length());
  }

  /** A file's keys are in order. */
  @Override
  public void sortKeys() {}

  @Override
  public void startBatch(int from, int to) {
    batchStart = from;
    batchEnd = to;
    metrics = new SelectedMetrics(index, pages, selection, guard);
  }

  @Override
  public @Nullable Slice nextMetric() {
    return batchStart < batchEnd && metrics.next() ? metrics.name() : null;
  }

  @Override
  public void listPieces(PieceSink sink) {
    Blocks blocks = metrics.blocks();
    tails.clear();
    // A search for the latest point skips pieces by their times, so it wants each chunk apart.
    int chunksMax =
        selection.need() == Selection.Need.LATEST_NUMBER ? Integer.MAX_VALUE : CHUNKS_BEFORE_TAIL;
    ChunkCursor cursor = chunks.cursor(blocks);
    for (int number = batchStart; number < batchEnd; number = firstFrom(number + 1, cursor.key())) {
      int key = storedNumber(number);
      cursor.seek(key, selection.minNanos());
      for (int listed = 0; isAt(cursor, key, selection.maxNanos()); listed++) {
        if (listed == chunksMax) {
          tailMemory.growTo(TAIL_HEAP_BYTES * (tails.size() + 1L));
          sink.accept(number, ~tails.size(), selection.maxNanos());
          tails.add(new Tail(blocks, key, cursor.times().minNanos()));
          break;
        }
        sink.accept(number, handle(cursor), cursor.times().maxNanos());
        cursor.nextUpTo(key);
      }
    }
  }

  /** The first number from this one on whose key is not below the given key. */
  private int firstFrom(int number, int key) {
    if (keys == null) {
      return Math.max(number, key);
    } else if (number == batchEnd || keys[number] >= key) {
      return number;
    }
    int found = Arrays.binarySearch(keys, number, batchEnd, key);
    return found >= 0 ? found : -found - 1;
  }

  private static boolean isAt(ChunkCursor cursor, int key, long maxNanos) {
    return cursor.key() == key && cursor.times().minNanos() <= maxNanos;
  }

  @Override
  public boolean read(long handle, int weightMax, Column into) {
    if (handle < 0) {
      Tail tail = tails.get((int) ~handle);
      return tail.read(tail.minNanos, selection.maxNanos(), weightMax, into);
    }
    return readChunk(handle, selection.minNanos(), selection.maxNanos(), weightMax, into);
  }

  private static long handle(ChunkCursor cursor) {
    return (long) cursor.run() << POSITION_BITS | (cursor.valuesBit() & POSITION_MASK);
  }

  private boolean readChunk(long handle, long fromNanos, long toNanos, int weightMax, Column into) {
    int run = (int) (handle >>> POSITION_BITS);
    return chunks.read(run, handle & POSITION_MASK, fromNanos, toNanos, weightMax, into);
  }

  @Override
  public List<Stretch> split(long handle, int points) {
    if (handle < 0) {
      return tails.get((int) ~handle).split(points);
    }
    TimeRuns times = chunks.times((int) (handle >>> POSITION_BITS));
    return List.of(
        new Stretch(
            Math.max(times.minNanos(), selection.minNanos()),
            Math.min(times.maxNanos(), selection.maxNanos()),
            (from, to, weightMax, into) -> readChunk(handle, from, to, weightMax, into)));
  }

  /** One series' chunks from a time on, which are looked up each time they are read. */
  private final class Tail implements Stretch.Reader {
    private final Blocks blocks;
    private final int key;
    private final long minNanos;

    Tail(Blocks blocks, int key, long minNanos) {
      this.blocks = blocks;
      this.key = key;
      this.minNanos = minNanos;
    }

    @Override
    public boolean read(long fromNanos, long toNanos, int weightMax, Column into) {
      ChunkCursor cursor = chunks.cursor(blocks);
      for (cursor.seek(key, fromNanos); isAt(cursor, key, toNanos); cursor.nextUpTo(key)) {
        if (!readChunk(handle(cursor), fromNanos, toNanos, weightMax, into)) {
          return false;
        }
        guard.admitPoints(into.weight());
      }
      return true;
    }

    List<Stretch> split(int points) {
      long maxNanos = selection.maxNanos();
      List<Stretch> stretches = new ArrayList<>();
      ChunkCursor cursor = chunks.cursor(blocks);
      cursor.seek(key, minNanos);
      while (isAt(cursor, key, maxNanos)) {
        long first = cursor.times().minNanos();
        long last = first;
        for (int count = 0; count < points && isAt(cursor, key, maxNanos); cursor.nextUpTo(key)) {
          count += cursor.times().count();
          last = cursor.times().maxNanos();
        }
        stretches.add(new Stretch(first, Math.min(last, maxNanos), this));
        guard.admitPoints(stretches.size());
      }
      return stretches;
    }
  }
}
