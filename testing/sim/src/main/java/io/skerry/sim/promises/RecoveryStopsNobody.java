package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.sim.history.Write;
import java.time.Duration;
import java.util.BitSet;

/**
 * P8: however much a failover has to replay, no write is refused or waits for over 3 s, and every
 * region is read again within 10 s.
 */
public record RecoveryStopsNobody(long failedNanos, long untilNanos) implements Promise {
  private static final long WRITE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long READ_NANOS = Duration.ofSeconds(10).toNanos();

  @Override
  public void check(History history) {
    var during = history.writes().stream().filter(this::sentDuring).toList();
    var late =
        during.stream()
            .filter(write -> write.acknowledgedNanos() - write.sentNanos() > WRITE_NANOS)
            .toList();
    if (!late.isEmpty()) {
      throw new Violation(
          this,
          "%d of %d writes were not acknowledged within 3 s, the last being %s"
              .formatted(late.size(), during.size(), late.getLast()));
    }
    BitSet unread = new BitSet();
    unread.set(0, history.regions());
    for (Read read : history.reads()) {
      if (read.sentNanos() >= failedNanos && read.answeredNanos() <= failedNanos + READ_NANOS) {
        unread.clear(read.region());
      }
    }
    if (!unread.isEmpty()) {
      throw new Violation(this, "regions " + unread + " were not read within 10 s");
    }
  }

  private boolean sentDuring(Write write) {
    return write.sentNanos() >= failedNanos && write.sentNanos() < untilNanos;
  }
}
