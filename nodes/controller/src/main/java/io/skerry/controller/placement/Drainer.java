package io.skerry.controller.placement;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.RegionReport;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.state.Change.Reason;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Empties storage nodes that are drained or stopping, and refills those that come back. */
public final class Drainer {
  private static final int MAX_MOVES_OUT = 16;
  private static final int MAX_MOVES_IN = 8;

  private final Ticks ticks;
  private final Roster roster;
  private final RegionMap regions;
  private final Moves moves;

  /** The nodes that may have regions to give or to get back. */
  private final Set<Member> busy = new LinkedHashSet<>();

  public Drainer(Ticks ticks, Roster roster, RegionMap regions, Moves moves) {
    this.ticks = ticks;
    this.roster = roster;
    this.regions = regions;
    this.moves = moves;
  }

  public void onChange(Member node) {
    busy.add(node);
  }

  /** Whether regions are on their way, so that loads are about to change. */
  public boolean working() {
    return busy.stream().anyMatch(node -> node.movesIn + node.movesOut > 0);
  }

  /** Starts as many moves as the limits allow. */
  public void pump(Supplier<Placer> placer) {
    busy.removeIf(node -> !node.up() || (!node.evacuating() && node.away.isEmpty()));
    int share = Math.ceilDiv(moves.returns().limit(), Math.max(1, busy.size()));
    for (Member node : busy) {
      if (node.evacuating()) {
        empty(node, placer);
      } else if (node.usable()) {
        refill(node, Math.min(share, MAX_MOVES_IN));
      }
    }
  }

  /** Whether a node that is stopping has nothing left, or no other is staying. */
  public boolean released(Member node) {
    return node.holdsNoRegion()
        || others(node).isEmpty()
        || (roster.storeSeemsAway() && onlyFollows(node));
  }

  /** Why no node can be given a stopping node's regions; empty if one can. */
  public String whyKept(Member node) {
    List<String> ailments = others(node).stream().map(Member::ailment).toList();
    return ailments.isEmpty() || ailments.contains("") || node.leads.isEmpty()
        ? ""
        : "no other node can take the regions that have no follower: " + ailments.getFirst();
  }

  private List<Member> others(Member node) {
    return roster.withRole(Role.STORAGE).stream()
        .filter(other -> other.up() && !other.evacuating() && !other.equals(node))
        .toList();
  }

  private static boolean onlyFollows(Member node) {
    return node.leads.isEmpty()
        && node.movesOut == 0
        && node.process != null
        && node.process.reports.values().stream().noneMatch(RegionReport::holdsEpoch);
  }

  private void empty(Member node, Supplier<Placer> placer) {
    for (int id : List.copyOf(node.leads)) {
      Region region = regions.get(id);
      if (node.movesOut >= MAX_MOVES_OUT) {
        return;
      } else if (movable(region)) {
        // Waiting for the best target, rather than taking the next, keeps the result even.
        Member target = targetFor(region, placer);
        if (target != null && target.movesIn >= MAX_MOVES_IN) {
          return;
        } else if (target != null) {
          moves.start(region, target, Reason.DRAIN, 0);
        }
      }
    }
  }

  private @Nullable Member targetFor(Region region, Supplier<Placer> placer) {
    Member best = placer.get().targetFor(region, _ -> true);
    return best != null && !roster.storeSeemsAway()
        ? best
        : region.placement.followers().stream()
            .map(roster::get)
            .filter(
                node ->
                    node.reports(region.id, RegionReport.Phase.FOLLOWING)
                        && Moves.canLeadWithoutStore(node, region))
            .findFirst()
            .orElse(best);
  }

  private void refill(Member node, int limit) {
    for (int id : List.copyOf(node.away)) {
      Region region = regions.get(id);
      if (node.movesIn >= limit || !moves.returns().hasRoom() || node.avoidUntil > ticks.now()) {
        return;
      } else if (region.placement.leader().equals(node.id()) && !region.moving()) {
        regions.forgetHome(region);
      } else if (movable(region)) {
        moves.start(region, node, Reason.RETURN, 0);
      }
    }
  }

  private boolean movable(Region region) {
    return region.atRest() && region.retryAt <= ticks.now();
  }
}
