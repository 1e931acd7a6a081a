package io.skerry.lsm.rollup;

import io.skerry.lsm.scan.StoredSeries;
import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.RollupRange;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** Rolls up what one kind of reader sees of one series. */
final class SeriesRollup {
  /** No more of an HA pair's samples after a time depend on those before it. */
  private static final int NEIGHBOURS_MAX = 256;

  /** A larger value could overflow a bucket's sums, so it stays a point, and parts its bucket. */
  private static final double SUMMED_MAX = 1e290;

  private final RollupRange range;
  private final long[] dueNanos;
  private final long endNanos;
  private final RollupColumns columns = new RollupColumns();
  private final OpenBucket open = new OpenBucket();
  private long openMillis;
  private long openThroughNanos = Long.MIN_VALUE;

  /** The times of the first points that show from the end on. */
  private final NavigableSet<Long> shownNext = new TreeSet<>();

  private SeriesRollup(StoredSeries series, RollupRange range) {
    this.range = range;
    dueNanos = range.dueNanos(series.key());
    endNanos = range.endNanos(series.key());
  }

  static RollupColumns of(
      StoredSeries series, RollupRange range, Selection.Use use, long pairReachNanos) {
    return new SeriesRollup(series, range)
        .run(series, use, series.dependsOnUse() ? pairReachNanos : 0);
  }

  private RollupColumns run(StoredSeries series, Selection.Use use, long reachNanos) {
    long takenThrough = Rollup.bucketEnd(endNanos - 1, series.coarsestMillis());
    Selection asked =
        Selection.of().between(range.minNanos(), Math.max(takenThrough, endNanos - 1 + reachNanos));
    series.read(
        asked.withUse(use),
        (points, buckets) -> {
          add(points, buckets);
          return shownNext.size() < NEIGHBOURS_MAX
              || points.size() == 0
              || points.timestamps()[points.size() - 1] <= takenThrough;
        });
    open.close(openMillis, columns);
    if (reachNanos > 0) {
      long knownThrough = shownNext.size() < NEIGHBOURS_MAX ? asked.maxNanos() : shownNext.last();
      keepHidden(
          series.firstShownAlone(
              asked.between(endNanos, knownThrough).withUse(use), NEIGHBOURS_MAX));
    }
    return columns;
  }

  private void keepHidden(long[] wouldShow) {
    long[] hidden = LongStream.of(wouldShow).filter(nanos -> !shownNext.contains(nanos)).toArray();
    for (int at = 0; at < hidden.length; at++) {
      columns.addHiding(resolutionAt(endNanos - 1), endNanos - hidden.length + at, hidden[at]);
    }
  }

  private void add(Points points, List<Bucket> buckets) {
    int at = 0;
    for (Bucket bucket : buckets) {
      for (; at < points.size() && points.timestamps()[at] < bucket.lastNanos(); at++) {
        addPoint(points, at);
      }
      addBucket(bucket);
    }
    for (; at < points.size(); at++) {
      addPoint(points, at);
    }
  }

  private void addPoint(Points points, int at) {
    long nanos = points.timestamps()[at];
    if (nanos < endNanos) {
      moveTo(nanos, resolutionAt(nanos));
      if (points.kinds()[at] == Points.FLOAT && Math.abs(points.number(at)) > SUMMED_MAX) {
        open.close(openMillis, columns);
        columns.addPoint(openMillis, nanos, Points.FLOAT, points.values()[at]);
      } else {
        open.add(points, at);
      }
    } else if (shownNext.size() < NEIGHBOURS_MAX) {
      shownNext.add(nanos);
    }
  }

  private void addBucket(Bucket bucket) {
    long nanos = bucket.lastNanos();
    if (nanos < endNanos) {
      moveTo(nanos, Math.max(bucket.resolutionMillis(), resolutionAt(nanos)));
      open.add(bucket);
      return;
    }

    if (nanos <= range.maxNanos()
        && Rollup.bucketStart(nanos, bucket.resolutionMillis()) < endNanos) {
      // Joined with earlier points, it could come to lie around a raw one that stays.
      open.close(openMillis, columns);
      columns.addBucket(bucket);
    }
  }

  private long resolutionAt(long nanos) {
    int level = dueNanos.length - 1;
    while (nanos >= dueNanos[level]) {
      level--;
    }
    return range.cutoffs().levels().get(level).resolutionMillis();
  }

  private void moveTo(long nanos, long resolutionMillis) {
    if (nanos > openThroughNanos || resolutionMillis != openMillis) {
      open.close(openMillis, columns);
      openMillis = resolutionMillis;
      openThroughNanos = Rollup.bucketEnd(nanos, resolutionMillis);
    }
  }
}
