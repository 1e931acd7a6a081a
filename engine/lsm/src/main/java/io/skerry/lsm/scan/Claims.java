package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Sorts a series' unmarked points by the replicas that {@linkplain ReplicaMarks#putClaim claim}
 * them.
 *
 * <p>The last release would take a void for a sample. So a delete <i>withdraws</i> a claimed
 * {@linkplain Twins twin} instead, with a stale marker over both the sample and its claim.
 */
final class Claims {
  private final List<Stretch> unmarked;
  private final Map<Slice, List<Stretch>> byMark;
  private final ScanGuard guard;

  Claims(List<Stretch> unmarked, Map<Slice, List<Stretch>> byMark, ScanGuard guard) {
    this.unmarked = unmarked;
    this.byMark = byMark;
    this.guard = guard;
  }

  /** The points that no replica claims or has withdrawn. */
  List<Stretch> unclaimed() {
    return sifted(
        (points, first) -> {
          long[] taken = times(byMark.values(), points, first, true);
          points.erase(first, nanos -> Arrays.binarySearch(taken, nanos) >= 0);
        });
  }

  /** One replica's points. */
  List<Stretch> claimedBy(Slice mark) {
    return sifted(
        (points, first) -> {
          long[] own = times(List.of(byMark.getOrDefault(mark, List.of())), points, first, false);
          points.erase(first, nanos -> Arrays.binarySearch(own, nanos) < 0);
        });
  }

  /** Of some claims, the times of those that are withdrawn. */
  long[] withdrawn(List<Stretch> claims) {
    return times(claims, false, true).toArray();
  }

  private interface Sieve {
    void sift(Column points, int first);
  }

  private List<Stretch> sifted(Sieve sieve) {
    return unmarked.stream()
        .map(
            stretch ->
                new Stretch(
                    stretch.minNanos(),
                    stretch.maxNanos(),
                    (fromNanos, toNanos, weightMax, into) -> {
                      int first = into.size();
                      // A reader narrows its window by the times of a read that was too heavy.
                      boolean complete = stretch.reader().read(fromNanos, toNanos, weightMax, into);
                      if (complete && into.size() > first) {
                        sieve.sift(into, first);
                      }
                      return complete;
                    }))
        .toList();
  }

  /** The ascending times of the claims that span a column's points from an index on. */
  private long[] times(
      Collection<List<Stretch>> claims, Column points, int first, boolean withdrawnToo) {
    var span = Arrays.stream(points.times(), first, points.size()).summaryStatistics();
    return claims.stream()
        .map(each -> Stretch.within(each, span.getMin(), span.getMax()))
        .flatMapToLong(each -> times(each, true, withdrawnToo))
        .sorted()
        .toArray();
  }

  private LongStream times(List<Stretch> claims, boolean standing, boolean withdrawn) {
    LongStream.Builder times = LongStream.builder();
    Windows windows = new Windows(claims, Copies.WINDOW_POINTS, guard);
    Column column = new Column(false);
    while (windows.next(column)) {
      for (int at = 0; at < column.size(); at++) {
        long nanos = column.times()[at];
        if (column.tags()[at] == Values.STRING ? standing : withdrawn && !isWrittenAgain(nanos)) {
          times.add(nanos);
        }
      }
    }
    return times.build();
  }

  /** Whether a later write, such as an import, has replaced a withdrawn sample's stale marker. */
  private boolean isWrittenAgain(long nanos) {
    Column column = new Column(false);
    return new Windows(Stretch.within(unmarked, nanos, nanos), Copies.WINDOW_POINTS, guard)
            .next(column)
        && (column.tags()[0] != Values.DOUBLE || column.numbers()[0] != Points.STALE_BITS);
  }
}
