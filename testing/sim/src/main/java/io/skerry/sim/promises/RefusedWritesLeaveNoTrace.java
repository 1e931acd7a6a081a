package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.sim.history.Write;

/** P4: no read ever shows a point of a refused write, in any region. */
final class RefusedWritesLeaveNoTrace implements Promise {
  @Override
  public void check(History history) {
    for (Read read : history.readsAndParts()) {
      for (int id : read.points().values()) {
        Write write = history.writes().get(id);
        if (write.outcome() == Write.Outcome.REFUSED) {
          throw new Violation(this, read + " shows " + write);
        }
      }
    }
  }
}
