package io.skerry.lsm.scan;

import io.skerry.series.Points;
import io.skerry.series.Selection;
import java.util.List;
import java.util.OptionalLong;

/**
 * Which of a replica's stale markers end a pair's series: those after which no other copy goes on.
 *
 * <p>Another replica that has sent nothing since may be dead, or its next sample may be on its way.
 * So for a reader of instants the marker takes effect only when that sample is overdue.
 */
final class Ends {
  private Ends() {}

  /** The markers of the copy with this rank that take effect in an inclusive range. */
  static Points of(
      List<Points> copies, int rank, ReplicaChoice choice, long fromNanos, long toNanos) {
    // Half the reach is for a marker's neighbours, and half for its delay.
    ReplicaChoice near = new ReplicaChoice(choice.reachNanos() / 2, choice.use());
    Points copy = copies.get(rank);
    Points ends = new Points();
    for (int at = 0; at < copy.size(); at++) {
      OptionalLong end =
          copy.isStaleMarker(at) ? endOf(copies, rank, at, near) : OptionalLong.empty();
      if (end.isPresent() && fromNanos <= end.getAsLong() && end.getAsLong() <= toNanos) {
        ends.add(end.getAsLong(), Points.FLOAT, Points.STALE_BITS);
      }
    }
    return ends;
  }

  private static OptionalLong endOf(List<Points> copies, int rank, int at, ReplicaChoice near) {
    Points copy = copies.get(rank);
    long nanos = copy.timestamps()[at];
    long endNanos = nanos;
    for (int each = 0; each < copies.size(); each++) {
      if (each == rank) {
        continue;
      }
      Points other = copies.get(each);
      int next = Timelines.firstFrom(other, nanos);
      long patience = Math.min(3 * near.interval(copy, at, other, next) / 2, near.reachNanos());
      if (near.isInReach(other, next, nanos)) {
        if (!other.isStaleMarker(next) && other.timestamps()[next] - nanos <= patience) {
          return OptionalLong.empty();
        }
      } else if ((near.use().isOfInstants() || near.use() == Selection.Use.REMOTE_READ)
          && each > 0
          && near.isInReach(other, next - 1, nanos)
          && !other.isStaleMarker(next - 1)) {
        endNanos = Math.max(endNanos, Timelines.after(other.timestamps()[next - 1], patience));
      }
    }
    for (Points other : copies) {
      int later = Timelines.firstFrom(other, nanos + 1);
      for (; later < other.size() && other.timestamps()[later] <= endNanos; later++) {
        if (!other.isStaleMarker(later)) {
          return OptionalLong.empty();
        }
      }
    }
    return at + 1 == copy.size() || endNanos < copy.timestamps()[at + 1]
        ? OptionalLong.of(endNanos)
        : OptionalLong.empty();
  }
}
