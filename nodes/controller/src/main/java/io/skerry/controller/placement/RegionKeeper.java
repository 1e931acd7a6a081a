package io.skerry.controller.placement;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.RegionReport;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.state.Change.Placement;
import io.skerry.controller.state.Change.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Sees that every region has a live leader and its followers. */
public final class RegionKeeper {
  /** The least lull before giving up on the missing nodes of a cluster that is starting again. */
  private static final int GATHERING_LULL_TICKS = 3 * Ticks.PER_SECOND;

  /**
   * The lull grows with what each node would inherit, up to this. The missing ones may be starting
   * on a busy store, which a failover of their regions would only keep from them.
   */
  private static final int GATHERING_LULL_TICKS_MAX = 30 * Ticks.PER_SECOND;

  /** How long after the first storage node a new controller waits for the other live ones. */
  private static final int JOINING_TICKS = Ticks.PER_SECOND;

  private static final int SETTLE_TICKS = 2 * Ticks.PER_SECOND;

  /** So that the first node of a zone to return is not given every follower at once. */
  private static final int SPREAD_TO_A_NODE_PER_SECOND = 8;

  private final ControllerContext around;
  private final Roster roster;
  private final RegionMap regions;
  private final Moves moves;
  private final Recovery recovery;
  private final IntSupplier followersWanted;
  private int followersKept;
  private boolean storeAway;

  /** Regions that lack a leader or follower for want of a node. */
  private final Set<Integer> wanting = new TreeSet<>();

  /** Regions with a follower in their leader's zone. */
  private final Set<Integer> huddled = new TreeSet<>();

  /**
   * Whether the storage nodes are joining a new controller, or coming back from all being down or
   * quiet. Failover waits meanwhile, or the first one back would be given every region, and so
   * would the last one to be given up.
   */
  private boolean gathering = true;

  private int ticksWithANodeUp;

  /** Whether all the nodes that are up have been quiet at once during this gathering. */
  private boolean hushed;

  /**
   * The others then have a second to be heard again, in which only ticks with a node heard count. A
   * new hush does not start it again, or a node that keeps stalling would hold up failover for
   * ever.
   */
  private int ticksHeardSinceHush;

  private boolean anyHeard;

  public RegionKeeper(
      ControllerContext around,
      Roster roster,
      RegionMap regions,
      Moves moves,
      IntSupplier followers) {
    followersWanted = followers;
    followersKept = followers.getAsInt();
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.moves = moves;
    recovery = new Recovery(around.ticks(), roster);
  }

  public Recovery recovery() {
    return recovery;
  }

  public boolean gathering() {
    return gathering;
  }

  public void tick() {
    ticksWithANodeUp = Math.min(ticksWithANodeUp + 1, JOINING_TICKS);
    ticksHeardSinceHush = hushed ? ticksHeardSinceHush + (anyHeard ? 1 : 0) : 0;
    reviewGathering();
    recovery.tick();
    if (storeAway != roster.storeSeemsAway()) {
      storeAway = !storeAway;
      retryWanting();
    }
    if (followersKept != followersWanted.getAsInt()) {
      followersKept = followersWanted.getAsInt();
      regions.all().forEach(regions::touch);
    }
  }

  /** Looks at the storage nodes as a whole. Failover waits for this, so call it when one joins. */
  public void reviewGathering() {
    anyHeard = false;
    boolean anyJoining = false;
    int up = 0;
    int missing = 0;
    for (Member node : roster.withRole(Role.STORAGE)) {
      anyHeard |= node.up() && !around.liveness().quiet(node.id());
      up += node.up() ? 1 : 0;
      missing += node.up() || node.involved.isEmpty() ? 0 : 1;
      anyJoining |= !node.down() && !(node.up() && node.process != null && node.process.reported());
    }

    boolean joined = !anyJoining || ticksWithANodeUp == JOINING_TICKS;
    long lull = Math.max(lullTicks(up, missing), Founding.lullTicks(around.cluster()));
    // The longer the others took to come, the further behind them the slowest machines are.
    lull =
        Math.max(lull, Math.min(around.liveness().ticksOfArrivals(), GATHERING_LULL_TICKS_MAX) / 2);
    boolean noMoreAreComing =
        around.liveness().ticksSinceStorageArrived() > lull
            && (!hushed || ticksHeardSinceHush >= JOINING_TICKS);
    if (up == 0) {
      ticksWithANodeUp = 0;
      gathering = true;
    } else if (!anyHeard) {
      hushed = true;
      gathering = true;
    } else if (gathering && joined && (missing == 0 || noMoreAreComing)) {
      gathering = false;
      hushed = false;
      for (Member node : roster.withRole(Role.STORAGE)) {
        if (!node.up()) {
          node.leads.forEach(id -> regions.keepHome(regions.get(id), node));
        }
      }
      retryWanting();
    }
  }

