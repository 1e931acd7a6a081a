package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.sim.history.Write;
import java.util.List;

/** For one region, the moment by which each write is known to have been in the log. */
final class Sightings {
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

  /** Whether the first must come before the second in the region's log. */
  boolean precedes(Write first, Write second) {
    return storedByNanos(first) < second.sentNanos();
  }
}
