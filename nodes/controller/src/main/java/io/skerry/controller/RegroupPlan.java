package io.skerry.controller;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.controller.BalancePlan.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Works out moves that bring stray regions back to their topic's neighbours. A node pays for a
 * stream of appends to each topic that it writes, and a day of moves would give it all of them.
 *
 * <p>A region only goes to a node with at least as many of its topic, so this comes to an end. Both
 * nodes stay well inside the loads that the balancer accepts, so the two never undo each other.
 */
final class RegroupPlan {
  /** How many topics a node may write beyond the fewest that its regions could lie in. */
  private static final int SPARE_TOPICS = 2;

  /** More of a topic than this on one node are a group that is worth its stream. */
  private static final int MAX_STRAYS = 8;

  private static final double FLOOR = 0.85;
  private static final int MAX_STEPS_PER_NODE = 8;

  private final ClusterSpec cluster;
  private final Placer placer;
  private final Map<Member, Double> weights;
  private final List<Member> targets;
  private final Set<List<Object>> receiving = new HashSet<>();
  private final Set<List<Object>> giving = new HashSet<>();
  private final List<Step> steps = new ArrayList<>();

  RegroupPlan(
      ClusterSpec cluster, Placer placer, Map<Member, Double> weights, List<Member> targets) {
    this.cluster = cluster;
    this.placer = placer;
    this.weights = weights;
    this.targets = targets;
  }

  /** How many topics too many a node writes. */
  static int excess(ClusterSpec cluster, Member node) {
    long fewest = Math.ceilDiv((long) node.leads.size() * cluster.topics(), cluster.regions());
    return node.topicsLed - (int) fewest - SPARE_TOPICS;
  }

  List<Step> steps(Map<Member, List<Region>> movable) {
    movable.forEach(this::tidy);
    return steps;
  }

  private void tidy(Member from, List<Region> movable) {
    int limit = steps.size() + MAX_STEPS_PER_NODE;
    int topicsLeft = excess(cluster, from);
    Map<Integer, List<Region>> byTopic =
        movable.stream()
            .collect(
                Collectors.groupingBy(region -> region.topic, TreeMap::new, Collectors.toList()));
    List<Integer> rarestFirst = new ArrayList<>(byTopic.keySet());
    rarestFirst.sort(Comparator.comparingInt(topic -> from.leadsByTopic[topic]));
    for (int topic : rarestFirst) {
      if (topicsLeft <= 0 || from.leadsByTopic[topic] > MAX_STRAYS || steps.size() >= limit) {
        return;
      }
      int before = steps.size();
      if (!receiving.contains(List.of(from.id(), topic))) {
        Objects.requireNonNull(byTopic.get(topic)).stream()
            .limit(limit - before)
            .forEach(region -> move(region, from));
      }
      topicsLeft -= steps.size() > before ? 1 : 0;
    }
  }

  private void move(Region region, Member from) {
    int topic = region.topic;
    double moved = placer.weight(region, from);
    if (weight(from) - moved < FLOOR * placer.mean()) {
      return;
    }
    targets.stream()
        .filter(to -> !to.equals(from) && to.leadsByTopic[topic] >= from.leadsByTopic[topic])
        .filter(to -> weight(to) + moved <= Placer.TOPIC_CEILING * placer.mean())
        .filter(to -> !giving.contains(List.of(to.id(), topic)))
        .max(Comparator.comparingInt(to -> to.leadsByTopic[topic]))
        .ifPresent(
            to -> {
              weights.merge(from, -moved, Double::sum);
              weights.merge(to, moved, Double::sum);
              giving.add(List.of(from.id(), topic));
              receiving.add(List.of(to.id(), topic));
              steps.add(new Step(region, from, to));
            });
  }

  private double weight(Member node) {
    return Objects.requireNonNull(weights.get(node));
  }
}
