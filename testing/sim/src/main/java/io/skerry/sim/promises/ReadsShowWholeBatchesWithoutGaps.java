package io.skerry.sim.promises;

import io.skerry.sim.history.Batch;
import io.skerry.sim.history.Cell;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.sim.history.Write;

/** P3: any read, a follower's too, shows a prefix of the region's log, in whole batches. */
final class ReadsShowWholeBatchesWithoutGaps implements Promise {
  @Override
  public void check(History history) {
    for (int region = 0; region < history.regions(); region++) {
      Sightings sightings = new Sightings(history, region);
      for (Read read : sightings.reads()) {
        Write latest = null;
        for (Batch batch : history.batches(region).reversed()) {
          checkWhole(read, batch);
          if (read.shows(batch)) {
            latest = latest == null ? batch.write() : latest;
          } else if (latest != null && sightings.precedes(batch.write(), latest)) {
            throw new Violation(
                this, read + " shows " + latest + " but not the earlier " + batch.write());
          }
        }
      }
    }
  }

  private void checkWhole(Read read, Batch batch) {
    boolean shown = read.shows(batch);
    for (Cell cell : batch.shared()) {
      Integer value = read.points().get(cell);
      if (shown ? value == null : value != null && value == batch.write().id()) {
        throw new Violation(
            this, read + " shows only a part of " + batch.write() + ", as " + cell + " tells");
      }
    }
  }
}
