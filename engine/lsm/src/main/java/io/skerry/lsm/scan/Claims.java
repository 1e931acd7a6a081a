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
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Sorts a series' unmarked points by the replicas that {@linkplain ReplicaMarks#putClaim claim}
 * them.
 *
 * <p>The last release would take a void for a sample. So a delete <i>withdraws</i> a claimed
 * {@linkplain Twins twin} instead, with a stale marker over both the sample and its claim.
 *
 * <p>A later write with no claim <i>overrules</i> the claims at its time. It is then both unclaimed
 * and in their replicas' copies, like any correction. A file does not know the order of its writes,
 * so flushes and merges give such a claim a text that is not empty.
 */
final class Claims {
  private static final byte[] OVERRULED = {'-'};

  /** Gives the ascending times in a range at which a claim stands. */
  interface Standing {
    long[] within(long minNanos, long maxNanos);
  }

  private final List<Stretch> unmarked;
  private final Map<Slice, List<Stretch>> byMark;
  private final Standing standing;
  private final ScanGuard guard;

  Claims(
      List<Stretch> unmarked,
      Map<Slice, List<Stretch>> byMark,
      Standing standing,
      ScanGuard guard) {
    this.unmarked = unmarked;
    this.byMark = byMark;
    this.standing = standing;
    this.guard = guard;
  }

  /** Whether a stored claim says neither that it is withdrawn nor that it is overruled. */
  static boolean isAsWritten(Column claims, int at) {
    return claims.tags()[at] == Values.STRING && Column.textLength(claims.numbers()[at]) == 0;
  }

  static void overrule(Column claims, int from, LongPredicate isOverruled) {
    for (int at = from; at < claims.size(); at++) {
      if (isOverruled.test(claims.times()[at])) {
        claims.numbers()[at] = Column.textSpan(claims.text().size(), OVERRULED.length);
        claims.text().write(OVERRULED, 0, OVERRULED.length);
      }
    }
  }

  /** The points that no replica has a standing claim to, or has withdrawn. */
  List<Stretch> unclaimed() {
    return sifted(
        unmarked,
        (minNanos, maxNanos) -> {
          LongStream withdrawn =
              byMark.values().stream()
                  .flatMapToLong(each -> times(Stretch.within(each, minNanos, maxNanos), true));
          long[] taken =
              LongStream.concat(Arrays.stream(standing.within(minNanos, maxNanos)), withdrawn)
                  .sorted()
                  .toArray();
          return nanos -> Arrays.binarySearch(taken, nanos) >= 0;
        });
  }

  /** One replica's points, and their corrections. */
  List<Stretch> claimedBy(Slice mark) {
    List<Stretch> claims = byMark.getOrDefault(mark, List.of());
    return atTimesOf(List.of(claims), unmarked);
  }

  /** The unclaimed points that have overruled a claim. */
  List<Stretch> corrections() {
    return atTimesOf(byMark.values(), unclaimed());
  }

  /** Of some claims, the times of those that are withdrawn. */
  long[] withdrawn(List<Stretch> claims) {
    return times(claims, true).toArray();
  }

  private interface Sieve {
    LongPredicate goneWithin(long minNanos, long maxNanos);
  }

  /** The points at whose times some replicas have a claim that is not withdrawn. */
  private List<Stretch> atTimesOf(Collection<List<Stretch>> claims, List<Stretch> points) {
    return sifted(
        points,
        (minNanos, maxNanos) -> {
          long[] claimed =
              claims.stream()
                  .flatMapToLong(each -> times(Stretch.within(each, minNanos, maxNanos), false))
                  .sorted()
                  .toArray();
          return nanos -> Arrays.binarySearch(claimed, nanos) < 0;
        });
  }

  private static List<Stretch> sifted(List<Stretch> points, Sieve sieve) {
    return points.stream()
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
                        var span =
                            Arrays.stream(into.times(), first, into.size()).summaryStatistics();
                        into.erase(first, sieve.goneWithin(span.getMin(), span.getMax()));
                      }
                      return complete;
                    }))
        .toList();
  }

  /** The ascending times of the claims that are withdrawn, or else of those that are not. */
  private LongStream times(List<Stretch> claims, boolean withdrawn) {
    LongStream.Builder times = LongStream.builder();
    Windows windows = new Windows(claims, Copies.WINDOW_POINTS, guard);
    Column column = new Column(false);
    while (windows.next(column)) {
      for (int at = 0; at < column.size(); at++) {
        long nanos = column.times()[at];
        if (column.tags()[at] == Values.STRING ? !withdrawn : withdrawn && !isWrittenAgain(nanos)) {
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