  /** The least with a third of the nodes missing, twice that with half, and so on. */
  private static long lullTicks(int up, int missing) {
    return Math.clamp(
        2L * GATHERING_LULL_TICKS * missing / Math.max(1, up),
        GATHERING_LULL_TICKS,
        GATHERING_LULL_TICKS_MAX);
  }

  public void retryWanting() {
    regions.touchAll(wanting);
    wanting.clear();
  }

  /** Repairs a region that has no uncommitted placement and no move. */
  public void keep(Region region, Placer placer) {
    Placement placement = region.placement;
    if (placement.leader().isEmpty()) {
      return;
    }
    Member leader = roster.get(placement.leader());
    Member holder = region.holder;
    Member relief = reliefFor(region, leader, placer);
    if (leader.down()) {
      failOver(region, gathering ? null : heir(region, placer), Reason.FAILOVER);
    } else if (relief != null) {
      moves.failOver(region, relief, Reason.FAILOVER);
    } else if (leader.relieved()
        && !placer.nodes().isEmpty()
        && !isBestOffWith(region, leader, placer)) {
      // There is no catching up first. A sick node may be full and cannot flush to shorten a
      // replay,
      // and a slow one holds up every shuffled write meanwhile.
      failOver(region, wellHeir(region, placer), Reason.SICK);
    } else if (leader.health.relieved() && !region.served() && drainedHeir() != null) {
      // It cannot open where it is.
      failOver(region, drainedHeir(), Reason.SICK);
    } else if (leader.health.sick()
        && holder != null
        && region.served()
        && !region.atRest()
        && region.retryAt <= around.ticks().now()) {
      // Not twice running: if the sick node's claim was on its way, the two would take turns.
      region.retryAt = around.ticks().now() + SETTLE_TICKS;
      moves.leaveWith(region, holder);
    } else {
      if (leader.relieved()) {
        wanting.add(region.id);
      }
      keepFollowers(region, leader, placer);
    }
  }

  /**
   * A leader that only logs, for want of its manifest, gives way to a follower that has one. If it
   * is stopping, it gives way to anyone.
   */
  private @Nullable Member reliefFor(Region region, Member leader, Placer placer) {
    RegionReport own = leader.report(region.id);
    if (own == null || region.served() || !(own.awaitsStore() || own.showsDamage())) {
      return null;
    }
    for (String id : region.placement.followers()) {
      Member follower = roster.get(id);
      RegionReport report = follower.report(region.id);
      if (report != null
          && report.followsWithManifest()
          && Moves.canLeadWithoutStore(follower, region)) {
        return follower;
      }
    }
    return own.awaitsStore() && leader.process != null && leader.process.leaving
        ? heir(region, placer)
        : null;
  }

  private void failOver(Region region, @Nullable Member heir, Reason reason) {
    if (heir == null) {
      wanting.add(region.id);
    } else {
      moves.failOver(region, heir, reason);
      recovery.add(region, heir);
    }
  }

  private @Nullable Member wellHeir(Region region, Placer placer) {
    Member follower = followingHeir(region, placer);
    return follower != null
        ? follower
        : placer.leaderFor(region, node -> recovery.hasRoomOn(node, placer.nodes().size()));
  }

  private static @Nullable Member followingHeir(Region region, Placer placer) {
    return region.placement.followers().isEmpty()
        ? null
        : placer.leaderFor(region, node -> follows(node, region));
  }

  /** A leader that is only slow still answers reads, which no heir could without the store. */
  private boolean isBestOffWith(Region region, Member leader, Placer placer) {
    return storeAway && !leader.health.relieved() && followingHeir(region, placer) == null;
  }

  /** Left to themselves, the regions of a dead node can stay together through many failovers. */
  private static @Nullable Member heirApart(Region region, Placer placer) {
    ToLongFunction<Member> tiedOn =
        node -> region.tied.stream().filter(other -> node.leads.contains(other.id)).count();
    long fewest = placer.nodes().stream().mapToLong(tiedOn).min().orElse(0);
    return placer.leaderFor(region, node -> tiedOn.applyAsLong(node) == fewest);
  }

