package io.skerry.controller.placement;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.RegionReport;
import io.skerry.controller.cluster.CrashRecord;
import io.skerry.controller.cluster.CrashRecord.Death;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.state.Change.Reason;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a region that kills or stalls its leaders from being passed round the cluster.
 *
 * <p>A region whose leaders die in quick succession is a suspect, and is held: its leader logs its
 * writes but does not replay, read or compact it. Suspects are let go on trial, apart from each
 * other, and one that lives through that is cleared. One whose leader dies with no other suspect
 * beside it stays held, and is tried again ever more seldom.
 */
public final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

  /** A region is cleared once its leader has lived this long after replaying it. */
  private static final int PROOF_TICKS = 5 * Ticks.PER_SECOND;

  /** So many deaths make a suspect, or one fewer if the last was a crash during its replay. */
  private static final int DEATHS_UNTIL_SUSPECT = 3;

  /** A node that comes back may have been paused or cut off, so it takes more of those. */
  private static final int STALLS_UNTIL_SUSPECT = 4;

  /** A node that stays silent for this long, with its connection open, has not crashed. */
  private static final int CRASH_PATIENCE_TICKS = 5 * Ticks.PER_SECOND;

  private static final long FIRST_RETRY_TICKS = 20 * Ticks.PER_SECOND;
  private static final long LAST_RETRY_TICKS = 3600 * Ticks.PER_SECOND;
  private static final int RETRY_GROWTH = 6;
  private static final int REMEMBERED_DEATHS = 8;

  private final ControllerContext around;
  private final Roster roster;
  private final RegionMap regions;
  private final Moves moves;
  private final Set<Region> suspects = new LinkedHashSet<>();
  private final Map<Region, Long> replayedAt = new LinkedHashMap<>();
  private final LateDeaths lateDeaths = new LateDeaths();

  public Quarantine(ControllerContext around, Roster roster, RegionMap regions, Moves moves) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.moves = moves;
  }

  /** Counts a node's going down against each region that it had begun to open. */
  public void onDown(Member node) {
    Member.Incarnation process = node.process;
    if (process == null) {
      return;
    }
    List<Region> open = new ArrayList<>();
    for (RegionReport report : process.reports.values()) {
      Region region = regions.get(report.region());
      if (region.placement.leader().equals(node.id()) && !region.held && hadBegun(report)) {
        open.add(region);
      }
    }
    int company = (int) open.stream().filter(region -> region.crashes != null).count();
    List<Region> unsuspected = open.stream().filter(region -> !suspects.contains(region)).toList();
    for (Region region : open) {
      CrashRecord known = region.crashes == null ? new CrashRecord() : region.crashes;
      region.crashes = known;
      boolean passedOn = known.deaths.isEmpty() || !known.deaths.getLast().node().equals(node);
      known.leadersLost += passedOn && !around.liveness().lackedCpu(node.id()) ? 1 : 0;
      known.victims.add(node);
      known.deaths.removeIf(death -> !death.real() || death.process().equals(process));
      while (known.deaths.size() >= REMEMBERED_DEATHS) {
        known.deaths.removeFirst();
      }
      known.deaths.add(
          new Death(node, process, around.ticks().now(), !node.hasReplayed(region.id)));
      known.company = company;
      if (known.trialNode != null && company == 1) {
        known.retryTicks =
            Math.clamp(known.retryTicks * RETRY_GROWTH, FIRST_RETRY_TICKS, LAST_RETRY_TICKS);
        known.retryAt = around.ticks().now() + known.retryTicks;
      }
      known.trialNode = null;
    }
    long others =
        roster.withRole(Role.STORAGE).stream()
            .filter(other -> !other.forgotten && !other.equals(node))
            .count();
    lateDeaths
        .onDeath(new Death(node, process, around.ticks().now(), false), unsuspected, others)
        .ifPresent(Quarantine::accuse);
  }

  /**
   * A dead follower is made the leader before its death is known, and never hears of that. A leader
   * that waits for the store has none of the region's data.
   */
  private static boolean hadBegun(RegionReport report) {
    return (report.holdsEpoch() && !report.awaitsStore())
        || report.phase() == RegionReport.Phase.CATCHING_UP;
  }

  /** Its trials must last longer than it takes to kill. */
  private static void accuse(LateDeaths.Streak streak) {
    CrashRecord known = new CrashRecord();
    known.deaths.addAll(streak.deaths());
    streak.deaths().forEach(death -> known.victims.add(death.node()));
    known.company = 1;
    known.lateTicks = 2 * streak.longestTicks();
    streak.region().crashes = known;
  }

  /** Takes over the holds that a node has from an earlier controller. */
  public void inherit(Member.Incarnation process) {
    List<RegionReport> held = process.reports.values().stream().filter(RegionReport::held).toList();
    for (RegionReport report : held) {
      CrashRecord known = new CrashRecord();
      known.inherited = true;
      known.company = held.size();
      regions.get(report.region()).crashes = known;
    }
  }

  /** Decides whether a region that has changed is held. Call before its orders are derived. */
  public void review(Region region) {
    CrashRecord known = region.crashes;
    boolean suspect = known != null && isSuspect(known);
    if (known != null
        && known.trialNode != null
        && !known.trialNode.id().equals(region.placement.leader())) {
      known.trialNode = null;
    }
    Member trialNode = known == null ? null : known.trialNode;
    region.held =
        suspect && (trialNode == null || !trialNode.id().equals(region.committed.leader()));
    if (!suspect) {
      suspects.remove(region);
    } else if (suspects.add(region)) {
      LOG.warn("region {} is held: {}", region.id, cause(region));
      lateDeaths.forget(region);
    }
    if (known != null && !region.held && region.replayed()) {
      replayedAt.putIfAbsent(region, around.ticks().now());
    } else {
      replayedAt.remove(region);
    }
  }

  /** The region has been retired. */
  public void forget(Region region) {
    region.crashes = null;
    suspects.remove(region);
    replayedAt.remove(region);
    lateDeaths.forget(region);
  }

  /** Clears the regions that have proved harmless, and starts the trials that are due. */
  public void everySecond() {
    for (Region region : replayedAt.keySet().stream().filter(this::hasProvedHarmless).toList()) {
      replayedAt.remove(region);
      region.crashes = null;
      if (suspects.remove(region)) {
        LOG.info("region {} has proved harmless", region.id);
      }
      regions.touch(region);
    }
    if (!suspects.isEmpty()) {
      startTrials();
    }
    partTied(lateDeaths.tied());
  }

  /** With one node to fail over to, they stay together until the dead one is back. */
  private void partTied(List<Region> tied) {
    if (tied.isEmpty() || !tied.stream().allMatch(Region::atRest)) {
      return;
    }
    Member holder = tied.getFirst().holder;
    Optional<Member> other =
        roster.usable(Role.STORAGE).stream().filter(node -> !node.equals(holder)).findFirst();
    if (other.isEmpty()) {
      return;
    }
    if (tied.stream().allMatch(region -> !region.held && Objects.equals(region.holder, holder))) {
      for (Region region : tied.subList(0, Math.max(1, tied.size() / 2))) {
        moves.start(region, other.get(), Reason.BALANCE, 0);
      }
    }
    lateDeaths.onParted();
  }

  private boolean hasProvedHarmless(Region region) {
    long lateTicks = region.crashes == null ? 0 : region.crashes.lateTicks;
    long livedTicks = around.ticks().since(Objects.requireNonNull(replayedAt.get(region)));
    return livedTicks >= Math.max(PROOF_TICKS, lateTicks);
  }

  /** What has killed a leader would kill a new follower too. One death alone is little evidence. */
  static boolean safeToFollow(Region region) {
    CrashRecord known = region.crashes;
    return known == null || (known.deaths.size() == 1 && !known.inherited && region.replayed());
  }

  /** A move would end the trial before it has proved anything. */
  public static boolean onTrial(Region region) {
    return region.crashes != null && region.crashes.trialNode != null;
  }

  /** Why a region is held; empty if it is not. */
  public static String cause(Region region) {
    CrashRecord known = region.crashes;
    if (known == null || !region.held) {
      return "";
    }
    String nodes = known.victims.stream().map(Member::id).collect(Collectors.joining(", "));
    return "its leaders died or stalled one after another" + (nodes.isEmpty() ? "" : ": " + nodes);
  }

  private boolean isSuspect(CrashRecord known) {
    List<Death> real = known.deaths.stream().filter(Death::real).toList();
    return known.inherited
        || known.leadersLost >= STALLS_UNTIL_SUSPECT
        || real.size() >= DEATHS_UNTIL_SUSPECT
        || (real.size() == DEATHS_UNTIL_SUSPECT - 1
            && real.getLast().duringReplay()
            && mayBeCrash(real.getLast()));
  }

  /** A process that runs out of heap is often silent for some seconds before it ends. */
  private boolean mayBeCrash(Death death) {
    return around.ticks().since(death.at()) < CRASH_PATIENCE_TICKS
        || around.liveness().connectionBroke(death.node().id())
        || !death.process().equals(death.node().process);
  }

  /** The trials on one node. Each shares it with at most half of its last company. */
  private static final class Trials {
    int count;
    int limit = Integer.MAX_VALUE;

    boolean admits(CrashRecord known) {
      return count < Math.min(limit, known.trialLimit());
    }

    void add(CrashRecord known) {
      count++;
      limit = Math.min(limit, known.trialLimit());
    }
  }

  private void startTrials() {
    Map<Member, Trials> trials = new LinkedHashMap<>();
    roster.usable(Role.STORAGE).forEach(node -> trials.put(node, new Trials()));
    for (Region region : suspects) {
      CrashRecord known = region.crashes;
      Trials running = known == null ? null : trials.get(known.trialNode);
      if (known != null && running != null) {
        running.add(known);
      }
    }
    for (Region region : suspects) {
      regions.touch(region);
      CrashRecord known = region.crashes;
      if (known == null
          || known.trialNode != null
          || known.retryAt > around.ticks().now()
          || !region.atRest()) {
        continue;
      }
      Member node = trialNodeFor(known, trials);
      if (node != null) {
        LOG.info("region {}: trying it on {}", region.id, node.id());
        known.trialNode = node;
        Objects.requireNonNull(trials.get(node)).add(known);
        if (!node.equals(region.holder)) {
          moves.failOver(region, node, Reason.FAILOVER);
        }
      }
    }
  }

  /**
   * A node that the region has not killed before is risked only in a first trial, or once all that
   * it has killed are gone for good. The last such node never is.
   */
  private @Nullable Member trialNodeFor(CrashRecord known, Map<Member, Trials> trials) {
    long spared = trials.values().stream().filter(running -> running.count == 0).count();
    boolean firstTrial =
        known.retryTicks == 0 || known.victims.stream().allMatch(node -> node.forgotten);
    // Whom it killed under an earlier controller is not known, but with nobody missing, either that
    // was the only usable node, or another one is up to take its place.
    boolean onlyNodeWillDo =
        known.inherited
            && trials.size() == 1
            && roster.withRole(Role.STORAGE).stream().allMatch(node -> node.up() || node.forgotten);
    Member best = null;
    long bestCost = Long.MAX_VALUE;
    for (Map.Entry<Member, Trials> entry : trials.entrySet()) {
      Member node = entry.getKey();
      Trials running = entry.getValue();
      boolean killedBefore = known.victims.contains(node);
      boolean mayRisk = onlyNodeWillDo || (firstTrial && spared > (running.count == 0 ? 1 : 0));
      long cost = ((long) running.count << 32) + node.leads.size();
      if (running.admits(known)
          && (killedBefore || mayRisk || node.leads.isEmpty())
          && cost < bestCost) {
        best = node;
        bestCost = cost;
      }
    }
    return best;
  }
}
