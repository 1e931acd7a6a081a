package io.skerry.controller.topics;

import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Topics;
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
 *
 * <p>But a leader sends each byte to both followers, so under heavy writing its network matters
 * more than messages do, and then every log node leads. See journal/ten-times.md.
 */
final class LeaderPlan {
  /**
   * Leaders are spread when log nodes journal more than this on average, and gathered below half.
   */
  private static final long MAX_BYTES_PER_SECOND = 16 << 20;

  private boolean spread;

  /**
   * For each topic its leader, or null if no voter is fit. The plan ignores who leads now, so it is
   * the same at every review.
   */
  @Nullable Member[] review(Topics topics, List<Member> fit) {
    double mean = fit.stream().mapToLong(node -> node.journalBytesPerSecond).average().orElse(0);
    spread = mean * (spread ? 2 : 1) > MAX_BYTES_PER_SECOND;
    return spread ? even(topics, fit) : gathered(topics, fit);
  }

  /** Gives each topic in turn to the voter that has the fewest. */
  private static @Nullable Member[] even(Topics topics, List<Member> fit) {
    @Nullable Member[] leaders = new Member[topics.count()];
    Map<Member, Integer> led = new HashMap<>();
    for (int topic = 0; topic < leaders.length; topic++) {
      List<String> voters = topics.voters(topic);
      Member leader =
          fit.stream()
              .filter(node -> voters.contains(node.id()))
              .min(
                  Comparator.<Member>comparingInt(node -> led.getOrDefault(node, 0))
                      .thenComparing(Member::id))
              .orElse(null);
      leaders[topic] = leader;
      if (leader != null) {
        led.merge(leader, 1, Integer::sum);
      }
    }
    return leaders;
  }

  /** A greedy cover that takes a zone at a time, since each zone holds every topic. */
  private static @Nullable Member[] gathered(Topics topics, List<Member> fit) {
    @Nullable Member[] leaders = new Member[topics.count()];
    Map<Member, List<Integer>> uncovered = new LinkedHashMap<>();
    fit.stream()
        .sorted(Comparator.comparing(Member::id))
        .forEach(node -> uncovered.put(node, new ArrayList<>()));
    Map<String, List<Integer>> byId = new HashMap<>();
    uncovered.forEach((node, itsTopics) -> byId.put(node.id(), itsTopics));
    for (int topic = 0; topic < topics.count(); topic++) {
      for (String voter : topics.voters(topic)) {
        byId.getOrDefault(voter, new ArrayList<>()).add(topic);
      }
    }
    Set<String> zones = new HashSet<>();
    while (true) {
      uncovered.values().forEach(itsTopics -> itsTopics.removeIf(topic -> leaders[topic] != null));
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
