package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Opens the cursor that a selection needs, over sources that come oldest first.
 *
 * <p>A series with a marked key, such as an HA pair's, is dear to read: its keys are matched up by
 * their bytes, and points up to an hour around the range bear on it. So the indexes first list the
 * marked keys. Only their series go to a {@link JoiningCursor}, with the wider range, and the rest
 * to a {@link MergingCursor}. Where most keys are marked, the first takes all.
 */
public final class SeriesCursors {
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

  /** A mark is a label with no name. */
  private static final List<Matcher> MARKED = List.of(new Matcher(Matcher.Type.NOT_EQUAL, "", ""));

  /** The list of the marked series may take as much heap as this many batches of keys. */
  private static final int LISTED_BATCHES_MAX = 4;

  private SeriesCursors() {}

  /** It joins an HA pair's copies without a look at any neighbours. */
  public static SeriesCursor open(List<Source> sources, Selection selection, ScanGuard guard) {
    return open(_ -> sources, selection, selection.minNanos(), 0, guard);
  }

  /**
   * The same, but it chooses among an HA pair's copies with the points around the range in view.
   *
   * @param sources gives those that a selection needs
   * @param earliestNanos before which no point counts
   * @param reachNanos that of the {@link ReplicaChoice}
   */
  public static SeriesCursor open(
      Function<Selection, List<Source>> sources,
      Selection asked,
      long earliestNanos,
      long reachNanos,
      ScanGuard guard) {
    Selection allCopies = CopiesApart.ofAllCopies(asked);
    List<Source> near = sources.apply(allCopies);
    if (asked.need() == Selection.Need.LABELS) {
      OpenScans scans = OpenScans.of(near, allCopies, guard);
      return asked.namesReplica() || scans.anyMatch(SourceScan::hasCopies)
          ? new JoiningCursor(scans, asked, reachNanos, guard)
          : merging(scans, asked, guard);
    }
    OpenScans plain = OpenScans.of(near, asked, guard);
    if (!asked.namesReplica() && !plain.anyMatch(SourceScan::mayHaveCopies)) {
      return merging(plain, asked, guard);
    }
    var listed = new MarkedSeries(LISTED_BATCHES_MAX * (long) guard.batchBytes(), guard);
    long marginNanos;
    boolean areFew;
    try (ScanScope scope = new ScanScope(guard)) {
      OpenScans marked = OpenScans.of(near, allCopies.and(MARKED), scope);
      if (marked.isEmpty()) {
        return merging(plain, asked, guard);
      }
      marginNanos = reachNanos + longestBucketNanos(marked);
      areFew = 2 * marked.keyCount() < plain.keyCount() && listed.addAll(marked);
    }
    Selection wider =
        new Selection(
            allCopies.matchers(),
            Math.max(earliestNanos, Timelines.before(asked.minNanos(), marginNanos)),
            Timelines.after(asked.maxNanos(), marginNanos),
            Selection.Need.ALL_POINTS);
    List<Source> around = sources.apply(wider);
    try (ScanScope scope = new ScanScope(guard)) {
      areFew = areFew && listed.addAll(OpenScans.of(around, wider.and(MARKED), scope));
    }
    OpenScans wide = OpenScans.of(around, wider, guard);
    return areFew
        ? new CursorSequence(
            merging(plain.keeping(listed.keys(), false), asked, guard),
            new JoiningCursor(wide.keeping(listed.keys(), true), asked, reachNanos, guard))
        : new JoiningCursor(wide, asked, reachNanos, guard);
  }

  /** Whether the mark of any of a source's keys passes a test. Blocks. */
  public static boolean hasMark(Source source, Predicate<Slice> test) {
    SourceScan scan = source.scan(Selection.of().and(MARKED), ScanGuard.NONE).orElse(null);
    SeriesKey key = new SeriesKey();
    for (int number = 0; scan != null && number < scan.keyCount(); number++) {
      scan.key(number, "", key);
      int series = ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length());
      if (test.test(new Slice(key.bytes(), key.offset() + series, key.length() - series))) {
        return true;
      }
    }
    return false;
  }

  private static SeriesCursor merging(OpenScans scans, Selection asked, ScanGuard guard) {
    return scans.isEmpty() ? EMPTY : new MergingCursor(scans.list(), asked, guard);
  }

  private static long longestBucketNanos(OpenScans scans) {
    return TimeUnit.MILLISECONDS.toNanos(
        scans.list().stream().mapToLong(SourceScan::coarsestMillis).max().orElse(0));
  }
}
