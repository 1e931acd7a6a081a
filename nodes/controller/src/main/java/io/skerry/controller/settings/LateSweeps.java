package io.skerry.controller.settings;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An upload may land after its region's purge, if it is a deposed leader's or has timed out. A node
 * answers a wipe only once none can, so the regions look through their folders once more when every
 * node has answered.
 */
final class LateSweeps {
  private static final int REGIONS_NAMED = 10;
  private static final int EAGER_TICKS = 2 * Ticks.PER_SECOND;

  private final ControllerContext around;
  private final Roster roster;
  private final RegionMap regions;
  private final Map<Integer, Long> sweptByRegion = new HashMap<>();
  private long sweptThrough;

  /** It stays until it is reached, however fast later purges come. */
  private long goal;

  private long beganAt;

  LateSweeps(ControllerContext around, Roster roster, RegionMap regions) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
  }

  void onSwept(ControlMessage.LateSwept answer) {
    answer.regions().forEach(region -> sweptByRegion.merge(region, answer.throughId(), Math::max));
  }

  /** Takes a step, and returns the latest delete that no late upload holds anything of. */
  long proceed(long afterId, long wipedThrough, boolean hasten) {
    Ticks ticks = around.ticks();
    if (goal == sweptThrough || behind().findAny().isEmpty()) {
      sweptThrough = goal;
      goal = Math.max(goal, wipedThrough);
      beganAt = ticks.now();
    }
    if (goal > sweptThrough
        && (ticks.since(beganAt) < EAGER_TICKS || ticks.every(Ticks.PER_SECOND))) {
      for (Member node : roster.withRole(Role.STORAGE)) {
        if (node.up()) {
          around.link().send(node.address(), new ControlMessage.SweepLate(goal, hasten, afterId));
        }
      }
    }
    return sweptThrough;
  }

  /** Some of the regions that it waits for; empty if there are none. */
  String awaited() {
    return behind()
        .limit(REGIONS_NAMED)
        .mapToObj(String::valueOf)
        .collect(Collectors.joining(", "));
  }

  private IntStream behind() {
    RegionLayout layout = regions.layout();
    return layout
        .leaves()
        .filter(leaf -> DeleteKeeper.reportedFor(layout, leaf, sweptByRegion) < goal);
  }
}
