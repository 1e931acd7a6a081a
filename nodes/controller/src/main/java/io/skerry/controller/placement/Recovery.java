package io.skerry.controller.placement;

import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.Ticks;
import java.util.HashMap;
import java.util.Map;

/**
 * The regions that have failed over, and that their heirs have yet to replay. The heirs' machines
 * are short of CPU meanwhile, and every region that is moved for that would add one more replay.
 */
public final class Recovery {
  /** A replay that never ends must not stop balancing, or hide a slow machine. */
  private static final int LONGEST_TICKS = 30 * Ticks.PER_SECOND;

  private final Ticks ticks;
  private final Roster roster;
  private final Map<Region, Long> beganAt = new HashMap<>();

  Recovery(Ticks ticks, Roster roster) {
    this.ticks = ticks;
    this.roster = roster;
  }

  void add(Region region) {
    beganAt.put(region, ticks.now());
  }

  void tick() {
    beganAt
        .entrySet()
        .removeIf(
            entry -> {
              Region region = entry.getKey();
              return region.retired
                  || ticks.since(entry.getValue()) > LONGEST_TICKS
                  || heir(region).hasReplayed(region.id);
            });
  }

  public boolean underWay() {
    return !beganAt.isEmpty();
  }

  /** Whether any node on this one's machine is replaying such a region. */
  public boolean burdens(Member node) {
    return beganAt.keySet().stream()
        .filter(region -> !region.retired)
        .anyMatch(region -> heir(region).address().host().equals(node.address().host()));
  }

  private Member heir(Region region) {
    return roster.get(region.placement.leader());
  }
}
