package io.skerry.controller;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.RegionReport;
import io.skerry.controller.state.Change.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sees that every region has a live leader and its followers: first placement and failover. */
final class RegionKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(RegionKeeper.class);

  /** How long no storage node must have arrived before regions are first placed. */
  private static final int FOUNDING_QUIET_TICKS = 5;

  /** Likewise when there are so few nodes that more are probably still starting. */
  private static final int CROWDED_QUIET_TICKS = 10 * Ticks.PER_SECOND;

  private static final int CROWDED_REGIONS_PER_NODE = 1000;

  /** Likewise before giving up on the missing nodes of a cluster that is starting again. */
  private static final int GATHERING_QUIET_TICKS = 3 * Ticks.PER_SECOND;

  private final Surroundings around;
  private final Roster roster;
  private final RegionMap regions;
  private final Moves moves;

  /** Regions that lack a leader or follower for want of a node. */
  private final Set<Integer> wanting = new TreeSet<>();

  private boolean placed;

  /**
   * Whether the storage nodes are coming back from all being down. Failover waits meanwhile, or the
   * first one back would be given every region.
   */
  private boolean gathering = true;

  RegionKeeper(Surroundings around, Roster roster, RegionMap regions, Moves moves) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.moves = moves;
    placed = regions.all().stream().noneMatch(region -> region.placement.leader().isEmpty());
  }

  /** Whether every region has been placed and no storage node is still awaited. */
  boolean steady() {
    return placed && !gathering;
  }

  /**
   * Looks at the storage nodes as a whole. Returns whether it has just made the first placement.
   */
  boolean review() {
    boolean anyUp = false;
    boolean allUp = true;
    for (Member node : roster.withRole(Role.STORAGE)) {
      anyUp |= node.up();
      allUp &= node.up() || node.involved.isEmpty();
    }
    long quiet = around.liveness().ticksSinceStorageArrived();
    if (!anyUp) {
      gathering = true;
    } else if (gathering && (allUp || quiet > GATHERING_QUIET_TICKS)) {
      gathering = false;
      retryWanting();
    }
    return !placed && placeAll(quiet);
  }

  void retryWanting() {
    regions.touchAll(wanting);
    wanting.clear();
  }

  /** Repairs a region that has no uncommitted placement and no move. */
  void keep(Region region, Placer placer) {
    Placement placement = region.placement;
    if (placement.leader().isEmpty()) {
      return;
    }
    Member leader = roster.get(placement.leader());
    if (!leader.down()) {
      keepFollowers(region, leader, placer);
      return;
    }
    Member heir = gathering ? null : heir(region, placer);
    if (heir == null) {
      wanting.add(region.id);
    } else {
      moves.failOver(region, heir);
    }
  }

  private @Nullable Member heir(Region region, Placer placer) {
    List<String> followers = region.placement.followers();
    Member heir =
        followers.isEmpty()
            ? null
            : placer.leaderFor(
                region, node -> node.reports(region.id, RegionReport.Phase.FOLLOWING));
    if (heir == null) {
      heir = placer.leaderFor(region, _ -> true);
    }
    if (heir != null) {
      return heir;
    }
    // A drained node is better than none.
    return roster.withRole(Role.STORAGE).stream()
        .filter(node -> node.up() && node.process != null && !node.process.leaving)
        .min(Comparator.comparingInt(node -> node.leads.size()))
        .orElse(null);
  }

  private void keepFollowers(Region region, Member leader, Placer placer) {
    int wanted = around.settings().followers();
    Placement placement = region.placement;
    List<String> followers = new ArrayList<>();
    for (String id : placement.followers()) {
      Member follower = roster.get(id);
      boolean gone = follower.evacuating() || (follower.down() && !gathering);
      if (!gone && followers.size() < wanted) {
        followers.add(id);
        if (follower.down()) {
          wanting.add(region.id);
        }
      }
    }
    while (followers.size() < wanted) {
      Member next = placer.followerFor(placement, followers, leader.zone());
      if (next == null) {
        wanting.add(region.id);
        break;
      }
      followers.add(next.id());
    }
    if (!followers.equals(placement.followers())) {
      regions.place(region, placement.withFollowers(followers));
    }
  }

  /** Gives each node one run of consecutive regions, which lie in as few topics as can be. */
  private boolean placeAll(long quietTicks) {
    List<Member> nodes = new ArrayList<>(roster.usable(Role.STORAGE));
    nodes.sort(
        Comparator.<Member>comparingInt(node -> node.id().length()).thenComparing(Member::id));
    int count = regions.all().size();
    boolean crowded = count > CROWDED_REGIONS_PER_NODE * nodes.size();
    if (nodes.isEmpty() || quietTicks < (crowded ? CROWDED_QUIET_TICKS : FOUNDING_QUIET_TICKS)) {
      return false;
    }
    LOG.info("placing {} regions on {} storage nodes", count, nodes.size());
    for (Region region : regions.all()) {
      if (region.placement.leader().isEmpty()) {
        Member node = nodes.get((int) ((long) region.id * nodes.size() / count));
        regions.place(region, region.placement.ledBy(node.id()));
      }
    }
    placed = true;
    return true;
  }
}
