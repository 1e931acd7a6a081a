package io.skerry.sim.promises;

import io.skerry.sim.history.Batch;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Write;
import java.time.Duration;
import java.util.List;

/** P5: under moves and single failures, every write is acknowledged within a limit. */
public record WritesPauseBriefly(Duration limit) implements Promise {
  @Override
  public void check(History history) {
    for (Write write : history.writes()) {
      if (write.acknowledgedNanos() - write.sentNanos() > limit.toNanos()) {
        List<Integer> regions = write.batches().stream().map(Batch::region).toList();
        throw new Violation(
            this,
            write
                + " to regions "
                + regions
                + " was not acknowledged within "
                + limit.toMillis()
                + " ms");
      }
    }
  }
}
