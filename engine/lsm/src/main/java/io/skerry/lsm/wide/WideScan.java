package io.skerry.lsm.wide;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.CursorSequence;
import io.skerry.lsm.scan.KeyChoice;
import io.skerry.lsm.scan.KeyTable;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.lsm.scan.Source;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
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
  private static final int NARROW_COUNT_MAX = 8192;

  private static final int BYTES_PER_SERIES = 64;

  /** It holds all of its series at once, which may be those of so many batches. */
  private static final int BATCHES_MAX = 3;

  final String metric;
  final Selection selection;
  final KeyTable table;
  final ScanGuard guard;

  /** Newest first, each with its parts. */
  final List<List<MetricPart>> sources;

  /** For each of them, no point of an older one is later. */
  final long[] olderNanos;

  /** The keys that it is to leave out. */
  final BitSet others = new BitSet(0);

  /** The most series that one source has. */
  final int usualCount;

  /** How many series a reader should hold at once. */
  final int batchSeries;

  /** Whether the table's index has left few keys, and about how many series it may then have. */
  final boolean isNarrow;

  final int selectedCount;

  private WideScan(
      String metric,
      Selection selection,
      KeyChoice choice,
      List<List<MetricPart>> sources,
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
      for (MetricPart part : sources.get(source)) {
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

  /**
   * For a read that it {@link #suits}. Blocks.
   *
   * @param sources gives those that a selection needs, oldest first
   * @param ordinary opens an ordinary scan of some such sources
   */
  public static @Nullable SeriesCursor open(
      Function<Selection, List<Source>> sources,
      Selection selection,
      KeyChoice choice,
      Function<Function<Selection, List<Source>>, SeriesCursor> ordinary,
      ScanGuard guard) {
    ScanScope scope = new ScanScope(guard);
    WideScan scan = of(sources.apply(selection), selection, choice, scope);
    SeriesApart apart =
        scan != null && choice.table().texts().mayHaveCopies() ? new SeriesApart(scan) : null;
    SeriesCursor cursor =
        scan == null || (apart != null && !apart.addKeysTo(scan.others))
            ? null
            : selection.need() == Selection.Need.LATEST_NUMBER
                ? LatestCursor.open(scan)
                : RangeCursor.open(scan);
    if (cursor == null) {
      scope.close();
      return null;
    }
    return apart == null || apart.isEmpty()
        ? cursor
        : new CursorSequence(cursor, ordinary.apply(apart.in(sources)));
  }

  private static @Nullable WideScan of(
      List<Source> oldestFirst, Selection selection, KeyChoice choice, ScanGuard guard) {
    String metric = onlyMetric(selection);
    if (metric == null || oldestFirst.size() > SOURCES_MAX) {
      return null;
    }
    Slice name = Slice.of(metric.getBytes(UTF_8));
    // A marked key's points outside the range may bear on those within it.
    long neededNanos =
        choice.table().texts().mayHaveCopies() ? Long.MIN_VALUE : selection.minNanos();
    List<List<MetricPart>> sources = new ArrayList<>(oldestFirst.size());
    for (Source source : oldestFirst.reversed()) {
      List<MetricPart> parts = source.partsOf(name, selection, choice, guard);
      if (parts == null) {
        return null;
      } else if (!parts.isEmpty() && parts.getFirst().maxNanos() >= neededNanos) {
        sources.add(parts);
      }
    }
    var scan = new WideScan(metric, selection, choice, sources, guard);
    int countMax = choice.isNarrow() ? NARROW_COUNT_MAX : Integer.MAX_VALUE;
    return scan.usualCount > Math.min(countMax, BATCHES_MAX * scan.batchSeries) ? null : scan;
  }
}
