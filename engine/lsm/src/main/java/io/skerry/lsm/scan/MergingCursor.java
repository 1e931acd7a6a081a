package io.skerry.lsm.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Yields each series of several sources once: a batch of keys at a time, and within it a metric at
 * a time. The keys of a batch are matched up once, and from then on a series is a number.
 */
public final class MergingCursor implements SeriesCursor {
  private static final SeriesCursor EMPTY =
      new SeriesCursor() {
        @Override
        public boolean next() {
          return false;
        }

        @Override
        public SeriesKey key() {
          throw new IllegalStateException("no current series");
        }

        @Override
        public Points points() {
          throw new IllegalStateException("no current series");
        }
      };

  private final List<SourceScan> scans;

  private final Selection.Need need;
  private final ScanGuard guard;
  private final KeyBatches batches;

  /** Each source's next metric in the batch, or null if it has no more. */
  private final @Nullable Slice[] nextMetrics;

  private final Pieces pieces;
  private final IntList chain = new IntList();
  private final Column column = new Column();
  private final SeriesKey key = new SeriesKey();
  private final Points points = new Points();

  /** A chunk stores a repeated string once, and so must its decoded form. */
  private final Map<Long, String> strings = new HashMap<>();

  private String metric = "";
  private int nextSeries;

  /** Null unless the current series is in parts. */
  private @Nullable Windows windows;

  /** Opens a scan over sources given oldest first: a later source's point replaces an earlier's. */
  public static SeriesCursor open(List<Source> sources, Selection selection, ScanGuard guard) {
    List<SourceScan> scans = new ArrayList<>();
    for (Source source : sources) {
      Optional<SourceScan> scan = source.scan(selection, guard);
      if (scan.isPresent()) {
        guard.admitKeys(scan.get().keyCount());
        scans.add(scan.get());
      }
    }
    return scans.isEmpty() ? EMPTY : new MergingCursor(scans, selection.need(), guard);
  }

  private MergingCursor(List<SourceScan> scans, Selection.Need need, ScanGuard guard) {
    this.scans = scans;
    this.need = need;
    this.guard = guard;
    batches = new KeyBatches(scans, guard);
    nextMetrics = new Slice[scans.size()];
    pieces = new Pieces(guard);
  }

  @Override
  public boolean next() {
    do {
      while (nextSeries < pieces.series().size()) {
        int series = pieces.series().get(nextSeries++);
        if (load(series)) {
          batches.key(series, metric, key);
          return true;
        }
      }
    } while (startMetric() || startBatch());
    return false;
  }

  private boolean startBatch() {
    if (!batches.next()) {
      return false;
    }
    Arrays.setAll(nextMetrics, source -> scans.get(source).nextMetric());
    return true;
  }

  /** Lists the pieces of the batch's next metric, or returns false if it has none. */
  private boolean startMetric() {
    Slice lowest = null;
    for (Slice name : nextMetrics) {
      if (name != null && (lowest == null || Slice.compare(name, lowest) < 0)) {
        lowest = name;
      }
    }
    if (lowest == null) {
      return false;
    }
    Slice name = Slice.of(lowest.toArray());
    metric = new String(name.array(), UTF_8);
    nextSeries = 0;
    pieces.clear(batches.size());
    for (int source = 0; source < scans.size(); source++) {
      if (name.equals(nextMetrics[source])) {
        listPieces(source);
      }
    }
    return true;
  }

  private void listPieces(int source) {
    guard.check();
    SourceScan scan = scans.get(source);
    scan.listPieces(
        (key, handle, maxNanos) ->
            pieces.add(batches.number(source, key), source, handle, maxNanos));
    nextMetrics[source] = scan.nextMetric();
  }

  /** Fills in the points, and says whether the series is to be yielded. */
  private boolean load(int series) {
    points.clear();
    windows = null;
    switch (need) {
      case ALL_POINTS -> loadAll(series, guard.partPoints());
      case LATEST_NUMBER -> loadLatest(series);
      case LABELS -> {
        return true;
      }
    }
    return points.size() > 0;
  }

  private void loadAll(int series, int weightMax) {
    chain.clear();
    for (int piece = pieces.newest(series); piece != Pieces.NONE; piece = pieces.earlier(piece)) {
      chain.add(piece);
    }
    column.clear();
    for (int index = chain.size() - 1; index >= 0; index--) {
      int piece = chain.get(index);
      if (!scans.get(pieces.source(piece)).read(pieces.handle(piece), weightMax, column)) {
        loadInParts();
        return;
      }
      guard.admitPoints(column.weight());
      if ((index & 63) == 63) {
        guard.check();
      }
    }
    column.resolve();
    emit(0, column.size());
  }

  private void loadInParts() {
    List<Stretch> stretches = new ArrayList<>();
    for (int index = chain.size() - 1; index >= 0; index--) {
      int piece = chain.get(index);
      SourceScan scan = scans.get(pieces.source(piece));
      stretches.addAll(scan.split(pieces.handle(piece), Math.ceilDiv(guard.partPoints(), 2)));
    }
    windows = new Windows(stretches, guard);
    nextPart();
  }

  @Override
  public boolean nextPart() {
    if (windows == null || !windows.next(column)) {
      return false;
    }
    emit(0, column.size());
    return true;
  }

  @Override
  public void rewind() {
    if (windows != null) {
      windows.rewind();
      nextPart();
    }
  }

  /**
   * Reads pieces from the newest write back, and skips those that cannot hold a later point. A
   * string on top may hide a number in any older piece, so it sends the series the long way.
   */
  private void loadLatest(int series) {
    for (int piece = pieces.newest(series); piece != Pieces.NONE; piece = pieces.earlier(piece)) {
      boolean found = points.size() > 0;
      if (found && pieces.maxNanos(piece) <= points.timestamps()[0]) {
        continue;
      }
      column.clear();
      scans.get(pieces.source(piece)).readLatest(pieces.handle(piece), column);
      column.resolve();
      int last = column.size() - 1;
      if (last >= 0 && (!found || column.times()[last] > points.timestamps()[0])) {
        if (column.tags()[last] == Values.STRING) {
          loadAll(series, Integer.MAX_VALUE);
          return;
        }
        emit(last, 1);
      }
    }
  }

  private void emit(int from, int count) {
    strings.clear();
    points.reserve(count);
    points.setSize(count);
    System.arraycopy(column.times(), from, points.timestamps(), 0, count);
    long[] numbers = column.numbers();
    byte[] tags = column.tags();
    long[] values = points.values();
    byte[] kinds = points.kinds();
    for (int index = 0; index < count; index++) {
      int tag = tags[from + index];
      long number = numbers[from + index];
      if (tag <= Values.MAX_SCALE) {
        kinds[index] = Points.FLOAT;
        values[index] = Double.doubleToRawLongBits(Values.toDouble(number, tag));
      } else if (tag == Values.STRING) {
        points.setString(index, strings.computeIfAbsent(number, this::string));
      } else {
        kinds[index] =
            tag == Values.INTEGER
                ? Points.INTEGER
                : tag == Values.DOUBLE ? Points.FLOAT : Points.UNSIGNED;
        values[index] = number;
      }
    }
  }

  private String string(long span) {
    return new String(
        column.text().array(), Column.textOffset(span), Column.textLength(span), UTF_8);
  }

  @Override
  public SeriesKey key() {
    return key;
  }

  @Override
  public Points points() {
    return points;
  }
}
