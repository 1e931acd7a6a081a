package io.skerry.lsm.scan;

import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.RollupMark.Column;
import io.skerry.series.Selection;
import io.skerry.series.retention.Rollup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Reads the columns of one series' rollups, as one kind of reader sees them. */
final class StoredRollups {
  /** Walks along one column, beside that of the counts. */
  private static final class Field {
    final Points points;
    final boolean needed;
    int at = -1;

    Field(Points points, boolean needed) {
      this.points = points;
      this.needed = needed;
    }

    /** Moves to the last point of a range. False if it has none, and is needed. */
    boolean seek(long minNanos, long maxNanos) {
      while (at + 1 < points.size() && points.timestamps()[at + 1] <= maxNanos) {
        at++;
      }
      return !needed || (at >= 0 && nanos() >= minNanos);
    }

    long nanos() {
      return points.timestamps()[at];
    }

    double value() {
      return needed ? points.number(at) : Double.NaN;
    }
  }

  private final Map<RollupMark, List<Stretch>> columns;
  private final Set<Column> needed;
  private final Function<List<Stretch>, Parts> reader;
  private long finestMillis = Rollup.RESOLUTION_MILLIS_MAX;
  private long coarsestMillis = Rollup.RESOLUTION_MILLIS_MIN;

  /** Besides the columns that it is given, it always reads the counts and the first points. */
  StoredRollups(
      Map<RollupMark, List<Stretch>> all,
      Selection.Use use,
      Set<Column> needed,
      Function<List<Stretch>, Parts> reader) {
    columns = new LinkedHashMap<>(all);
    columns.keySet().removeIf(mark -> !mark.readers().include(use));
    this.needed = needed;
    this.reader = reader;
    for (RollupMark mark : columns.keySet()) {
      finestMillis = Math.min(finestMillis, mark.resolutionMillis());
      coarsestMillis = Math.max(coarsestMillis, mark.resolutionMillis());
    }
  }

  static Set<Column> neededBy(Selection.Use use) {
    return switch (use) {
      case POINTS, REMOVAL, INSTANTS, TRENDS -> EnumSet.of(Column.LAST);
      case COUNTERS -> EnumSet.of(Column.LAST, Column.FALLS);
      case SUMS -> EnumSet.of(Column.SUM);
      case MINIMA -> EnumSet.of(Column.MIN);
      case MAXIMA -> EnumSet.of(Column.MAX);
    };
  }

  long coarsestMillis() {
    return coarsestMillis;
  }

  /** Where a range from a time on ends, between buckets, if it is to have about so many of them. */
  long sliceEnd(long fromNanos, int buckets) {
    long firstNanos = Long.MAX_VALUE;
    if (buckets < Integer.MAX_VALUE) {
      for (List<Stretch> column : columns.values()) {
        for (Stretch stretch : Stretch.within(column, fromNanos, firstNanos)) {
          firstNanos = Math.min(firstNanos, stretch.minNanos());
        }
      }
    }
    long lengthNanos = TimeUnit.MILLISECONDS.toNanos(buckets * finestMillis);
    return Rollup.bucketEnd(Timelines.after(firstNanos, lengthNanos), coarsestMillis);
  }

  /** See {@link Column#POINTS}. */
  Points points(Selection times) {
    return ofEveryResolution(Column.POINTS, times);
  }

  /** The ascending times of the samples that it {@link Column#HIDES}. */
  long[] hiddenNanos() {
    Points offsets = ofEveryResolution(Column.HIDES, Selection.of());
    long[] times = new long[offsets.size()];
    Arrays.setAll(times, at -> offsets.timestamps()[at] + offsets.values()[at]);
    Arrays.sort(times);
    return times;
  }

  private Points ofEveryResolution(Column column, Selection times) {
    Points all = new Points();
    for (RollupMark mark : columns.keySet()) {
      if (mark.column() == column) {
        all = Timelines.union(all, read(mark, times));
      }
    }
    return all;
  }

  /** Those that lie wholly within a range, in order. One whose first point has expired is gone. */
  List<Bucket> buckets(Selection times) {
    List<Bucket> all = new ArrayList<>();
    for (RollupMark mark : columns.keySet()) {
      if (mark.column() == Column.COUNT) {
        addBuckets(mark, times, all);
      }
    }
    all.sort(Comparator.comparingLong(Bucket::lastNanos));
    return all;
  }

  private void addBuckets(RollupMark ofCounts, Selection times, List<Bucket> into) {
    Points counts = read(ofCounts, times);
    Field first = field(ofCounts, Column.FIRST, times);
    Field last = field(ofCounts, Column.LAST, times);
    Field sum = field(ofCounts, Column.SUM, times);
    Field min = field(ofCounts, Column.MIN, times);
    Field max = field(ofCounts, Column.MAX, times);
    Field falls = field(ofCounts, Column.FALLS, times);
    long resolution = ofCounts.resolutionMillis();
    for (int at = 0; at < counts.size(); at++) {
      long nanos = counts.timestamps()[at];
      if (first.seek(Rollup.bucketStart(nanos, resolution), nanos)
          && last.seek(nanos, nanos)
          && sum.seek(nanos, nanos)
          && min.seek(nanos, nanos)
          && max.seek(nanos, nanos)
          && falls.seek(nanos, nanos)) {
        into.add(
            new Bucket(
                resolution,
                first.nanos(),
                nanos,
                counts.values()[at],
                first.value(),
                last.value(),
                sum.value(),
                min.value(),
                max.value(),
                falls.value()));
      }
    }
  }

  private Field field(RollupMark beside, Column column, Selection times) {
    boolean isNeeded = column == Column.FIRST || needed.contains(column);
    var mark = new RollupMark(beside.resolutionMillis(), beside.readers(), column);
    return new Field(isNeeded ? read(mark, times) : new Points(), isNeeded);
  }

  private Points read(RollupMark mark, Selection times) {
    Parts parts =
        reader.apply(
            Stretch.within(
                columns.getOrDefault(mark, List.of()), times.minNanos(), times.maxNanos()));
    Points all = new Points();
    if (parts.next(all)) {
      for (Points part = new Points(); parts.next(part); ) {
        all.addAll(part);
      }
    }
    return all;
  }
}
