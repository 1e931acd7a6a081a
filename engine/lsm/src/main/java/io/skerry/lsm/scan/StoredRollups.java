package io.skerry.lsm.scan;

import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.RollupMark.Column;
import io.skerry.series.Selection;
import io.skerry.series.retention.Rollup;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the columns of one series' rollups, as one kind of reader sees them. A bucket may be stored
 * in several <em>pieces</em>, each a summary or a single point, since a month's end or an extreme
 * value parts it.
 */
final class StoredRollups {
  /** Gives pieces in order of time, and then null. */
  interface Walk {
    @Nullable Bucket next();
  }

  private record Head(Bucket piece, Walk rest) {}

  private static final long NAN_BITS = Double.doubleToRawLongBits(Double.NaN);

  private final Map<RollupMark, List<Stretch>> columns;
  private final Set<Column> needed;
  private final Function<List<Stretch>, Parts> reader;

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
  }

  static Set<Column> neededBy(Selection.Use use) {
    return switch (use) {
      case POINTS, REMOVAL, REMOTE_READ, REMOTE_COUNTERS, INSTANTS, COUNTER_INSTANTS, TRENDS ->
          EnumSet.of(Column.LAST);
      // Only the sum shows a NaN within a bucket.
      case COUNTERS -> EnumSet.of(Column.LAST, Column.FALLS, Column.SUM);
      case COUNTER_WINDOWS -> EnumSet.of(Column.LAST, Column.SUM, Column.MIN, Column.MAX);
      case RESTORE -> EnumSet.allOf(Column.class);
      case SUMS -> EnumSet.of(Column.SUM);
      case MINIMA -> EnumSet.of(Column.MIN);
      case MAXIMA -> EnumSet.of(Column.MAX);
    };
  }

  /** Whether the reader tells the {@link Column#POINTS} from raw points, as a rewrite must. */
  boolean keepsPointsApart() {
    return needed.contains(Column.POINTS);
  }

  /** The ascending times that {@link Column#HIDES} or {@link Column#ENDS} tells of. */
  long[] laterNanos(Column column) {
    LongStream.Builder times = LongStream.builder();
    for (RollupMark mark : columns.keySet()) {
      if (mark.column() == column) {
        for (PointWalk each = read(mark, Long.MIN_VALUE, Long.MAX_VALUE);
            each.hasPoint();
            each.advance()) {
          times.add(each.nanos() + each.bits());
        }
      }
    }
    return times.build().sorted().toArray();
  }

  /** The times of {@link Column#DOUBTED} within an inclusive range, in no particular order. */
  LongStream doubtedNanos(long minNanos, long maxNanos) {
    LongStream.Builder times = LongStream.builder();
    for (RollupMark mark : columns.keySet()) {
      if (mark.column() == Column.DOUBTED) {
        for (PointWalk each = read(mark, minNanos, maxNanos); each.hasPoint(); each.advance()) {
          times.add(each.nanos());
        }
      }
    }
    return times.build();
  }

  /** All of {@link Column#NEIGHBOURS}, of any resolution. */
  Points wordsOfNeighbours() {
    Points words = new Points();
    for (RollupMark mark : columns.keySet()) {
      if (mark.column() == Column.NEIGHBOURS) {
        Points more = new Points();
        for (PointWalk each = read(mark, Long.MIN_VALUE, Long.MAX_VALUE);
            each.hasPoint();
            each.advance()) {
          each.copyTo(more);
        }
        words = Timelines.union(words, more);
      }
    }
    return words;
  }

  /** Those of the buckets that an inclusive range meets, and perhaps some on each side. */
  Walk pieces(long minNanos, long maxNanos) {
    Queue<Head> heads =
        new PriorityQueue<>(Comparator.comparingLong(head -> head.piece.lastNanos()));
    for (RollupMark mark : columns.keySet()) {
      long from = Rollup.bucketStart(minNanos, mark.resolutionMillis());
      long to = Rollup.bucketEnd(maxNanos, mark.resolutionMillis());
      if (mark.column() == Column.COUNT) {
        offer(new Summaries(mark, from, to), heads);
      } else if (mark.column() == Column.POINTS) {
        offer(singlePoints(mark, from, to), heads);
      }
    }
    return () -> {
      Head head = heads.poll();
      if (head == null) {
        return null;
      }
      offer(head.rest, heads);
      return head.piece;
    };
  }

  private static void offer(Walk walk, Queue<Head> heads) {
    Bucket piece = walk.next();
    if (piece != null) {
      heads.add(new Head(piece, walk));
    }
  }

  private Walk singlePoints(RollupMark mark, long fromNanos, long toNanos) {
    PointWalk points = read(mark, fromNanos, toNanos);
    return () -> {
      if (!points.hasPoint()) {
        return null;
      }
      Bucket piece =
          Bucket.ofPoint(mark.resolutionMillis(), points.nanos(), points.kind(), points.bits());
      points.advance();
      return piece.onlyFor(mark.readers());
    };
  }

  private PointWalk read(RollupMark mark, long fromNanos, long toNanos) {
    return new PointWalk(
        reader.apply(Stretch.within(columns.getOrDefault(mark, List.of()), fromNanos, toNanos)));
  }

  /** Walks along one resolution's columns, beside that of the counts. */
  private final class Summaries implements Walk {
    private final long resolutionMillis;

    /** 0.7.0 joined finer buckets that did not nest, so a summary may begin so much too early. */
    private final long slackNanos;

    private final RollupMark.Readers readers;
    private final PointWalk counts;
    private final PointWalk firsts;
    private final @Nullable PointWalk last;
    private final @Nullable PointWalk sum;
    private final @Nullable PointWalk min;
    private final @Nullable PointWalk max;
    private final @Nullable PointWalk falls;

    Summaries(RollupMark ofCounts, long fromNanos, long toNanos) {
      resolutionMillis = ofCounts.resolutionMillis();
      readers = ofCounts.readers();
      slackNanos = TimeUnit.MILLISECONDS.toNanos(resolutionMillis);
      Function<Column, PointWalk> open =
          column ->
              read(
                  new RollupMark(resolutionMillis, ofCounts.readers(), column),
                  Timelines.before(fromNanos, slackNanos),
                  Timelines.after(toNanos, slackNanos));
      counts = open.apply(Column.COUNT);
      firsts = open.apply(Column.FIRST);
      last = ifNeeded(Column.LAST, open);
      sum = ifNeeded(Column.SUM, open);
      min = ifNeeded(Column.MIN, open);
      max = ifNeeded(Column.MAX, open);
      falls = ifNeeded(Column.FALLS, open);
    }

    private @Nullable PointWalk ifNeeded(Column column, Function<Column, PointWalk> open) {
      return needed.contains(column) ? open.apply(column) : null;
    }

    @Override
    public @Nullable Bucket next() {
      while (counts.hasPoint()) {
        long nanos = counts.nanos();
        long count = counts.bits();
        counts.advance();
        long earliest = Timelines.before(Rollup.bucketStart(nanos, resolutionMillis), slackNanos);
        long firstNanos = nanos;
        double first = Double.NaN;
        // A delete below format level 5 may have left an earlier bucket's first point.
        for (; firsts.hasPoint() && firsts.nanos() < nanos; firsts.advance()) {
          firstNanos = firsts.nanos();
          first = firsts.number();
        }
        if (earliest <= firstNanos
            && firstNanos < nanos
            && has(last, nanos)
            && has(sum, nanos)
            && has(min, nanos)
            && has(max, nanos)
            && has(falls, nanos)) {
          return new Bucket(
              resolutionMillis,
              firstNanos,
              nanos,
              count,
              first,
              last == null ? Points.FLOAT : last.kind(),
              last == null ? NAN_BITS : last.bits(),
              valueOf(sum),
              valueOf(min),
              valueOf(max),
              valueOf(falls),
              readers);
        }
      }
      return null;
    }

    private static boolean has(@Nullable PointWalk field, long nanos) {
      return field == null || field.seek(nanos);
    }

    private static double valueOf(@Nullable PointWalk field) {
      return field == null ? Double.NaN : field.number();
    }
  }
}
