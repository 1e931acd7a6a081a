package io.skerry.storage.memory;

import io.skerry.storage.manifest.StoredTable;
import io.skerry.storage.region.Leader;
import io.skerry.storage.region.Region;
import io.skerry.storage.region.Role;
import io.skerry.storage.services.Services;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Frees the keys that have gone quiet, and keeps a node's tables within their budget.
 *
 * <p>Past their limit they first borrow from the buffers, since a smaller buffer costs far less
 * than keys that are logged again. Past that, the settled tables stay and the same few end with
 * each of their flushes. Series come round in turn, so it would cost more if each table took its
 * turn.
 */
final class TablePolicy {
  /** A table, and how much of it came since its region's last flush. */
  private record Table(Leader leader, long bytes, double newShare) {}

  private final Services services;
  private long wantedBytes;

  TablePolicy(Services services) {
    this.services = services;
  }

  /** What the leaders' tables would take if all had room, as of the last review. */
  long wantedBytes() {
    return wantedBytes;
  }

  void review(List<Leader> leaders, List<Region> followed) {
    wantedBytes = 0;
    long excess = -services.memory().tableLimit();
    for (Leader leader : leaders) {
      restartIfStoredOnce(leader);
      leader.data().table().measure();
      leader.setTableFits(true);
      wantedBytes += leader.wantedTableBytes();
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
      ration(leaders);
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

  private void ration(List<Leader> leaders) {
    List<Table> settledFirst =
        leaders.stream()
            .filter(leader -> !leader.restartsTable() && leader.data().table().bytes() > 0)
            .map(
                leader ->
                    new Table(leader, leader.tableBytes(), leader.data().table().unpaidShare()))
            .sorted(Comparator.comparingDouble(Table::newShare).thenComparingLong(Table::bytes))
            .toList();
    List<Table> leftOut = new ArrayList<>();
    long ceiling = services.memory().tableCeiling();
    // Those that are left out are half full on average, so the others leave them that much.
    long room = Math.clamp(2 * ceiling - wantedBytes, services.memory().tableLimit(), ceiling);
    long excess = -ceiling;
    for (Table table : settledFirst) {
      excess += table.bytes;
      if (table.bytes <= room) {
        room -= table.bytes;
      } else {
        table.leader.setTableFits(false);
        leftOut.add(table);
      }
    }
    leftOut.sort(Comparator.comparingLong(table -> -table.bytes));
    for (Table table : leftOut) {
      if (excess > 0) {
        excess -= table.bytes;
        table.leader.giveUpTable();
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
