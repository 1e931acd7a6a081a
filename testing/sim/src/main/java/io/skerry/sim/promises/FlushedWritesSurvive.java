package io.skerry.sim.promises;

import io.skerry.sim.history.Batch;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;

/**
 * P7: once the log is rolled back or lost, a read fails or shows every write that was flushed, or
 * that a backup was promised to hold. Even a follower's does, since it starts from the store.
 */
final class FlushedWritesSurvive implements Promise {
  @Override
  public void check(History history) {
    for (Read read : history.reads()) {
      for (Batch batch : history.batches(read.region())) {
        if (batch.write().acknowledgedNanos() < history.flushedByNanos() && !read.shows(batch)) {
          throw new Violation(this, read + " lacks " + batch.write() + ", which was flushed");
        }
      }
    }
  }
}
