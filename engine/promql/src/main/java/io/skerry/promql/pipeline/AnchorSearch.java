package io.skerry.promql.pipeline;

import io.skerry.promql.function.RangeCall;
import io.skerry.promql.function.Samples;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.series.Bucket;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the reading that a bill starts from, however long the meter was silent before it.
 *
 * <p>Reading all of history would cost every meter what a few need. So a scan reads a little before
 * its first window, and a series with no point there is put off. For those series alone, ever older
 * and longer stretches of the same snapshot are searched. That reads a series in parts and keeps
 * one point, so a dense history takes no memory. Then their windows are read again.
 *
 * <p>For example, a month's bill reads two days more. A meter that was away for a week is found in
 * the two months before those, and one that was installed in that month is also sought in the rest.
 */
final class AnchorSearch {
  private static final int WIDENING = 32;

  /** No reach is longer than this, but the one that has no end. */
  private static final long REACH_MAX_MILLIS = 100 * 86_400_000L;

  private enum Pass {
    FIRST,
    SEARCH,
    LAST
  }

  private final RangeCall call;
  private final PutOffSeries putOff;
  private Pass pass = Pass.FIRST;
  private long reachMillis;
  private boolean limitsRevision;

  /** Where the stretches that have been read begin. */
  private long readFromNanos;

  AnchorSearch(RangeCall call, QueryBudget budget) {
    this.call = call;
    putOff = new PutOffSeries(budget);
  }

  boolean isSearching() {
    return pass == Pass.SEARCH;
  }

  /** Notes the last number of a series in an old stretch. Returns how many points that read. */
  long search(SeriesCursor series, ScanGuard guard) {
    long work = 0;
    do {
      guard.check();
      Points points = series.points();
      int last = points.size() - 1;
      while (last >= 0 && (points.kinds()[last] == Points.STRING || points.isStaleMarker(last))) {
        last--;
      }
      if (last >= 0) {
        putOff.offer(series.key(), points.timestamps()[last], points.number(last), false);
      }
      List<Bucket> buckets = series.buckets();
      if (!buckets.isEmpty()) {
        putOff.offer(series.key(), buckets.getLast().lastNanos(), buckets.getLast().last(), true);
      }
      work += points.size() + buckets.size();
    } while (series.nextPart());
    return work;
  }

  /** A series' points from its anchor on. Null if it is evaluated in another pass. */
  @Nullable Samples take(
      SeriesCursor series, Samples samples, List<Bucket> buckets, Samples scratch) {
    if (call.isAnchoredIn(samples, buckets)) {
      return pass == Pass.FIRST ? samples : null;
    } else if (pass == Pass.FIRST) {
      putOff.add(series.key());
      return null;
    }
    PutOffSeries.Anchor anchor = putOff.anchorOf(series.key());
    if (anchor != null && anchor.isRolledUp() && limitsRevision) {
      throw QueryException.execution(
          "%s starts from its reading at %s, which is rolled up, and rollups keep only what showed: leave out max_revision"
              .formatted(series.key().toLabels(), Instant.EPOCH.plusNanos(anchor.nanos())));
    } else if (anchor != null) {
      return scratch.load(anchor.nanos(), anchor.value(), samples);
    }
    return putOff.contains(series.key()) ? samples : null;
  }

  /** Ends a pass over a selection. Null if that was the last, and the next region may come. */
  @Nullable Rereading endPass(Selection first) {
    if (pass == Pass.LAST || putOff.isEmpty()) {
      putOff.clear();
      pass = Pass.FIRST;
      return null;
    }
    if (pass == Pass.FIRST) {
      reachMillis = call.anchorMillis();
      limitsRevision = first.limitsRevision();
      readFromNanos = first.minNanos();
    }
    if (putOff.allHaveAnchors() || readFromNanos == Long.MIN_VALUE) {
      pass = Pass.LAST;
      return rereading(first, putOff::contains);
    }
    pass = Pass.SEARCH;
    long toNanos = readFromNanos - 1;
    reachMillis = Math.min(reachMillis, REACH_MAX_MILLIS) * WIDENING;
    long fromMillis = call.ends().startMillis() - call.rangeMillis() - reachMillis;
    readFromNanos =
        reachMillis > REACH_MAX_MILLIS
            ? Long.MIN_VALUE
            : Math.min(Grid.firstNano(fromMillis), toNanos);
    return rereading(
        first.between(readFromNanos, toNanos), key -> putOff.lacksAnchorAfter(key, toNanos));
  }

  /** A pair's copies get their label only after the cursor has tested the key. */
  private Rereading rereading(Selection selection, Predicate<SeriesKey> wanted) {
    List<String> unstored =
        selection.matchers().stream().filter(Matcher::onReplica).map(Matcher::name).toList();
    List<Matcher> narrowing =
        putOff.matchers(isSearching()).stream()
            .filter(each -> !unstored.contains(each.name()))
            .toList();
    return new Rereading(
        selection.and(narrowing), selection.namesReplica() ? null : wanted, isSearching());
  }
}
