package io.skerry.controller.placement;

import io.skerry.base.cluster.Role;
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
    for (Member node : busy) {
      if (node.evacuating()) {
        empty(node, placer);
      } else if (node.usable()) {
        refill(node);
      }
    }
  }

  /** Whether a node that is stopping has nothing left, or nobody to give it to. */
  public boolean released(Member node) {
    return node.holdsNoRegion() || roster.withRole(Role.STORAGE).stream().noneMatch(Member::usable);
  }

  private void empty(Member node, Supplier<Placer> placer) {
    for (int id : List.copyOf(node.leads)) {
      Region region = regions.get(id);
      if (node.movesOut >= MAX_MOVES_OUT) {
        return;
      } else if (movable(region)) {
        // Waiting for the best target, rather than taking the next, keeps the result even.
        Member target = placer.get().targetFor(region, _ -> true);
        if (target == null || target.movesIn >= MAX_MOVES_IN) {
          return;
        }
        moves.start(region, target, Reason.DRAIN, 0);
      }
    }
  }

  private void refill(Member node) {
    for (int id : List.copyOf(node.away)) {
      Region region = regions.get(id);
      if (node.movesIn >= MAX_MOVES_IN || node.avoidUntil > ticks.now()) {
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
