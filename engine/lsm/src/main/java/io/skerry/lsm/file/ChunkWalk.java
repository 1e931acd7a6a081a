package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.Source;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One thread's walk over the chunks of the series that some matchers select, metric by metric. It
 * reads their times, and no values. The selected keys are numbered from 0.
 */
public final class ChunkWalk {
  /** The readers' own arrays, and the pages that they hold on to. */
  private static final int HEAP_BYTES = 96 << 10;

  /** Passing a chunk is this many times cheaper than matching up a key. */
  private static final int CHUNKS_PER_KEY = 8;

  private static final int CHUNKS_PER_REPORT = 4096;

  private final FileIndex index;
  private final PageSource pages;
  private final Selection selection;
  private final ScanGuard guard;
  private final KeyIndex keyIndex;
  private final ChunkReader chunks;

  /** The file's number for each selected key, or null if all are selected. */
  private final int @Nullable [] keys;

  private SelectedMetrics metrics;
  private long passed;

  /** Receives chunks in order of key and time. */
  @FunctionalInterface
  public interface Visitor {
    /** Chunks with one {@code run} have the same times. Returns whether to go on. */
    boolean visit(int keyNumber, int run);
  }

  /** The selection's range of time plays no part. */
  public ChunkWalk(FileIndex index, PageSource pages, Selection selection, ScanGuard guard) {
    this.index = index;
    this.pages = pages;
    this.selection = selection;
    this.guard = guard;
    guard.reserve(Math.min(HEAP_BYTES, index.pageOffset(index.pageCount())));
    keyIndex = new KeyIndex(index, pages);
    chunks = new ChunkReader(index, pages, guard);
    keys =
        keyIndex.select(
            selection,
            new MetricKeys(index, pages, MetricExtent.Cache.NONE, selection, guard),
            guard);
    metrics = new SelectedMetrics(index, pages, selection, guard);
  }

  public int keyCount() {
    return keys == null ? index.keyCount() : keys.length;
  }

  public Source wholeFile() {
    return index.source(pages);
  }

  public int storedKeyCount() {
    return index.keyCount();
  }

  /** The file's keys have no more distinct labels than this. */
  public int labelsBound() {
    return index.keyCount() + index.keys().terms().count();
  }

  /** Points {@code into} at a selected key. The bytes are valid until the next call. */
  public SeriesKey key(int number, String metric, SeriesKey into) {
    StringCursor key = keyIndex.key(keys == null ? number : keys[number]);
    return into.set(metric, key.bytes(), 0, key.length());
  }

  /** Goes back to before the first metric. */
  public void rewind() {
    metrics = new SelectedMetrics(index, pages, selection, guard);
  }

  /** The next selected metric's name, which is valid until the next call, or null at the end. */
  public @Nullable Slice nextMetric() {
    return keyCount() > 0 && metrics.next() ? metrics.name() : null;
  }

  /** Visits the current metric's chunks for a range of keys. Returns false if it was stopped. */
  public boolean visitChunks(int from, int to, Visitor visitor) {
    ChunkCursor cursor = chunks.cursor(metrics.blocks());
    for (int number = from; number < to; number = Math.max(number + 1, firstFrom(cursor.key()))) {
      int key = keys == null ? number : keys[number];
      for (cursor.seek(key, Long.MIN_VALUE); cursor.key() == key; cursor.nextUpTo(key)) {
        if (++passed % CHUNKS_PER_REPORT == 0) {
          guard.admitKeys(CHUNKS_PER_REPORT / CHUNKS_PER_KEY);
        }
        if (!visitor.visit(number, cursor.run())) {
          return false;
        }
      }
    }
    return true;
  }

  /** The first number whose key is not below the given one. */
  private int firstFrom(int key) {
    int found = keys == null ? key : Arrays.binarySearch(keys, key);
    return found >= 0 ? found : -found - 1;
  }

  /** A run's times, until the walk goes on or another is asked for. */
  public TimeRuns times(int run) {
    return chunks.times(run);
  }
}
