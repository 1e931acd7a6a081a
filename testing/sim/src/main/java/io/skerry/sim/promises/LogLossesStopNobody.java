package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import io.skerry.sim.history.Write;
import java.time.Duration;
import java.util.List;

/**
 * P8: with one log node long dead, a second one's restart or loss stops writes only briefly. By the
 * limit, a write sent since then has been acknowledged and none is still held up. From then on
 * every write is acknowledged within two seconds.
 *
 * @param sinceNanos when the second node started, or was lost
 */
public record LogLossesStopNobody(long sinceNanos, long untilNanos, Duration limit)
    implements Promise {
  private static final long ORDINARY_NANOS = Duration.ofSeconds(2).toNanos();

  @Override
  public void check(History history) {
    long resumedNanos = sinceNanos + limit.toNanos();
    List<Write> writes =
        history.writes().stream().filter(write -> write.sentNanos() < untilNanos).toList();
    if (writes.stream()
        .noneMatch(
            write ->
                write.sentNanos() >= sinceNanos && write.acknowledgedNanos() <= resumedNanos)) {
      throw new Violation(this, "no write was acknowledged within " + limit.toSeconds() + " s");
    }
    for (Write write : writes) {
      boolean refusedInTime =
          write.outcome() == Write.Outcome.REFUSED && write.answeredNanos() <= resumedNanos;
      long dueNanos = Math.max(resumedNanos, write.sentNanos() + ORDINARY_NANOS);
      if (!refusedInTime && write.acknowledgedNanos() > dueNanos) {
        throw new Violation(this, write + " was held up beyond " + limit.toSeconds() + " s");
      }
    }
  }
}
