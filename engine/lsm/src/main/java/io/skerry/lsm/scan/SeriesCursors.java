package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Opens the cursor that a selection needs, over sources that come oldest first.
 *
 * <p>A series with a marked key, such as an HA pair's, is dear to read: its keys are matched up by
 * their bytes, and points up to an hour around the range bear on it. So the indexes first list the
 * marked keys. Only their series go to a {@link JoiningCursor}, with the wider range, and the rest
 * to a {@link MergingCursor}. Where most keys are marked, the first takes all.
 *
 * <p>Revisions need no neighbours. If they are the only marks, the merge reads them too, as {@link
 * RevisionScan}s.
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
    boolean listsLabels = asked.need() == Selection.Need.LABELS;
    OpenScans plain = OpenScans.of(near, listsLabels ? allCopies : asked, guard);
    List<SourceScan> ranked =
        asked.namesReplica() ? null : RevisionScan.ranked(plain.list(), guard);
    if (ranked != null) {
      return ranked.isEmpty() ? EMPTY : new MergingCursor(ranked, asked, guard);
    } else if (listsLabels) {
      return new JoiningCursor(plain, asked, reachNanos, guard);
    }
    var marked = new MarkedSeries(guard);
    marked.addAll(asked.namesReplica() ? OpenScans.of(near, allCopies, guard) : plain);
    if (marked.isEmpty()) {
      return merging(plain, asked, guard);
    }
    long marginNanos = reachNanos + marked.coarsestNanos();
    Selection wider =
        new Selection(
            allCopies.matchers(),
            Math.max(earliestNanos, Timelines.before(asked.minNanos(), marginNanos)),
            Timelines.after(asked.maxNanos(), marginNanos),
            Selection.Need.ALL_POINTS);
    OpenScans wide = OpenScans.of(sources.apply(wider), wider, guard);
    if (marked.areFew()) {
      marked.addAll(wide);
    }
    return marked.areFew()
        ? new CursorSequence(
            merging(plain.keeping(marked.keys(), false), asked, guard),
            new JoiningCursor(wide.keeping(marked.keys(), true), asked, reachNanos, guard))
        : new JoiningCursor(wide, asked, reachNanos, guard);
  }

  /** Whether the mark of any of a source's keys passes a test. Blocks. */
  public static boolean hasMark(Source source, Predicate<Slice> test) {
    boolean[] found = {false};
    source
        .scan(Selection.of(), ScanGuard.NONE)
        .ifPresent(
            scan ->
                scan.forEachMarked(
                    key -> {
                      int series = ReplicaMarks.seriesOf(key).length();
                      found[0] |= test.test(key.slice(series, key.length() - series));
                    }));
    return found[0];
  }

  private static SeriesCursor merging(OpenScans scans, Selection asked, ScanGuard guard) {
    return scans.isEmpty() ? EMPTY : new MergingCursor(scans.list(), asked, guard);
  }
}
