package io.skerry.lsm.scan;

import io.skerry.series.Points;

/** A series' parts, with the stale markers that its buckets' notes call for. */
final class NotedParts implements Parts {
  private final Parts parts;
  private final Points noted;
  private int next;

  private NotedParts(Parts parts, Points noted) {
    this.parts = parts;
    this.noted = noted;
  }

  /** With stale markers at some ascending times, unless it has a point there. */
  static Parts ended(Parts parts, long[] endNanos) {
    Points markers = new Points();
    for (long nanos : endNanos) {
      markers.add(nanos, Points.FLOAT, Points.STALE_BITS);
    }
    return new NotedParts(parts, markers);
  }

  @Override
  public boolean next(Points into) {
    if (next == noted.size()) {
      return parts.next(into);
    }
    Points part = new Points();
    long throughNanos = parts.next(part) ? part.timestamps()[part.size() - 1] : Long.MAX_VALUE;
    Points more = new Points();
    while (next < noted.size() && noted.timestamps()[next] <= throughNanos) {
      more.addFrom(noted, next++);
    }
    into.clear();
    into.addAll(Timelines.union(part, more));
    return into.size() > 0;
  }

  @Override
  public void rewind() {
    parts.rewind();
    next = 0;
  }
}
