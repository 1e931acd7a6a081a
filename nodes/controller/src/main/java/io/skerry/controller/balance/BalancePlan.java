package io.skerry.controller.balance;

import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.placement.MoveQueue.Step;
import io.skerry.controller.placement.Placer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Works out one round of moves that evens out load.
 *
 * <p>With one exception, each move must narrow the gap between its two nodes by a margin, so no
 * sequence of them can lead back to where it began. A region too hot to fit anywhere else stays,
 * and its neighbours go.
 *
 * <p>Where load and memory pull apart, neither is evened out by making the other the more uneven.
 */
final class BalancePlan {

  /** A node is mended once it is within this share of the mean. */
  private static final double TOLERANCE = 0.03;

  /** A region moves only if it weighs less than this share of the gap between the two nodes. */
  private static final double MAX_SHARE_OF_GAP = 0.8;

  private static final int MANY_TIMES = 8;

  /** A region that would go to its home zone is worth so many times its own weight more. */
  private static final double HOME_WORTH = 3;

  /**
   * A region is lean for a node if its memory for its load is under this share of the node's. It
   * takes twice as much to be moved for memory's sake, so it does not go back.
   */
  private static final double LEAN = 0.25;

  private final Placer placer;
  private final MemoryPlan memory;
  private final List<Member> targets;
  private final Map<Member, Double> weights;
  private final Map<Member, List<Region>> movable;
  private final Set<List<Object>> topicsGained = new HashSet<>();
  private final List<Step> steps = new ArrayList<>();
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
    mean = mean(placer, weights);
    memory = new MemoryPlan(weights.keySet());
  }

  /** Without the load that cannot be divided. */
  static double mean(Placer placer, Map<Member, Double> weights) {
    return placer.shareOf(weights.values().stream().mapToDouble(Double::doubleValue).sum());
  }

  List<Step> steps() {
    return steps;
  }

  /** Brings these nodes to the mean, the heavy ones first, until the plan has so many steps. */
  void mend(List<Member> nodes, int limit) {
    Set<Member> chosen = new HashSet<>(nodes);
    shift(node -> chosen.contains(node) && weight(node) > (1 + TOLERANCE) * mean, _ -> true, limit);
    shift(
        node -> weight(node) > mean,
        node -> chosen.contains(node) && weight(node) < (1 - TOLERANCE) * mean,
        limit);
  }

  /** Relieves the nodes that need the most memory, until the plan has so many steps. */
  void mendMemory(int limit) {
    for (Member from : memory.crowded()) {
      while (steps.size() < limit && memory.share(from) > MemoryPlan.CROWDED && relieve(from)) {}
    }
  }

  /** Moves the region with the most memory for its load to the emptiest node that it suits. */
  private boolean relieve(Member from) {
    List<Member> emptiestFirst =
        targets.stream()
            .sorted(Comparator.comparingDouble(memory::share))
            .limit(MANY_TIMES)
            .toList();
    for (Member to : emptiestFirst) {
      Optional<Region> best =
          movable.getOrDefault(from, List.of()).stream()
              .filter(region -> relieves(region, from, to))
              .max(
                  Comparator.comparing((Region region) -> isHome(to, region))
                      .thenComparingDouble(
                          region -> memory.share(region) / placer.weight(region, from)));
      if (best.isPresent()) {
        add(best.get(), from, to);
        return true;
      }
    }
    return false;
  }

  private boolean relieves(Region region, Member from, Member to) {
    double moved = memory.share(region);
    double loadAfter = (weight(to) + placer.weight(region, from)) / mean;
    return moved / placer.weight(region, from) > 2 * LEAN * memoryPerLoad(from)
        && moved < MAX_SHARE_OF_GAP * (memory.share(from) - memory.share(to))
        && loadAfter < Math.max(Placer.TOPIC_CEILING, memory.share(from) - moved);
  }

  /**
   * Whether a node can take this memory for the sake of another's load. Lean regions are always
   * welcome: if they crowd it, it gives up a fat one next, and so the two kinds get mixed.
   */
  private boolean hasRoom(Member to, Region region, Member from) {
    double share = memory.share(region);
    return memory.share(to) + share <= Math.max(MemoryPlan.CROWDED, weight(from) / mean)
        || share / placer.weight(region, from) < LEAN * memoryPerLoad(to);
  }

  private boolean hasRoomForAny(Member to, Member from) {
    return movable.getOrDefault(from, List.of()).stream()
        .anyMatch(region -> hasRoom(to, region, from));
  }

  private double memoryPerLoad(Member node) {
    return memory.share(node) / weight(node);
  }

  /** Moves regions from the heaviest node that may give to the lightest that may take. */
  private void shift(Predicate<Member> gives, Predicate<Member> takes, int limit) {
    Comparator<Member> byWeight = Comparator.comparingDouble(this::weight);
    Set<Member> exhausted = new HashSet<>();
    while (steps.size() < limit) {
      Member from =
          movable.keySet().stream()
              .filter(node -> gives.test(node) && !exhausted.contains(node))
              .max(byWeight)
              .orElse(null);
      if (from == null || targets.stream().noneMatch(takes)) {
        return;
      }
      Member lightest =
          targets.stream()
              .filter(takes)
              .filter(to -> hasRoomForAny(to, from))
              .min(byWeight)
              .orElse(null);
      Region region = lightest == null ? null : choose(from, lightest);
      if (lightest == null || region == null) {
        exhausted.add(from);
        separateLargeRegions(from);
      } else {
        double moved = placer.weight(region, from);
        add(region, from, preferNeighbour(region, moved, from, takes).orElse(lightest));
      }
    }
  }

  /**
   * A heavy node may be left with a few regions, each too large for any gap. The smallest goes to a
   * node with many more, which sheds its small ones in the next round.
   */
  private void separateLargeRegions(Member from) {
    List<Region> regions = Objects.requireNonNull(movable.get(from));
    if (weight(from) > Imbalance.HEAVY * mean
        && regions.size() > 1
        && regions.size() == from.leads.size()) {
      Region smallest =
          Collections.min(
              regions, Comparator.comparingDouble(region -> placer.weight(region, from)));
      targets.stream()
          .filter(node -> node.leads.size() >= MANY_TIMES * regions.size() && weight(node) < mean)
          .min(Comparator.comparingDouble(this::weight))
          .ifPresent(to -> add(smallest, from, to));
    }
  }

  private void add(Region region, Member from, Member to) {
    double moved = placer.weight(region, from);
    Objects.requireNonNull(movable.get(from)).remove(region);
    weights.merge(from, -moved, Double::sum);
    weights.merge(to, moved, Double::sum);
    memory.move(region, from, to);
    topicsGained.add(List.of(to.id(), region.topic));
    steps.add(new Step(region, from, to));
  }

  /** The region nearest to what would bring one of the two nodes to the mean. */
  private @Nullable Region choose(Member from, Member to) {
    double gap = weight(from) - weight(to);
    double ideal = Math.min(weight(from) - mean, Math.max(0, mean - weight(to)));
    Region best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    for (Region region : Objects.requireNonNull(movable.get(from))) {
      double moved = placer.weight(region, from);
      double cost =
          Math.abs(moved - ideal)
              - (hasTopic(to, region) ? moved / 2 : 0)
              - (isHome(to, region) ? HOME_WORTH * Math.min(moved, ideal) : 0);
      if (moved < MAX_SHARE_OF_GAP * gap && cost < bestCost && hasRoom(to, region, from)) {
        best = region;
        bestCost = cost;
      }
    }
    return best;
  }

  /** A node in the region's home zone or with its topic, if it fits there under the mean. */
  private Optional<Member> preferNeighbour(
      Region region, double moved, Member from, Predicate<Member> takes) {
    return targets.stream()
        .filter(takes)
        .filter(node -> weight(node) + moved <= mean)
        .filter(node -> isHome(node, region) || hasTopic(node, region))
        .filter(node -> hasRoom(node, region, from))
        .filter(node -> moved < MAX_SHARE_OF_GAP * (weight(from) - weight(node)))
        .min(
            Comparator.comparing((Member node) -> !isHome(node, region))
                .thenComparing(node -> !hasTopic(node, region))
                .thenComparingDouble(this::weight));
  }

  private boolean isHome(Member node, Region region) {
    return placer.homes().favours(region.topic, node);
  }

  private boolean hasTopic(Member node, Region region) {
    return node.leadsIn(region.topic) > 0
        || topicsGained.contains(List.of(node.id(), region.topic));
  }

  private double weight(Member node) {
    return Objects.requireNonNull(weights.get(node));
  }
}
