package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.sim.history.Write;
import java.time.Duration;

/**
 * P8: while a machine is slow no write is refused, and reads answer within 10 s. Once the cluster
 * has had time to react, no write waits for that machine at all.
 */
public record SlowMachinesStopNobody(long beganNanos, Duration reaction, long endedNanos)
    implements Promise {
  /** Under half of the least wait that any of the faults adds. */
  private static final Duration CALM_WAIT = Duration.ofMillis(90);

  private static final Duration READ_WAIT = Duration.ofSeconds(10);

  @Override
  public void check(History history) {
    for (Write write : history.writes()) {
      long sinceNanos = write.sentNanos() - beganNanos;
      if (sinceNanos < 0 || write.sentNanos() > endedNanos) {
        continue;
      }
      if (write.outcome() != Write.Outcome.ACKNOWLEDGED) {
        throw new Violation(this, write + " failed");
      }
      if (sinceNanos > reaction.toNanos()
          && write.answeredNanos() - write.sentNanos() > CALM_WAIT.toNanos()) {
        throw new Violation(
            this, write + " was still slow " + sinceNanos / 1_000_000 + " ms into the fault");
      }
    }
    for (Read read : history.reads()) {
      if (read.sentNanos() >= beganNanos
          && read.sentNanos() <= endedNanos
          && read.answeredNanos() - read.sentNanos() > READ_WAIT.toNanos()) {
        throw new Violation(this, read + " took too long");
      }
    }
  }
}
