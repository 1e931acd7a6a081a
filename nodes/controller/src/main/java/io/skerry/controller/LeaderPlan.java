package io.skerry.controller;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each topic's leader so that few log nodes lead. As regions move, a storage node comes to
 * write most topics, and at every tick it pays for a message to each node that leads one of them.
 * Replicas stay spread, and the loss of a node that leads nothing stops no write.
 */
final class LeaderPlan {
  private LeaderPlan() {}

  /**
   * For each topic its leader, or null if no voter is fit. A greedy cover that takes a zone at a
   * time, since each zone holds every topic. It ignores who leads now, so it is the same at every
   * review.
   */
  static @Nullable Member[] of(Topics topics, List<Member> fit) {
    @Nullable Member[] leaders = new Member[topics.count()];
    Map<Member, List<Integer>> uncovered = new LinkedHashMap<>();
    fit.stream()
        .sorted(Comparator.comparing(Member::id))
        .forEach(node -> uncovered.put(node, new ArrayList<>()));
    Map<String, List<Integer>> byId = new HashMap<>();
    uncovered.forEach((node, held) -> byId.put(node.id(), held));
    for (int topic = 0; topic < topics.count(); topic++) {
      for (String voter : topics.voters(topic)) {
        byId.getOrDefault(voter, new ArrayList<>()).add(topic);
      }
    }
    Set<String> zones = new HashSet<>();
    while (true) {
      uncovered.values().forEach(held -> held.removeIf(topic -> leaders[topic] != null));
      uncovered.values().removeIf(List::isEmpty);
      if (uncovered.isEmpty()) {
        return leaders;
      }
      Map.Entry<Member, List<Integer>> best =
          Collections.max(
              uncovered.entrySet(),
              Comparator.<Map.Entry<Member, List<Integer>>, Boolean>comparing(
                      node -> zones.contains(node.getKey().zone()))
                  .thenComparingInt(node -> node.getValue().size()));
      zones.add(best.getKey().zone());
      best.getValue().forEach(topic -> leaders[topic] = best.getKey());
    }
  }
}
