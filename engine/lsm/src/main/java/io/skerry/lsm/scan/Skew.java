package io.skerry.lsm.scan;

import io.skerry.series.Points;

/**
 * Only a fall within one replica's own samples is a reset. A sample that would make any other fall
 * at an edge of its gap is passed over. No sample beyond those edges bears on that.
 */
final class Skew {
  /** No more of a copy's samples are looked through for a fall of its own. */
  static final int SAMPLES = 128;

  private final ReplicaChoice choice;
  private final Points copy;
  private final Points shown;

  /** The copy has no voids. */
  Skew(ReplicaChoice choice, Points copy, Points other) {
    this.choice = choice;
    this.copy = copy;
    shown = Voids.leftOut(other);
  }

  /** Judges a point of the copy that lies in a gap of the shown ones. */
  boolean fakesReset(int at) {
    long nanos = copy.timestamps()[at];
    int next = Timelines.firstFrom(shown, nanos);
    boolean hasBefore = choice.isInReach(shown, next - 1, nanos);
    boolean hasAfter = choice.isInReach(shown, next, nanos);
    boolean shownFalls = hasBefore && hasAfter && shown.number(next) < shown.number(next - 1);
    return !shownFalls
        && ((hasBefore && fallsUnseen(at, next - 1, -1)) || (hasAfter && fallsUnseen(at, next, 1)));
  }

  /** Whether there is a fall between a point and an edge, and none in the copy on the way there. */
  private boolean fallsUnseen(int at, int edge, int direction) {
    if (!(direction * (shown.number(edge) - copy.number(at)) < 0)) {
      return false;
    }
    for (int each = at; Math.abs(each - at) < SAMPLES; each += direction) {
      if (direction * (copy.timestamps()[each] - shown.timestamps()[edge]) >= 0) {
        return true;
      } else if (!choice.isInReach(copy, each + direction, copy.timestamps()[at])
          || direction * (copy.number(each + direction) - copy.number(each)) < 0) {
        return false;
      }
    }
    return false;
  }
}
