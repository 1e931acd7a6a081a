package io.skerry.sim.promises;

import io.skerry.sim.history.Batch;
import io.skerry.sim.history.Cell;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.sim.history.Write;
import java.util.HashSet;
import java.util.Set;

/**
 * P1: the last write to a point wins, and stays the winner. A write applied twice, or an old file
 * that outranks a new one, revives a value that had been overwritten.
 */
final class WritesApplyOnceAndInOrder implements Promise {
  @Override
  public void check(History history) {
    for (int region = 0; region < history.regions(); region++) {
      Sightings sightings = new Sightings(history, region);
      Set<Long> overwrites = new HashSet<>();
      for (Read read : sightings.reads()) {
        for (Batch batch : history.batches(region)) {
          if (!read.shows(batch)) {
            continue;
          }
          Write loser = batch.write();
          for (Cell cell : batch.shared()) {
            Write winner = history.writes().get(read.points().getOrDefault(cell, loser.id()));
            if (winner.id() == loser.id()) {
              continue;
            }
            overwrites.add(pair(winner, loser));
            if (sightings.yieldsTo(winner, loser) || overwrites.contains(pair(loser, winner))) {
              throw new Violation(
                  this, read + " shows " + winner + " at " + cell + " over the later " + loser);
            }
          }
        }
      }
    }
  }

  private static long pair(Write winner, Write loser) {
    return winner.id() * 1_000_003L + loser.id();
  }
}
