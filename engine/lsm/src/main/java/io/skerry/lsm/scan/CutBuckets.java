package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.series.RollupMark;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.TimeRanges;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * What one series stores for the buckets that a delete takes, and that its tombstone leaves: the
 * notes on a pair's next samples and, below format level 5, points outside its range. An earlier
 * bucket's notes of stale markers in its range go too.
 */
final class CutBuckets {
  private final Map<Slice, long[]> left = new HashMap<>();
  private final NavigableSet<Long> hiddenNanos = new TreeSet<>();

  CutBuckets(Deletion deletion, boolean atStart, SeriesKey series, Copies copies) {
    Column column = new Column(false);
    copies
        .rollups()
        .forEach(
            (mark, stretches) -> {
              byte[] key = mark.after(series);
              TimeRanges taken =
                  deletion.addTo(
                      TimeRanges.NONE, new SeriesKey().set(series.metric(), key, 0, key.length));
              long from = Rollup.bucketStart(deletion.minNanos(), mark.resolutionMillis());
              long to = Rollup.bucketEnd(deletion.maxNanos(), mark.resolutionMillis());
              boolean hides =
                  mark.column() == RollupMark.Column.HIDES
                      && mark.readers().include(Selection.Use.POINTS);
              List<Stretch> side =
                  atStart
                      ? Stretch.within(stretches, from, deletion.minNanos() - 1)
                      : Stretch.within(stretches, deletion.minNanos(), to);
              var windows = new Windows(side, Copies.WINDOW_POINTS, ScanGuard.NONE);
              var outside = new LongSummaryStatistics();
              while (windows.next(column)) {
                for (int at = 0; at < column.size(); at++) {
                  long nanos = column.times()[at];
                  if (!taken.contains(nanos)) {
                    outside.accept(nanos);
                  }
                  if (hides) {
                    hiddenNanos.add(nanos + column.numbers()[at]);
                  }
                }
              }
              LongStream.Builder runs = LongStream.builder();
              if (atStart && mark.column() == RollupMark.Column.ENDS) {
                addNotesInto(deletion, Stretch.within(stretches, Long.MIN_VALUE, from - 1), runs);
              }
              if (outside.getCount() > 0) {
                runs.add(outside.getMin()).add(outside.getMax());
              }
              long[] bounds = runs.build().toArray();
              if (bounds.length > 0) {
                left.put(new Slice(key, series.length(), RollupMark.BYTES), bounds);
              }
            });
  }

  private static void addNotesInto(Deletion deletion, List<Stretch> notes, LongConsumer runs) {
    Column column = new Column(false);
    var windows = new Windows(notes, Copies.WINDOW_POINTS, ScanGuard.NONE);
    while (windows.next(column)) {
      for (int at = 0; at < column.size(); at++) {
        long nanos = column.times()[at];
        long markerNanos = nanos + column.numbers()[at];
        if (deletion.minNanos() <= markerNanos && markerNanos <= deletion.maxNanos()) {
          runs.accept(nanos);
          runs.accept(nanos);
        }
      }
    }
  }

  /** Under each mark, the first and the last time of each run of them. */
  Map<Slice, long[]> left() {
    return left;
  }

  /** The times of the raw samples that a pair's samples in those buckets hide. */
  NavigableSet<Long> hiddenNanos() {
    return hiddenNanos;
  }
}
