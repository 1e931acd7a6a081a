package io.skerry.storage.memory;

import io.skerry.storage.manifest.StoredTable;
import io.skerry.storage.region.Leader;
import io.skerry.storage.region.Region;
import io.skerry.storage.region.Role;
import io.skerry.storage.services.Services;
import java.util.Comparator;
import java.util.List;

/** Frees the keys that have gone quiet, and keeps a node's tables within their budget. */
final class TablePolicy {
  private final Services services;

  TablePolicy(Services services) {
    this.services = services;
  }

  void review(List<Leader> leaders, List<Region> followed) {
    long excess = -services.memory().tableLimit();
    for (Leader leader : leaders) {
      restartIfStoredOnce(leader);
      leader.data().table().measure();
      excess += leader.restartsTable() ? 0 : leader.tableBytes();
    }
    // Followers' tables give way, and leaders' do not restart for them.
    long room = -excess;
    for (Region region : followed) {
      region.data().table().measure();
      long bytes = region.data().table().bytes();
      if (bytes > room && region.role() instanceof Role.Following) {
        region.data().unloadTable();
      } else {
        room -= bytes;
      }
    }
    if (excess > 0) {
      restartLargest(leaders, excess);
    } else {
      restartOneQuiet(leaders);
    }
  }

  /**
   * Leaders that wait for the store number their keys, and no flush ends those numbers. Past their
   * limit the largest start again, and the keys that are still written are logged anew.
   */
  void shedNumbers(List<Leader> onlyLogging) {
    long bytes = onlyLogging.stream().mapToLong(Leader::numberBytes).sum();
    if (bytes > services.memory().limit() / 4) {
      onlyLogging.stream()
          .max(Comparator.comparingLong(Leader::numberBytes))
          .ifPresent(Leader::shedNumbers);
    }
  }

  /** A flush would store its second copy, but an idle region has none before it needs the table. */
  private static void restartIfStoredOnce(Leader leader) {
    if (leader.data().manifest().table().filter(StoredTable::hasSingleCopy).isPresent()
        && leader.stage().holdsWholeRange()
        && !leader.restartsTable()
        && leader.restartedAt() <= leader.data().checkpoint().sequence()) {
      leader.restartTable();
    }
  }

  private static void restartLargest(List<Leader> leaders, long excess) {
    List<Leader> largestFirst =
        leaders.stream()
            .filter(leader -> !leader.restartsTable() && leader.data().table().bytes() > 0)
            .sorted(Comparator.comparingLong(leader -> -leader.tableBytes()))
            .toList();
    long left = excess;
    for (Leader leader : largestFirst) {
      if (left > 0) {
        left -= leader.tableBytes();
        leader.restartTable();
      }
    }
  }

  /** One at a time, since tables that began together fall due together. */
  private void restartOneQuiet(List<Leader> leaders) {
    long now = services.loop().wallMillis();
    long period = services.settings().quietPeriod().toMillis();
    for (Leader leader : leaders) {
      var stored = leader.data().manifest().table();
      if (stored.isPresent()
          && stored.get().isQuiet(now, period)
          && leader.data().table().hasId(stored.get().state().id())
          && leader.stage().holdsWholeRange()
          && !leader.restartsTable()) {
        leader.restartTable();
        return;
      }
    }
  }
}
