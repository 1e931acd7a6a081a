package io.skerry.controller;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works out one round of moves that evens out load.
 *
 * <p>Each move must narrow the gap between its two nodes by a margin, so no sequence of them can
 * lead back to where it began. A region too hot to fit anywhere else stays, and its neighbours go.
 */
final class BalancePlan {
  /** A planned move. */
  record Step(Region region, Member from, Member to) {}

  /** A round stops when every node is within this share of the mean. */
  private static final double TOLERANCE = 0.03;

  /** A region moves only if it weighs less than this share of the gap between the two nodes. */
  private static final double MAX_SHARE_OF_GAP = 0.8;

  private final Placer placer;
  private final List<Member> targets;
  private final Map<Member, Double> weights;
  private final Map<Member, List<Region>> movable;
  private final Set<List<Object>> topicsGained = new HashSet<>();
  private final double mean;

  /**
   * Prepares a round.
   *
   * @param weights of every usable node
   * @param movable for each node that may give regions, those that may go
   */
  BalancePlan(
      Placer placer,
      Map<Member, Double> weights,
      Map<Member, List<Region>> movable,
      List<Member> targets) {
    this.placer = placer;
    this.weights = weights;
    this.movable = movable;
    this.targets = targets;
    mean = weights.values().stream().mapToDouble(Double::doubleValue).average().orElse(0);
  }

  List<Step> steps(int limit) {
    List<Step> steps = new ArrayList<>();
    while (steps.size() < limit && !movable.isEmpty() && !targets.isEmpty()) {
      Member from = Collections.max(movable.keySet(), Comparator.comparingDouble(this::weight));
      Member lightest = Collections.min(targets, Comparator.comparingDouble(this::weight));
      if (weight(from) - weight(lightest) <= 2 * TOLERANCE * mean || weight(from) <= mean) {
        break;
      }
      Region region = choose(from, lightest);
      if (region == null) {
        movable.remove(from);
        continue;
      }
      double moved = placer.weight(region, from);
      Member to = preferNeighbour(region, moved, from, lightest);
      Objects.requireNonNull(movable.get(from)).remove(region);
      weights.merge(from, -moved, Double::sum);
      weights.merge(to, moved, Double::sum);
      topicsGained.add(List.of(to.id(), region.topic));
      steps.add(new Step(region, from, to));
    }
    return steps;
  }

  /** The region nearest to what would bring one of the two nodes to the mean. */
  private @Nullable Region choose(Member from, Member to) {
    double gap = weight(from) - weight(to);
    double ideal = Math.min(weight(from) - mean, Math.max(0, mean - weight(to)));
    Region best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    for (Region region : Objects.requireNonNull(movable.get(from))) {
      double moved = placer.weight(region, from);
      double cost = Math.abs(moved - ideal) - (hasTopic(to, region) ? moved / 2 : 0);
      if (moved < MAX_SHARE_OF_GAP * gap && cost < bestCost) {
        best = region;
        bestCost = cost;
      }
    }
    return best;
  }

  /** A node that already writes the region's topic, if the region fits there under the mean. */
  private Member preferNeighbour(Region region, double moved, Member from, Member lightest) {
    return targets.stream()
        .filter(node -> weight(node) + moved <= mean && hasTopic(node, region))
        .filter(node -> moved < MAX_SHARE_OF_GAP * (weight(from) - weight(node)))
        .min(Comparator.comparingDouble(this::weight))
        .orElse(lightest);
  }

  private boolean hasTopic(Member node, Region region) {
    return node.leadsByTopic[region.topic] > 0
        || topicsGained.contains(List.of(node.id(), region.topic));
  }

  private double weight(Member node) {
    return Objects.requireNonNull(weights.get(node));
  }
}
