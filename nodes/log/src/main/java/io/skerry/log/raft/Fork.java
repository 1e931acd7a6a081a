package io.skerry.log.raft;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Voters whose logs are of different histories, as after a rollback that was undone on some of
 * them. Terms then say nothing of which log is better, so the one with the most entries goes on,
 * and among equals the one that most voters have.
 *
 * @param losers the voters whose logs are not the beginning of that one
 * @param contested whether one of those is further than it in some region
 */
record Fork(List<String> losers, boolean contested) {
  /** Within one history, the log that ends latest holds all that any voter knows as committed. */
  static Optional<Fork> among(Map<String, Outline> logs) {
    Comparator<Outline> byEnd = Comparator.comparing(log -> log.lineage().last());
    Outline latest = Collections.max(logs.values(), byEnd);
    if (logs.values().stream().allMatch(log -> latest.lineage().holds(log.committed()))) {
      return Optional.empty();
    }
    // Two voters that gave way would be two empty disks, which stops the topic.
    ToLongFunction<Outline> backers =
        log ->
            logs.values().stream()
                .filter(other -> log.lineage().holds(other.lineage().last()))
                .count();
    Outline furthest =
        Collections.max(
            logs.values(),
            Comparator.comparingLong(Outline::entries)
                .thenComparingLong(backers)
                .thenComparing(byEnd));
    List<Map.Entry<String, Outline>> losers =
        logs.entrySet().stream()
            .filter(log -> !furthest.lineage().holds(log.getValue().lineage().last()))
            .toList();
    return losers.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Fork(
                losers.stream().map(Map.Entry::getKey).toList(),
                losers.stream().anyMatch(log -> log.getValue().isAheadAnywhereOf(furthest))));
  }
}
