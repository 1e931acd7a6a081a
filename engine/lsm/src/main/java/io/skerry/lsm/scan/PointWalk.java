package io.skerry.lsm.scan;

import io.skerry.series.Points;

/** Goes through {@link Parts} point by point, and holds one part at a time. */
final class PointWalk {
  private final Parts parts;
  private final Points part = new Points();
  private int at;
  private boolean ended;

  PointWalk(Parts parts) {
    this.parts = parts;
  }

  /** Whether it is at a point. Only then may that be asked about. */
  boolean hasPoint() {
    if (!ended && at == part.size()) {
      at = 0;
      ended = !parts.next(part);
    }
    return !ended;
  }

  /** Passes the points before a time, and says whether there is one at it. */
  boolean seek(long nanos) {
    while (hasPoint() && nanos() < nanos) {
      advance();
    }
    return hasPoint() && nanos() == nanos;
  }

  void advance() {
    at++;
  }

  long nanos() {
    return part.timestamps()[at];
  }

  byte kind() {
    return part.kinds()[at];
  }

  long bits() {
    return part.values()[at];
  }

  double number() {
    return part.number(at);
  }

  void copyTo(Points into) {
    into.addFrom(part, at);
  }
}
