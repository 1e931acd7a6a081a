package io.skerry.sim.promises;

import io.skerry.sim.history.Batch;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;

/**
 * P1 and P3: a leader's read shows every batch that was acknowledged, or shown by any other read,
 * before it began. Each run ends with such reads after every host has lost power.
 */
final class LeadersShowEveryAcknowledgedWrite implements Promise {
  @Override
  public void check(History history) {
    for (int region = 0; region < history.regions(); region++) {
      Sightings sightings = new Sightings(history, region);
      for (Read read : sightings.reads()) {
        for (Batch batch : history.batches(region)) {
          long storedBy = sightings.storedByNanos(batch.write());
          if (read.fromLeader() && storedBy < read.sentNanos() && !read.shows(batch)) {
            throw new Violation(
                this,
                read + " lacks " + batch.write() + ", stored by " + storedBy / 1_000_000 + " ms");
          }
        }
      }
    }
  }
}
