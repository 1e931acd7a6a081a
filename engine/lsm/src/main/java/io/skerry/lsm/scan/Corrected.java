package io.skerry.lsm.scan;

import io.skerry.series.Points;
import java.util.BitSet;
import java.util.List;

/**
 * One sender's samples, as {@link Skew} judges them. A point with no mark corrects the first
 * replica that has its time, and stands in for that sample, since it has that replica's clock. Any
 * other has a sender of its own. {@link Voids} that nothing stands in for are left out.
 *
 * @param corrections the places of those that stand in
 */
record Corrected(Points points, BitSet corrections) {
  /** Of the copy with a rank. The first is the unmarked one. */
  static Corrected of(List<Points> copies, int rank) {
    Points unmarked = copies.getFirst();
    Points copy = copies.get(rank);
    if (rank == 0 || unmarked.size() == 0) {
      return new Corrected(
          Timelines.only(
              copy,
              at ->
                  !Voids.isAt(copy, at)
                      && (rank > 0 || firstWith(copies, copy.timestamps()[at]) < 0)),
          new BitSet());
    }
    var corrected = new Corrected(new Points(), new BitSet());
    for (int at = 0; at < copy.size(); at++) {
      long nanos = copy.timestamps()[at];
      if (Timelines.find(unmarked, nanos) >= 0 && firstWith(copies, nanos) == rank) {
        int place = corrected.points.size();
        corrected.corrections.set(place, addShown(copies, nanos, corrected.points));
      } else if (!Voids.isAt(copy, at)) {
        corrected.points.addFrom(copy, at);
      }
    }
    return corrected;
  }

  /** Adds the first of the copies' points at a time that is no void, and says if there is one. */
  static boolean addShown(List<Points> copies, long nanos, Points into) {
    for (Points copy : copies) {
      int found = Timelines.find(copy, nanos);
      if (found >= 0 && !Voids.isAt(copy, found)) {
        into.addFrom(copy, found);
        return true;
      }
    }
    return false;
  }

  /** The rank of the first replica that has a time, or -1. */
  static int firstWith(List<Points> copies, long nanos) {
    for (int rank = 1; rank < copies.size(); rank++) {
      if (Timelines.find(copies.get(rank), nanos) >= 0) {
        return rank;
      }
    }
    return -1;
  }
}
