package io.skerry.sim.promises;

import io.skerry.sim.history.Batch;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Write;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * P8: whatever ails one node or region, none is stopped for long. A region is stopped from a write
 * that is refused or kept waiting, until one is acknowledged.
 *
 * @param excused the writes that may be held up
 */
public record EveryRegionKeepsTakingWrites(Duration limit, Predicate<Write> excused)
    implements Promise {
  @Override
  public void check(History history) {
    Map<Integer, Write> firstUnserved = new HashMap<>();
    for (Write write : history.writes()) {
      if (excused.test(write)) {
        continue;
      }
      for (Batch batch : write.batches()) {
        Write first = firstUnserved.computeIfAbsent(batch.region(), _ -> write);
        if (write.answeredNanos() - first.sentNanos() > limit.toNanos()) {
          throw new Violation(
              this, "region %d took nothing from %s to %s".formatted(batch.region(), first, write));
        }
        if (write.outcome() == Write.Outcome.ACKNOWLEDGED) {
          firstUnserved.remove(batch.region());
        }
      }
    }
  }
}