  private @Nullable Member heir(Region region, Placer placer) {
    Member heir = region.tied.isEmpty() ? wellHeir(region, placer) : heirApart(region, placer);
    if (heir != null) {
      return heir;
    }
    // A sick, slow or drained node is better than none, and a follower needs no store to open.
    return roster.withRole(Role.STORAGE).stream()
        .filter(node -> node.up() && node.process != null && !node.process.leaving)
        .min(
            Comparator.comparing((Member node) -> !follows(node, region))
                .thenComparing(node -> node.health.relieved())
                .thenComparingInt(node -> node.leads.size()))
        .orElse(null);
  }

  private @Nullable Member drainedHeir() {
    return roster.withRole(Role.STORAGE).stream()
        .filter(node -> node.up() && node.record.drained() && node.ailment().isEmpty())
        .filter(node -> node.process != null && node.process.reported() && !node.process.leaving)
        .min(Comparator.comparingInt(node -> node.leads.size()))
        .orElse(null);
  }

  private static boolean follows(Member node, Region region) {
    return node.reports(region.id, RegionReport.Phase.FOLLOWING);
  }

  private void keepFollowers(Region region, Member leader, Placer placer) {
    int wanted = region.held ? 0 : followersKept;
    Placement placement = region.placement;
    List<String> followers = new ArrayList<>();
    // Without the store, a follower that has gone may come back as the only one with copies.
    boolean keepsAll = !region.held && (storeAway || !region.atRest());
    int working = 0;
    for (String id : placement.followers()) {
      Member follower = roster.get(id);
      boolean gone =
          follower.evacuating() || follower.relieved() || (follower.down() && !gathering);
      boolean counts = !gone && working < wanted;
      if (counts || (keepsAll && !follower.record.drained())) {
        followers.add(id);
        working += counts ? 1 : 0;
        if (follower.down() || !counts) {
          wanting.add(region.id);
        }
      }
    }
    boolean safe = Quarantine.safeToFollow(region);
    for (; safe && working < wanted; working++) {
      Member next = placer.followerFor(placement, followers, leader.zone());
      next =
          next == null && storeAway && region.atRest()
              ? followerWithoutStore(followers, leader)
              : next;
      if (next == null) {
        wanting.add(region.id);
        break;
      }
      followers.add(next.id());
    }
    if (!followers.equals(placement.followers())) {
      regions.place(region, placement.withFollowers(followers));
    }
    if (followerBesideLeader(region).isPresent()) {
      huddled.add(region.id);
    }
  }

  /** In an outage every node is sick. One of them gets what it needs from the leader's cache. */
  private @Nullable Member followerWithoutStore(List<String> taken, Member leader) {
    return roster.withRole(Role.STORAGE).stream()
        .filter(node -> node.up() && !node.evacuating() && !node.relieved())
        .filter(node -> node.process != null && node.process.reported())
        .filter(node -> !node.equals(leader) && !taken.contains(node.id()))
        .min(
            Comparator.comparing((Member node) -> node.zone().equals(leader.zone()))
                .thenComparingInt(node -> node.follows.size()))
        .orElse(null);
  }

  /** Call once a second. Replaces some followers that are in their leader's zone. */
  public void spreadFollowers(Supplier<Placer> placer) {
    if (gathering
        || recovery.underWay()
        || huddled.isEmpty()
        || placer.get().nodes().stream().map(Member::zone).distinct().count() < 2) {
      return;
    }
    Map<Member, Integer> given = new HashMap<>();
    for (int id : List.copyOf(huddled)) {
      Region region = regions.get(id);
      Member beside = followerBesideLeader(region).orElse(null);
      if (beside == null) {
        huddled.remove(id);
      } else if (region.uncommitted == 0 && region.atRest() && Quarantine.safeToFollow(region)) {
        List<String> followers = new ArrayList<>(region.placement.followers());
        Member next = placer.get().followerFor(region.placement, followers, beside.zone());
        // A new follower needs the store to open, and the old one is better than none.
        if (next != null && !next.zone().equals(beside.zone()) && !next.storage.storeTroubled()) {
          followers.set(followers.indexOf(beside.id()), next.id());
          regions.place(region, region.placement.withFollowers(followers));
          if (given.merge(next, 1, Integer::sum) == SPREAD_TO_A_NODE_PER_SECOND) {
            return;
          }
        }
      }
    }
  }

  private Optional<Member> followerBesideLeader(Region region) {
    return region.placement.followers().stream()
        .map(roster::get)
        .filter(follower -> follower.zone().equals(roster.get(region.placement.leader()).zone()))
        .findFirst();
  }
}
