package io.skerry.sim.promises;

import io.skerry.sim.history.Batch;
import io.skerry.sim.history.Cell;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.sim.history.Write;

/** P6: every value read was sent to that very point before the read ended. */
final class OnlyWrittenPointsShow implements Promise {
  @Override
  public void check(History history) {
    for (Read read : history.readsAndParts()) {
      read.points()
          .forEach(
              (cell, id) -> {
                if (id < 0
                    || id >= history.writes().size()
                    || !wrote(history.writes().get(id), cell, read)) {
                  throw new Violation(
                      this, read + " shows " + id + " at " + cell + ", which nobody wrote there");
                }
              });
    }
  }

  private static boolean wrote(Write write, Cell cell, Read read) {
    for (Batch batch : write.batches()) {
      if (batch.region() == read.region()) {
        return write.sentNanos() <= read.answeredNanos()
            && (batch.witness().equals(cell) || batch.shared().contains(cell));
      }
    }
    return false;
  }
}
