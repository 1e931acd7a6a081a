package io.skerry.sim.promises;

import io.skerry.sim.history.Batch;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Write;
import java.time.Duration;
import java.util.List;

/**
 * P5: under moves and single failures, every write is acknowledged within a limit.
 *
 * @param fromNanos writes sent before this moment are exempt
 */
public record WritesPauseBriefly(Duration limit, long fromNanos) implements Promise {
  public WritesPauseBriefly(Duration limit) {
    this(limit, 0);
  }

  @Override
  public void check(History history) {
    for (Write write : history.writes()) {
      if (write.sentNanos() >= fromNanos
          && write.acknowledgedNanos() - write.sentNanos() > limit.toNanos()) {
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
