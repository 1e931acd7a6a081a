package io.skerry.lsm.rollup;

import io.skerry.lsm.scan.StoredSeries;
import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.Selection;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.RollupRange;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** Rolls up what one kind of reader sees of one series. */
final class SeriesRollup {
  /** No more of an HA pair's samples after a time depend on those before it. */
  private static final int NEIGHBOURS_MAX = 256;

  /** A larger value could overflow a bucket's sums, so it stays a point, and parts its bucket. */
  private static final double SUMMED_MAX = 1e290;

  private final StoredSeries series;
  private final RollupRange range;
  private final long[] dueNanos;
  private final long endNanos;
  private final long takenThroughNanos;
  private final Selection asked;
  private final StoredSeries.Reading reading;
  private RollupColumns columns = new RollupColumns();
  private long readThroughNanos = Long.MIN_VALUE;
  private boolean done;
  private final OpenBucket open = new OpenBucket();
  private long openMillis;
  private long openThroughNanos = Long.MIN_VALUE;

  /** The times of the first points that show from the end on. */
  private final NavigableSet<Long> shownNext = new TreeSet<>();

  /** Those of them that are stale markers, and not rolled up. */
  private final LongStream.Builder markersNext = LongStream.builder();

  /** The other raw ones. */
  private final Points samplesNext = new Points();

  /** By its end, a time within each bucket that may count polls twice. */
  private final SortedMap<Long, Long> doubted = new TreeMap<>();

  private final boolean notesShown;

  SeriesRollup(
      StoredSeries series,
      RollupRange range,
      Selection.Use use,
      long pairReachNanos,
      boolean notesShown) {
    this.notesShown = notesShown;
    this.series = series;
    this.range = range;
    dueNanos = range.dueNanos(series.key());
    endNanos = range.endNanos(series.key());
    takenThroughNanos = series.throughBucket(endNanos - 1);
    long reachNanos = series.dependsOnUse() ? pairReachNanos : 0;
    asked =
        Selection.of()
            .between(range.minNanos(), Math.max(takenThroughNanos, endNanos - 1 + reachNanos))
            .withUse(use);
    reading = series.read(asked);
  }

  boolean isDone() {
    return done;
  }

  /** The next of its rollups, which take about so much heap unless they are the last. */
  RollupColumns next(long heapBytes) {
    columns = new RollupColumns();
    while (!done && columns.heapBytes() <= heapBytes) {
      done =
          !reading.next(this::addPart)
              || (shownNext.size() == NEIGHBOURS_MAX && readThroughNanos > takenThroughNanos);
      if (done) {
        finish();
      }
    }
    return columns;
  }

  private void finish() {
    open.close(openMillis, columns);
    series.doubtedBuckets(asked.between(range.minNanos(), endNanos - 1)).forEach(this::doubt);
    for (long nanos : doubted.values()) {
      columns.addNote(resolutionAt(nanos), RollupMark.Column.DOUBTED, nanos, 1);
    }
    if (!series.dependsOnUse()) {
      return;
    }
    long knownThrough = shownNext.size() < NEIGHBOURS_MAX ? asked.maxNanos() : shownNext.last();
    Selection next = asked.between(endNanos, knownThrough);
    Points alone = series.firstShownAfter(new Points(), next, NEIGHBOURS_MAX);
    if (notesShown && lacksAny(alone)) {
      Points words = series.neighboursBefore(next, range.minNanos());
      for (int at = 0; at < words.size(); at++) {
        long nanos = words.timestamps()[at];
        columns.addNote(
            resolutionAt(nanos), RollupMark.Column.NEIGHBOURS, nanos, words.values()[at]);
      }
      // Deletes and exports find twins by the other readers' notes.
      alone =
          asked.use().isOfCounters() ? series.firstShownAfter(words, next, NEIGHBOURS_MAX) : alone;
    }
    keepDifferences(alone);
  }

  /** Stores how the points after the end show otherwise for those before it. */
  private void keepDifferences(Points alone) {
    long[] wouldShow = Arrays.copyOf(alone.timestamps(), alone.size());
    long resolution = resolutionAt(endNanos - 1);
    long[] hidden = LongStream.of(wouldShow).filter(nanos -> !shownNext.contains(nanos)).toArray();
    columns.addLater(resolution, RollupMark.Column.HIDES, endNanos, hidden);

    long[] ends =
        markersNext.build().filter(nanos -> Arrays.binarySearch(wouldShow, nanos) < 0).toArray();
    columns.addLater(resolution, RollupMark.Column.ENDS, endNanos, ends);
  }

  /** Whether any of the next samples would not show as it does. */
  private boolean lacksAny(Points alone) {
    for (int at = 0; at < samplesNext.size(); at++) {
      int found =
          Arrays.binarySearch(alone.timestamps(), 0, alone.size(), samplesNext.timestamps()[at]);
      if (found >= 0
          ? alone.values()[found] != samplesNext.values()[at]
          : ~found < NEIGHBOURS_MAX) {
        return true;
      }
    }
    return false;
  }

  private void addPart(Points points, List<Bucket> buckets) {
    int at = 0;
    for (Bucket bucket : buckets) {
      for (; at < points.size() && points.timestamps()[at] < bucket.lastNanos(); at++) {
        addPoint(points, at);
      }
      add(bucket);
    }
    for (; at < points.size(); at++) {
      addPoint(points, at);
    }
  }

  private void doubt(long nanos) {
    doubted.merge(Rollup.bucketEnd(nanos, resolutionAt(nanos)), nanos, Math::max);
  }

  private void addPoint(Points points, int at) {
    if (notesShown && series.metRarePolls() && points.timestamps()[at] < endNanos) {
      doubt(points.timestamps()[at]);
    }
    add(Bucket.ofPoint(0, points.timestamps()[at], points.kinds()[at], points.values()[at]));
  }

  private void add(Bucket piece) {
    readThroughNanos = piece.lastNanos();
    long ownMillis = piece.resolutionMillis();
    if (piece.lastNanos() >= endNanos) {
      keepAsItIs(piece);
    } else if (piece.lastKind() != Points.STRING) {
      long dueMillis = resolutionAt(piece.lastNanos());
      moveTo(
          piece.lastNanos(), ownMillis == 0 || dueMillis % ownMillis == 0 ? dueMillis : ownMillis);
      if (Math.abs(piece.last()) > SUMMED_MAX) {
        open.close(openMillis, columns);
        columns.add(openMillis, piece);
      } else {
        open.add(piece);
      }
    }
  }

  /** Joined with earlier points, a piece after the end could come to lie around a raw one. */
  private void keepAsItIs(Bucket piece) {
    long ownMillis = piece.resolutionMillis();
    if (ownMillis > 0
        && piece.firstNanos()
            <= Math.min(range.maxNanos(), Rollup.bucketEnd(endNanos - 1, ownMillis))) {
      open.close(openMillis, columns);
      columns.add(ownMillis, piece);
    }
    if (shownNext.size() < NEIGHBOURS_MAX) {
      shownNext.add(piece.lastNanos());
      if (ownMillis == 0 && piece.isStaleMarker()) {
        markersNext.add(piece.lastNanos());
      } else if (ownMillis == 0 && piece.lastKind() != Points.STRING) {
        samplesNext.add(piece.lastNanos(), piece.lastKind(), piece.lastBits());
      }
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
