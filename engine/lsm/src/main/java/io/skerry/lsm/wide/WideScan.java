package io.skerry.lsm.wide;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.CursorSequence;
import io.skerry.lsm.scan.KeyChoice;
import io.skerry.lsm.scan.KeyTable;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.lsm.scan.PartOutline;
import io.skerry.lsm.scan.Source;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the numbers of one metric from a region's newest sources.
 *
 * <p>An ordinary scan has each source select its keys, and then matches those up. Where most keys
 * are selected, that costs more than the points do. Here each source just lists the metric's series
 * by the numbers of the region's table, and a key is tested once. Nothing is kept between scans but
 * what follows from a file alone, so the answer is that of the reader's snapshot.
 *
 * <p>It opens no cursor if anything is unusual, and the ordinary scan then gives the same points.
 */
public final class WideScan {
  /** Each file's list of series takes room in the cache, which old files would not repay. */
  private static final int SOURCES_MAX = 16;

  /** Longer ranges cost what their points do, and should go through files in their order. */
  private static final long RANGE_NANOS_MAX = TimeUnit.MINUTES.toNanos(30);

  /** A scan of few keys passes over no more of a metric's series. It does better with an index. */
  private static final int NARROW_COUNT_MAX = 16_384;

  private static final int BYTES_PER_SERIES = 64;

  /** It holds all of its series at once, which may be those of so many batches. */
  private static final int BATCHES_MAX = 3;

  final String metric;
  final Selection selection;
  final KeyTable table;
  final ScanGuard guard;

  /** Newest first, each with its parts. */
  final List<List<PartOutline>> sources;

  /** For each of them, no point of an older one is later. */
  final long[] olderNanos;

  /** The keys that it is to leave out. */
  final BitSet others;

  /** Whether any further key may fail the matchers. */
  final boolean testsKeys;

  /** The most series that one source has. */
  final int usualCount;

  /** How many series a reader should hold at once. */
  final int batchSeries;

  /** Whether the table's index has left few keys, and about how many series it may then have. */
  final boolean isNarrow;

  final int selectedCount;

  /** Why no cursor could be opened, if none could. */
  Outcome obstacle = Outcome.UNUSUAL_POINTS;

  private WideScan(
      String metric,
      Selection selection,
      KeyChoice choice,
      List<List<PartOutline>> sources,
      ScanGuard guard) {
    this.metric = metric;
    this.selection = selection;
    table = choice.table();
    this.sources = sources;
    this.guard = guard;
    olderNanos = new long[sources.size()];
    long latest = Long.MIN_VALUE;
    int most = 0;
    for (int source = sources.size() - 1; source >= 0; source--) {
      olderNanos[source] = latest;
      int count = 0;
      for (PartOutline part : sources.get(source)) {
        latest = Math.max(latest, part.maxNanos());
        count += part.count();
      }
      most = Math.max(most, count);
    }
    usualCount = most;
    batchSeries = Math.max(1, guard.batchBytes() / BYTES_PER_SERIES);
    BitSet candidates = choice.candidates();
    isNarrow = candidates != null;
    selectedCount = candidates == null ? most : Math.min(most, candidates.cardinality());
    BitSet rejected = choice.rejected();
    testsKeys = rejected == null;
    others = rejected == null ? new BitSet(0) : rejected;
    if (candidates != null) {
      others.set(0, table.count());
      others.andNot(candidates);
    }
  }

  /** Whether it can serve such a read at all. */
  public static boolean suits(Selection selection, ScanGuard guard) {
    return selection.need() != Selection.Need.LABELS
        && selection.minNanos() > MetricPart.NO_POINT
        && Long.compareUnsigned(selection.maxNanos() - selection.minNanos(), RANGE_NANOS_MAX) <= 0
        && !guard.wantsText()
        && !guard.wantsSpellings()
        && guard.partPoints() == Integer.MAX_VALUE
        && !selection.namesReplica()
        && onlyMetric(selection) != null;
  }

  private static @Nullable String onlyMetric(Selection selection) {
    String metric = null;
    for (Matcher matcher : selection.matchers()) {
      if (matcher.onMetricName()) {
        if (metric != null || matcher.type() != Matcher.Type.EQUAL) {
          return null;
        }
        metric = matcher.value();
      }
    }
    return metric;
  }

  /** The region that a read asks. */
  public interface Region {
    /** Those that the read needs, oldest first. */
    List<Source> sources();

    /** An ordinary scan of the sources, as each selection that it makes is to see them. */
    SeriesCursor openOrdinary(UnaryOperator<Function<Selection, List<Source>>> narrowing);

    void count(Outcome outcome);
  }

  /** For a read that it {@link #suits}. Blocks. */
  public static @Nullable SeriesCursor open(
      Region region, Selection selection, KeyChoice choice, ScanGuard guard) {
    ScanScope scope = new ScanScope(guard);
    WideScan scan = of(region, selection, choice, scope);
    SeriesApart apart =
        scan != null && choice.table().texts().mayHaveCopies() ? new SeriesApart(scan) : null;
    SeriesCursor cursor = null;
    if (scan != null && apart != null && !apart.addKeysTo(scan.others)) {
      region.count(Outcome.MANY_MARKS);
    } else if (scan != null) {
      cursor =
          selection.need() == Selection.Need.LATEST_NUMBER
              ? LatestCursor.open(scan)
              : RangeCursor.open(scan);
      region.count(cursor == null ? scan.obstacle : Outcome.SERVED);
    }
    if (cursor == null) {
      scope.close();
      return null;
    }
    return apart == null || apart.isEmpty()
        ? cursor
        : new CursorSequence(cursor, region.openOrdinary(apart::in));
  }

  /** If there is none, it counts why. */
  private static @Nullable WideScan of(
      Region region, Selection selection, KeyChoice choice, ScanGuard guard) {
    String metric = Objects.requireNonNull(onlyMetric(selection));
    List<Source> oldestFirst = region.sources();
    if (oldestFirst.size() > SOURCES_MAX) {
      region.count(Outcome.MANY_SOURCES);
      return null;
    }
    Slice name = Slice.of(metric.getBytes(UTF_8));
    // A marked key's points outside the range may bear on those within it.
    long neededNanos =
        choice.table().texts().mayHaveCopies() ? Long.MIN_VALUE : selection.minNanos();
    List<List<PartOutline>> sources = new ArrayList<>(oldestFirst.size());
    for (int source = oldestFirst.size() - 1; source >= 0; source--) {
      List<PartOutline> parts = oldestFirst.get(source).partsOf(name, selection, choice, guard);
      if (parts == null) {
        region.count(choice.isNarrow() ? Outcome.UNLISTED_FOR_FEW : Outcome.UNLISTED);
        return null;
      } else if (!parts.isEmpty() && parts.get(0).maxNanos() >= neededNanos) {
        sources.add(parts);
      }
    }
    var scan = new WideScan(metric, selection, choice, sources, guard);
    int countMax = choice.isNarrow() ? NARROW_COUNT_MAX : Integer.MAX_VALUE;
    if (scan.usualCount > Math.min(countMax, BATCHES_MAX * scan.batchSeries)) {
      region.count(Outcome.MANY_SERIES);
      return null;
    }
    return scan;
  }
}
