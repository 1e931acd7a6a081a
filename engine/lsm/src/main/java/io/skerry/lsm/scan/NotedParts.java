package io.skerry.lsm.scan;

import io.skerry.series.Points;
import java.util.function.BinaryOperator;

/** A series' parts, with some more points that its buckets' notes call for. */
final class NotedParts implements Parts {
  private final Parts parts;
  private final Points noted;
  private final BinaryOperator<Points> union;
  private int next;

  private NotedParts(Parts parts, Points noted, BinaryOperator<Points> union) {
    this.parts = parts;
    this.noted = noted;
    this.union = union;
  }

  /** With stale markers at some ascending times, unless it has a point there. */
  static Parts ended(Parts parts, long[] endNanos) {
    Points markers = new Points();
    for (long nanos : endNanos) {
      markers.add(nanos, Points.FLOAT, Points.STALE_BITS);
    }
    return new NotedParts(parts, markers, Timelines::union);
  }

  /** With some samples, in place of any that it has at their times. */
  static Parts showing(Parts parts, Points samples) {
    return new NotedParts(parts, samples, (own, more) -> Timelines.union(more, own));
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
    into.addAll(union.apply(part, more));
    return into.size() > 0;
  }

  @Override
  public void rewind() {
    parts.rewind();
    next = 0;
  }
}
