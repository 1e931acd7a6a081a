package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.sim.history.Write;
import java.util.List;

/** For one region, the moment by which each write is known to have been in the log. */
final class Sightings {
  private static final long OLD_NANOS = 30_000_000_000L;

  private final List<Read> reads;
  private final long[] storedByNanos;

  Sightings(History history, int region) {
    reads = history.reads().stream().filter(read -> read.region() == region).toList();
    storedByNanos = history.writes().stream().mapToLong(Write::acknowledgedNanos).toArray();
    for (Read read : reads) {
      for (int id : read.points().values()) {
        storedByNanos[id] = Math.min(storedByNanos[id], read.answeredNanos());
      }
    }
  }

  List<Read> reads() {
    return reads;
  }

  long storedByNanos(Write write) {
    return storedByNanos[write.id()];
  }

  /**
   * Whether the first, if it is in the region's log at all, must come before the second: it was
   * stored, given up as in doubt or 30 s old when the second was sent.
   */
  boolean yieldsTo(Write first, Write second) {
    // A jump of its clock makes a gateway give up early, which no real monotonic clock does.
    long givenUpNanos =
        first.gatewayUptime().jumpedNanos() > 0 ? Write.NEVER : first.answeredNanos();
    return precedes(first, second)
        || Math.min(givenUpNanos, first.sentNanos() + OLD_NANOS) < second.sentNanos();
  }

  /** Whether the first must come before the second in the region's log. */
  boolean precedes(Write first, Write second) {
    return storedByNanos(first) < second.sentNanos();
  }
}
