package io.skerry.controller.placement;

import io.skerry.base.cluster.Role;
import io.skerry.controller.cluster.HomeZones;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.state.Change.Placement;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses nodes for regions, from one look at the loads. Regions go to their topic's home zone and
 * with its neighbours where that costs little balance, since a node sends a batch to each log node
 * that leads one of its topics.
 */
public final class Placer {
  /** How far above the lightest node, as a share of the mean, one with the topic still wins. */
  private static final double TOPIC_BONUS = 0.2;

  /** The share of the mean up to which that holds: short of where the balancer would step in. */
  public static final double TOPIC_CEILING = 1.07;

  /** Likewise for a follower, which has nothing to replay. */
  private static final double FOLLOWER_BONUS = 0.25;

  /** Likewise for a node in the topic's home zone. */
  private static final double HOME_BONUS = 0.4;

  /**
   * How much heavier a node counts in a failover if it has just failed a move, or waits for the
   * store. Both are common under load. It still gets none of one node's regions in a large cluster,
   * but it shares a lost zone's, which would otherwise all wait for the most burdened heir.
   */
  private static final double HEIR_DOUBT = 0.15;

  /** What a region weighs with no traffic, so that an idle cluster is even by count. */
  private static final double IDLE_BYTES_PER_SECOND = 64;

  private static final double IDLE_SHARE_OF_MEAN = 0.02;

  private final Roster roster;
  private final List<Member> nodes;
  private final HomeZones homes;
  private final long now;
  private final double idleWeight;
  private final double mean;

  public Placer(Roster roster, ControllerContext around, int regions) {
    this.roster = roster;
    nodes = roster.usable(Role.STORAGE);
    homes = new HomeZones(roster, around.cluster());
    now = around.ticks().now();
    double rate = 0;
    for (Member node : roster.withRole(Role.STORAGE)) {
      rate += node.leads.isEmpty() ? 0 : (double) node.load;
    }
    idleWeight = IDLE_BYTES_PER_SECOND + IDLE_SHARE_OF_MEAN * rate / regions;
    double shares = nodes.stream().mapToDouble(node -> node.share.fraction()).sum();
    mean = shareOf(rate + idleWeight * regions) * (nodes.isEmpty() ? 1 : nodes.size() / shares);
  }

  /**
   * What each node would have of this much weight. A region that is more than that cannot be
   * divided, so it counts as having a node to itself, and the others share the rest.
   */
  public double shareOf(double total) {
    double rest = total;
    int sharing = Math.max(1, nodes.size());
    double[] busiest = nodes.stream().mapToDouble(Placer::busiestLoad).sorted().toArray();
    while (sharing > 1 && busiest[sharing - 1] > rest / sharing) {
      rest -= busiest[--sharing];
    }
    return Math.max(idleWeight, rest / sharing);
  }

  private static double busiestLoad(Member node) {
    Region region = node.busiest;
    return region == null || !node.leads.contains(region.id)
        ? 0
        : Math.min(region.load(), node.load);
  }

  /** The nodes that may be given regions. */
  public List<Member> nodes() {
    return nodes;
  }

  public HomeZones homes() {
    return homes;
  }

  public double mean() {
    return mean;
  }

  /** What a node must not be given of an even share counts as load that it has. */
  public double weight(Member node) {
    return (double) node.load + idleWeight * node.leads.size() + (1 - node.share.fraction()) * mean;
  }

  public double weight(Region region, Member leader) {
    return (double) RegionMap.loadOf(region, leader) + idleWeight;
  }

  /** How much lighter than it is a node counts when it competes for this region. */
  private double bonus(Region region, double regionWeight, Member node, double homeBonus) {
    double share =
        (node.leadsIn(region.topic) > 0 ? TOPIC_BONUS : 0)
            + (homes.favours(region.topic, node) ? homeBonus : 0);
    return weight(node) + regionWeight <= TOPIC_CEILING * mean ? mean * share : 0;
  }

  /** The best node to move a region to, among those allowed. */
  public @Nullable Member targetFor(Region region, Predicate<Member> allowed) {
    return leaderFor(region, allowed, HOME_BONUS, 1);
  }

  /** The same for a failover. It favours no zone, since the rest of that may be failing too. */
  public @Nullable Member leaderFor(Region region, Predicate<Member> allowed) {
    return leaderFor(region, allowed, 0, HEIR_DOUBT);
  }

  private @Nullable Member leaderFor(
      Region region, Predicate<Member> allowed, double homeBonus, double doubt) {
    double regionWeight = weight(region, roster.get(region.placement.leader()));
    List<String> followers = region.placement.followers();
    return lowest(
        allowed,
        node ->
            weight(node)
                - bonus(region, regionWeight, node, homeBonus)
                - (followers.contains(node.id()) ? mean * FOLLOWER_BONUS : 0)
                + (node.avoidUntil > now || node.storage.storeTroubled() ? mean * doubt : 0));
  }

  /** The best further follower: in another zone than the leader if possible, and least followed. */
  public @Nullable Member followerFor(Placement placement, List<String> taken, String leaderZone) {
    return lowest(
        node -> !node.id().equals(placement.leader()) && !taken.contains(node.id()),
        node -> node.follows.size() + (node.zone().equals(leaderZone) ? 1e9 : 0));
  }

  private @Nullable Member lowest(Predicate<Member> allowed, ToDoubleFunction<Member> cost) {
    Member best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    for (Member node : nodes) {
      double nodeCost = cost.applyAsDouble(node);
      if (nodeCost < bestCost && allowed.test(node)) {
        best = node;
        bestCost = nodeCost;
      }
    }
    return best;
  }
}
