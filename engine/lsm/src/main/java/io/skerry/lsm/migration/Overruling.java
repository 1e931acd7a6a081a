package io.skerry.lsm.migration;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.Copies;
import io.skerry.lsm.scan.Voids;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Which of one piece's points with no mark the replicas have replaced. A replica's later write
 * replaces such a point, unless that is its first of a time at which the point has corrected
 * another replica: it is then only late.
 *
 * <p>Within a file, a replica's point is the later write, since an earlier one would be a void.
 */
final class Overruling {
  private final WriteContests contests;
  private final Copies.Piece own;
  private final long[] times;
  private final Map<Slice, BitSet> before = new HashMap<>();
  private final Map<Slice, BitSet> after = new HashMap<>();

  /** The times ascend, and their places are those that a binary search finds. */
  Overruling(WriteContests contests, Copies.Piece own, long[] times) {
    this.contests = contests;
    this.own = own;
    this.times = times;
    contests.rivalsOf(own).forEach(this::add);
  }

  private void add(Copies.Piece rival) {
    BitSet voids = new BitSet();
    BitSet points = new BitSet();
    contests.forEachAt(
        rival.stretches(),
        times,
        (place, column, at) -> (Voids.isAt(column, at) ? voids : points).set(place));
    BitSet earlier = before.computeIfAbsent(rival.mark(), _ -> new BitSet());
    BitSet later = after.computeIfAbsent(rival.mark(), _ -> new BitSet());
    earlier.or(voids);
    later.andNot(voids);
    if (rival.source() == own.source() && own.scan().ordersWrites() && !points.isEmpty()) {
      int[] written = contests.orderOf(own).lastWrites(times);
      int[] first = contests.orderOf(rival).firstWrites(times);
      int[] last = contests.orderOf(rival).lastWrites(times);
      points.stream().filter(place -> first[place] < written[place]).forEach(earlier::set);
      points.stream().filter(place -> last[place] > written[place]).forEach(later::set);
    } else {
      (rival.source() < own.source() ? earlier : later).or(points);
    }
  }

  /** The places of those that are replaced, if all sources are in view. */
  BitSet lost() {
    BitSet lost = new BitSet();
    after.values().forEach(lost::or);
    before.values().forEach(lost::andNot);
    lost.or(sentAgain());
    return lost;
  }

  /** Those that are replaced whatever older files have. */
  BitSet sentAgain() {
    BitSet lost = new BitSet();
    after.forEach(
        (mark, later) ->
            later.stream()
                .filter(Objects.requireNonNull(before.get(mark))::get)
                .forEach(lost::set));
    return lost;
  }
}
