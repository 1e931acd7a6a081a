package io.skerry.lsm.scan;

import io.skerry.series.Points;

/** A series' parts, with stale markers at some more times. */
final class EndedParts implements Parts {
  private final Parts parts;
  private final long[] endNanos;
  private int nextEnd;

  /** The times are ascending. */
  EndedParts(Parts parts, long[] endNanos) {
    this.parts = parts;
    this.endNanos = endNanos;
  }

  @Override
  public boolean next(Points into) {
    if (nextEnd == endNanos.length) {
      return parts.next(into);
    }
    Points part = new Points();
    long throughNanos = parts.next(part) ? part.timestamps()[part.size() - 1] : Long.MAX_VALUE;
    Points markers = new Points();
    while (nextEnd < endNanos.length && endNanos[nextEnd] <= throughNanos) {
      markers.add(endNanos[nextEnd++], Points.FLOAT, Points.STALE_BITS);
    }
    into.clear();
    into.addAll(Timelines.union(part, markers));
    return into.size() > 0;
  }

  @Override
  public void rewind() {
    parts.rewind();
    nextEnd = 0;
  }
}
