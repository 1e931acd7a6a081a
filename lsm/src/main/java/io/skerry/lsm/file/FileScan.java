package io.skerry.lsm.file;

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
  private final KeyIndex keyIndex;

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
            new FileScan(index, new ChunkReader(index, pages), keyIndex, selection, keys, metrics));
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
      int[] keys,
      List<String> metrics) {
    this.index = index;
    this.selection = selection;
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

    ChunkCursor cursor = chunks.cursor(blocks);
    int number = 0;
    while (number < keys.length) {
      int key = keys[number];
      cursor.seek(key, selection.minNanos());
      while (cursor.key() == key && cursor.times().minNanos() <= selection.maxNanos()) {
        long handle = (long) cursor.run() << POSITION_BITS | (cursor.valuesBit() & POSITION_MASK);
        sink.accept(number, handle, cursor.times().maxNanos());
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
