package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** A scan of a file. A piece is a chunk, and its handle is its run above its values' position. */
final class FileScan implements SourceScan {
  /** Files are under 2 GiB. */
  private static final int POSITION_BITS = 34;

  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;

  private final FileIndex index;
  private final Selection selection;
  private final int[] keys;
  private final List<String> metrics;
  private final ChunkReader chunks;
  private final ByteWriter keyBytes = new ByteWriter(96);

  static Optional<SourceScan> open(
      FileIndex index, PageSource pages, Selection selection, ScanGuard guard) {
    int[] keys = KeySelector.select(index.keys(), selection, guard);
    List<String> metrics = keys.length == 0 ? List.of() : selectMetrics(index, selection);
    return metrics.isEmpty()
        ? Optional.empty()
        : Optional.of(new FileScan(index, pages, selection, keys, metrics));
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
      FileIndex index, PageSource pages, Selection selection, int[] keys, List<String> metrics) {
    this.index = index;
    this.selection = selection;
    this.keys = keys;
    this.metrics = metrics;
    chunks = new ChunkReader(index, pages);
  }

  @Override
  public int keyCount() {
    return keys.length;
  }

  @Override
  public void key(int number, String metric, SeriesKey into) {
    keyBytes.reset();
    index.keys().appendKey(keys[number], keyBytes);
    into.set(metric, keyBytes.array(), 0, keyBytes.size());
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
    TimeRuns runs = index.runs();
    ChunkCursor cursor = chunks.cursor(blocks);
    int number = 0;
    while (number < keys.length) {
      int key = keys[number];
      cursor.seek(key, selection.minNanos());
      while (cursor.key() == key && runs.minNanos(cursor.run()) <= selection.maxNanos()) {
        long handle = (long) cursor.run() << POSITION_BITS | (cursor.valuesBit() & POSITION_MASK);
        sink.accept(number, handle, runs.maxNanos(cursor.run()));
        cursor.nextUpTo(key);
      }
      number++;
      if (number < keys.length && keys[number] < cursor.key()) {
        int found = Arrays.binarySearch(keys, number, keys.length, cursor.key());
        number = found >= 0 ? found : -found - 1;
      }
    }
  }

  @Override
  public void read(long handle, Column into) {
    int run = (int) (handle >>> POSITION_BITS);
    long valuesBit = handle & POSITION_MASK;
    chunks.read(run, valuesBit, selection.minNanos(), selection.maxNanos(), into);
  }
}
