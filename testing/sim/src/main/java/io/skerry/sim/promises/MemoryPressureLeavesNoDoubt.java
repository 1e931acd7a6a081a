package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import io.skerry.sim.history.Write;

/** P4: while only the object store fails, each write is acknowledged or refused. */
public final class MemoryPressureLeavesNoDoubt implements Promise {
  @Override
  public void check(History history) {
    for (Write write : history.writes()) {
      if (write.outcome() == Write.Outcome.IN_DOUBT) {
        throw new Violation(this, write.toString());
      }
    }
  }
}
