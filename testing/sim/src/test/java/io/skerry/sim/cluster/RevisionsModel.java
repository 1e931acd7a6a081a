package io.skerry.sim.cluster;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What some meters have stored, and what shows. The times are so far apart that each is judged
 * alone.
 */
final class RevisionsModel {
  /** A point's place. A revision has no replica, and a replica is "a" or "b". */
  record Cell(int meter, long millis, int revision, String replica) {}

  record Row(Cell cell, double value) {}

  private static final Comparator<Cell> LOWEST_FIRST =
      Comparator.comparingInt(Cell::revision)
          .thenComparing(Cell::replica, Comparator.reverseOrder());

  private final Map<Cell, Double> stored = new HashMap<>();

  void write(List<Row> rows) {
    rows.forEach(row -> stored.put(row.cell, row.value));
  }

  void delete(Predicate<Cell> cells) {
    stored.keySet().removeIf(cells);
  }

  Map<Cell, Double> stored() {
    return stored;
  }

  /** Each meter's readings, if only some cells had been written. */
  Map<Integer, NavigableMap<Long, Double>> shown(Predicate<Cell> seen) {
    Map<Integer, NavigableMap<Long, Double>> shown = new TreeMap<>();
    for (Cell cell : stored.keySet().stream().filter(seen).sorted(LOWEST_FIRST).toList()) {
      shown.computeIfAbsent(cell.meter, _ -> new TreeMap<>()).put(cell.millis, stored.get(cell));
    }
    return shown;
  }
}
