package io.skerry.promql.pipeline;

import io.skerry.base.Invariant;
import io.skerry.promql.function.RangeCall;
import io.skerry.promql.function.Samples;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryBudget;
import io.skerry.series.Bucket;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the reading that a bill starts from, however long the meter was silent before it.
 *
 * <p>Reading all of history would cost every meter what a few need. So a scan reads a little before
 * its first window, and a series with no point there is put off. Those series alone are read again
 * from the same snapshot, each time from much further back, and at last from the beginning of time.
 *
 * <p>For example, a month's bill reads two days more. A meter that was away for a week is read
 * again with two months more, and one that was installed in that month a third time.
 */
final class AnchorSearch {
  private static final int WIDENING = 32;

  /** No reach is longer than this, but the one that has no end. */
  private static final long REACH_MAX_MILLIS = 100 * 86_400_000L;

  /** A series' place in a set, and its values in the matchers of the next pass. */
  private static final int BYTES_PER_SERIES = 96;

  private final RangeCall call;
  private final QueryBudget budget;
  private long reachMillis;

  /** Those that this pass is for, or null in the first, which takes all. */
  private @Nullable Set<Labels> wanted;

  private Set<Labels> putOff = new HashSet<>();
  private long reservedBytes;

  AnchorSearch(RangeCall call, QueryBudget budget) {
    this.call = call;
    this.budget = budget;
    reachMillis = call.anchorMillis();
  }

  /** Whether a series is to be evaluated now, and neither in an earlier pass nor in a later one. */
  boolean takes(SeriesCursor series, Samples samples, List<Bucket> buckets) {
    if (wanted == null && call.isAnchoredIn(samples, buckets)) {
      return true;
    }
    Labels labels = series.key().toLabels();
    if (wanted == null) {
      long bytes = BYTES_PER_SERIES + 2 * labels.heapBytes();
      budget.reserve(bytes);
      reservedBytes += bytes;
    } else if (!wanted.contains(labels)) {
      return false;
    } else if (reachMillis > REACH_MAX_MILLIS || call.isAnchoredIn(samples, buckets)) {
      return true;
    }
    boolean isNew = putOff.add(labels);
    Invariant.check(isNew, "a scan yields each series once");
    return false;
  }

  /** Ends a pass over a selection. Null if that was the last, and the next region may come. */
  @Nullable Rereading endPass(Selection first) {
    if (putOff.isEmpty()) {
      wanted = null;
      reachMillis = call.anchorMillis();
      budget.release(reservedBytes);
      reservedBytes = 0;
      return null;
    }
    Set<Labels> series = putOff;
    wanted = series;
    putOff = new HashSet<>();
    reachMillis = Math.min(reachMillis, REACH_MAX_MILLIS) * WIDENING;
    long fromNanos =
        reachMillis > REACH_MAX_MILLIS
            ? Long.MIN_VALUE
            : Grid.firstNano(call.ends().startMillis() - call.rangeMillis() - reachMillis);
    return new Rereading(
        first.and(matchersOf(series, first)).from(fromNanos),
        // A pair's copies get their label only after the cursor has tested the key.
        first.namesReplica() ? null : key -> series.contains(key.toLabels()));
  }

  /** Lets indexes rule out most other series, by the stored labels that all of these have. */
  private static List<Matcher> matchersOf(Set<Labels> series, Selection first) {
    Map<String, Set<String>> values = new TreeMap<>();
    Map<String, Integer> counts = new HashMap<>();
    for (Labels labels : series) {
      labels.forEach(
          (name, value) -> {
            values.computeIfAbsent(name, _ -> new TreeSet<>()).add(value);
            counts.merge(name, 1, Integer::sum);
          });
    }
    values.remove(Labels.METRIC_NAME);
    first.matchers().stream().filter(Matcher::onReplica).map(Matcher::name).forEach(values::remove);
    return values.entrySet().stream()
        .filter(each -> counts.getOrDefault(each.getKey(), 0) == series.size())
        .map(each -> Matcher.anyOf(each.getKey(), List.copyOf(each.getValue())))
        .toList();
  }
}
