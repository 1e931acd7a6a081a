package io.skerry.lsm.file;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.lsm.scan.Stretch;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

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

  private final FileIndex index;
  private final ScanGuard guard;
  private final Selection selection;
  private final int[] keys;
  private final List<String> metrics;
  private final ChunkReader chunks;
  private final KeyIndex keyIndex;

  /** Those of the metric that was listed last. */
  private final List<Tail> tails = new ArrayList<>();

  static Optional<SourceScan> open(
      FileIndex index, PageSource pages, Selection selection, ScanGuard guard) {
    List<String> metrics = selectMetrics(index, selection);
    if (metrics.isEmpty()) {
      return Optional.empty();
    }
    KeyIndex keyIndex = new KeyIndex(index, pages);
    int[] keys = keyIndex.select(selection, guard);
    return keys.length == 0
        ? Optional.empty()
        : Optional.of(
            new FileScan(
                index,
                new ChunkReader(index, pages, guard),
                keyIndex,
                selection,
                guard,
                keys,
                metrics));
  }

  private static List<String> selectMetrics(FileIndex index, Selection selection) {
    Collection<String> candidates = index.metrics().keySet();
    for (Matcher matcher : selection.matchers()) {
      List<String> required = matcher.onMetricName() ? matcher.requiredValues() : null;
      candidates = required == null ? candidates : required;
    }
    List<String> selected = new ArrayList<>();
    for (String metric : candidates) {
      if (index.metrics().containsKey(metric) && selection.matchesMetric(metric)) {
        selected.add(metric);
      }
    }
    return selected;
  }

  private FileScan(
      FileIndex index,
      ChunkReader chunks,
      KeyIndex keyIndex,
      Selection selection,
      ScanGuard guard,
      int[] keys,
      List<String> metrics) {
    this.index = index;
    this.selection = selection;
    this.guard = guard;
    this.keys = keys;
    this.metrics = metrics;
    this.chunks = chunks;
    this.keyIndex = keyIndex;
  }

  @Override
  public int keyCount() {
    return keys.length;
  }

  @Override
  public void key(int number, String metric, SeriesKey into) {
    StringCursor key = keyIndex.key(keys[number]);
    into.set(metric, key.bytes(), 0, key.length());
  }

  @Override
  public Collection<String> metrics() {
    return metrics;
  }

  @Override
  public void listPieces(String metric, PieceSink sink) {
    Blocks blocks = index.metrics().get(metric);
    if (blocks == null) {
      return;
    }

    tails.clear();
    // A search for the latest point skips pieces by their times, so it wants each chunk apart.
    int chunksMax =
        selection.need() == Selection.Need.LATEST_NUMBER ? Integer.MAX_VALUE : CHUNKS_BEFORE_TAIL;
    ChunkCursor cursor = chunks.cursor(blocks);
    int number = 0;
    while (number < keys.length) {
      int key = keys[number];
      cursor.seek(key, selection.minNanos());
      for (int listed = 0; isAt(cursor, key, selection.maxNanos()); listed++) {
        if (listed == chunksMax) {
          sink.accept(number, ~tails.size(), selection.maxNanos());
          tails.add(new Tail(blocks, key, cursor.times().minNanos()));
          break;
        }
        sink.accept(number, handle(cursor), cursor.times().maxNanos());
        cursor.nextUpTo(key);
      }
      number++;
      if (number < keys.length && keys[number] < cursor.key()) {
        int found = Arrays.binarySearch(keys, number, keys.length, cursor.key());
        number = found >= 0 ? found : -found - 1;
      }
    }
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
