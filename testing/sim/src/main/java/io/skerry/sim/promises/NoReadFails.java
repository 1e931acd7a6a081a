package io.skerry.sim.promises;

import io.skerry.sim.history.FailedRead;
import io.skerry.sim.history.History;
import java.util.function.Predicate;

/**
 * P6, P8: a read waits out a fault that costs no more than a failover.
 *
 * @param excused the reads that may fail
 */
public record NoReadFails(Predicate<FailedRead> excused) implements Promise {
  @Override
  public void check(History history) {
    for (FailedRead read : history.failedReads()) {
      if (!excused.test(read)) {
        throw new Violation(this, read.toString());
      }
    }
  }
}
