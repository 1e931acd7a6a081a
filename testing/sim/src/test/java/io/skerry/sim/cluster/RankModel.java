package io.skerry.sim.cluster;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What each copy of some series holds, and what shows. A replica is "a" or "b", or empty for a
 * write without the label. The times are so far apart that each is judged alone.
 */
final class RankModel {
  static final List<String> BY_RANK = List.of("", "a", "b");

  record Place(String device, long nanos) {}

  private static final class Cell {
    final Map<String, Double> values = new HashMap<>();

    /** Below level 6: the replicas that have written, and those that had before the correction. */
    final Set<String> writers = new HashSet<>();

    Set<String> corrected = Set.of();
  }

  private final Map<Place, Cell> cells = new HashMap<>();
  private boolean ranked;

  boolean isRanked() {
    return ranked;
  }

  /** No answer changes. */
  void finalizeUpgrade() {
    cells.values().stream()
        .filter(cell -> !ranked && cell.values.containsKey(""))
        .forEach(cell -> cell.values.keySet().retainAll(Set.of("")));
    ranked = true;
  }

  /** A NaN is a void. */
  void write(Place place, String replica, double value) {
    Cell cell = cells.computeIfAbsent(place, _ -> new Cell());
    if (!ranked && replica.isEmpty()) {
      cell.values.clear();
      cell.corrected = Set.copyOf(cell.writers);
    } else if (!ranked) {
      cell.writers.add(replica);
      if (cell.corrected.isEmpty() || cell.corrected.contains(replica)) {
        cell.values.remove("");
      }
    }
    cell.values.compute(replica, (_, _) -> Double.isNaN(value) ? null : value);
  }

  void delete(Predicate<Place> places) {
    cells.keySet().removeIf(places);
  }

  /** Only from level 6. */
  void deleteCopy(Predicate<Place> places, String replica) {
    cells.forEach(
        (place, cell) ->
            cell.values.keySet().removeIf(each -> places.test(place) && each.equals(replica)));
  }

  Map<Place, Double> copy(String replica) {
    Map<Place, Double> points = new HashMap<>();
    cells.forEach(
        (place, cell) -> {
          boolean isLate = !ranked && !replica.isEmpty() && cell.values.containsKey("");
          if (cell.values.containsKey(replica) && !isLate) {
            points.put(place, cell.values.get(replica));
          }
        });
    return points;
  }

  Map<Place, Double> shown() {
    Map<Place, Double> points = new HashMap<>();
    BY_RANK.reversed().forEach(replica -> points.putAll(copy(replica)));
    return points;
  }
}
