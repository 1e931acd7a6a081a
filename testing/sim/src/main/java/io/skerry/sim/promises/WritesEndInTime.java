package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import io.skerry.sim.history.Write;
import java.time.Duration;

/**
 * P4: a gateway answers within 30 s, and refuses within 5 s or not at all. Only the time for which
 * it was paused or dead does not count.
 */
public final class WritesEndInTime implements Promise {
  @Override
  public void check(History history) {
    for (Write write : history.writes()) {
      Duration limit = Duration.ofSeconds(write.outcome() == Write.Outcome.REFUSED ? 5 : 30);
      if (write.gatewayUptime().ranNanos() > limit.toNanos()) {
        throw new Violation(this, write + " took over " + limit.toSeconds() + " s");
      }
    }
  }
}
