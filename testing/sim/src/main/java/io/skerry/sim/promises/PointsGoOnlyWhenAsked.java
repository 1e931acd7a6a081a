package io.skerry.sim.promises;

import io.skerry.sim.history.Batch;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.sim.history.Removal;
import java.util.List;

/**
 * P7: whatever the clocks say, an acknowledged point is missing only if an operator asked for that,
 * and once such a request is answered the point does not show.
 */
public record PointsGoOnlyWhenAsked(List<Removal> removals) implements Promise {
  @Override
  public void check(History history) {
    for (Read read : history.reads()) {
      for (Batch batch : history.batches(read.region())) {
        if (read.shows(batch)) {
          for (Removal removal : removals) {
            if (removal.mustHide(batch, read)) {
              throw new Violation(this, read + " shows " + batch.witness() + " after " + removal);
            }
          }
        } else if (batch.write().acknowledgedNanos() < read.sentNanos()
            && removals.stream().noneMatch(removal -> removal.mayHide(batch, read))) {
          throw new Violation(this, read + " lacks " + batch.witness() + " of " + batch.write());
        }
      }
    }
  }
}
