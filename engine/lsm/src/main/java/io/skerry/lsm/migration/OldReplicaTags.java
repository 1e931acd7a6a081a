package io.skerry.lsm.migration;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.Copies;
import io.skerry.lsm.scan.Stretch;
import io.skerry.lsm.scan.Windows;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Values;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Reads what 0.6.0 stored for a pair until its upgrade from 0.5.0 was finalized: unmarked points,
 * each with a {@linkplain ReplicaMarks#isClaim claim} that says whose it is.
 *
 * <p>A delete <i>withdrew</i> a sample with a stale marker over both it and its claim.
 *
 * <p>A later write with no claim <i>overrules</i> the claims at its time. It is then both unclaimed
 * and in their replicas' copies. A file does not know the order of its writes, so flushes and
 * merges give such a claim a text that is not empty.
 */
public final class OldReplicaTags {
  private static final byte[] OVERRULED = {'-'};

  private final List<Stretch> unmarked;
  private final Map<Slice, List<Stretch>> byMark;
  private final WriteContests order;
  private final ScanGuard guard;

  private OldReplicaTags(
      List<Stretch> unmarked,
      Map<Slice, List<Stretch>> byMark,
      WriteContests order,
      ScanGuard guard) {
    this.unmarked = unmarked;
    this.byMark = byMark;
    this.order = order;
    this.guard = guard;
  }

  /** Puts the points that each replica has claimed in place of its claims, and returns the map. */
  public static NavigableMap<Slice, List<Stretch>> bySender(
      NavigableMap<Slice, List<Stretch>> byMark, List<Copies.Piece> pieces, ScanGuard guard) {
    if (byMark.keySet().stream().anyMatch(ReplicaMarks::isClaim)) {
      Map<Slice, List<Stretch>> stored = new TreeMap<>(byMark);
      stored.keySet().removeIf(mark -> !ReplicaMarks.isClaim(mark));
      var claims =
          new OldReplicaTags(
              byMark.firstEntry().getValue(), stored, new WriteContests(pieces, guard), guard);
      byMark.put(Slice.EMPTY, claims.unclaimed());
      stored.keySet().forEach(mark -> byMark.put(mark, claims.claimedBy(mark)));
    }
    return byMark;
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
  private List<Stretch> unclaimed() {
    return sifted(
        unmarked,
        (minNanos, maxNanos, _) -> {
          LongStream withdrawn =
              byMark.values().stream()
                  .flatMapToLong(each -> times(Stretch.within(each, minNanos, maxNanos), true));
          long[] taken =
              LongStream.concat(Arrays.stream(order.standingClaims(minNanos, maxNanos)), withdrawn)
                  .sorted()
                  .toArray();
          return nanos -> Arrays.binarySearch(taken, nanos) >= 0;
        });
  }

  /** One replica's points, and their corrections. */
  private List<Stretch> claimedBy(Slice mark) {
    List<Stretch> claims = byMark.getOrDefault(mark, List.of());
    return sifted(
        unmarked,
        (minNanos, maxNanos, _) -> {
          long[] claimed = times(Stretch.within(claims, minNanos, maxNanos), false).toArray();
          return nanos -> Arrays.binarySearch(claimed, nanos) < 0;
        });
  }

  /**
   * Those of the first copy's samples, which are unclaimed, that correct a later copy's. Only they
   * hide a claimed sample: the rest may be the same sender's, through a gateway of 0.5.0.
   */
  public static List<Stretch> corrections(
      NavigableMap<Slice, List<Stretch>> copies, ScanGuard guard) {
    return sifted(
        copies.firstEntry().getValue(),
        (minNanos, maxNanos, times) -> {
          BitSet corrects = new BitSet();
          Column column = new Column(false);
          for (List<Stretch> copy : copies.tailMap(Slice.EMPTY, false).values()) {
            var windows =
                new Windows(Stretch.within(copy, minNanos, maxNanos), Copies.WINDOW_POINTS, guard);
            while (windows.next(column)) {
              for (int at = 0; at < column.size(); at++) {
                int place = Arrays.binarySearch(times, column.times()[at]);
                if (place >= 0 && !column.isStaleMarker(at)) {
                  corrects.set(place);
                }
              }
            }
          }
          return nanos -> !corrects.get(Arrays.binarySearch(times, nanos));
        });
  }

  /** Judges some ascending times, of which the first and the last are given too. */
  private interface Sieve {
    LongPredicate goneWithin(long minNanos, long maxNanos, long[] times);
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
                        long[] times = Arrays.copyOfRange(into.times(), first, into.size());
                        Arrays.sort(times);
                        into.erase(
                            first, sieve.goneWithin(times[0], times[times.length - 1], times));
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
        && !column.isStaleMarker(0);
  }
}
