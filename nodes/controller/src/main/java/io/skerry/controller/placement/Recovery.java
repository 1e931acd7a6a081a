package io.skerry.controller.placement;

import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.Ticks;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The regions that have failed over, and that their heirs have yet to replay. The heirs' machines
 * are short of CPU meanwhile, and every region that is moved for that would add one more replay.
 */
public final class Recovery {
  /** A replay that never ends must not stop balancing, or hide a slow machine. */
  private static final int LONGEST_TICKS = 30 * Ticks.PER_SECOND;

  /** An heir may always have so many replays, and otherwise this much of an even share. */
  private static final int REPLAYS_ALWAYS = 8;

  private static final double SHARE_MAX = 1.25;

  private record Replay(Member heir, long beganAt) {}

  private final Ticks ticks;
  private final Roster roster;
  private final SequencedMap<Region, Replay> replays = new LinkedHashMap<>();
  private final Map<Member, Integer> counts = new HashMap<>();

  Recovery(Ticks ticks, Roster roster) {
    this.ticks = ticks;
    this.roster = roster;
  }

  void add(Region region, Member heir) {
    end(region);
    replays.put(region, new Replay(heir, ticks.now()));
    counts.merge(heir, 1, Integer::sum);
  }

  /** Call for each region that has changed. */
  public void review(Region region) {
    if (replays.containsKey(region) && (region.retired || heir(region).hasReplayed(region.id))) {
      end(region);
    }
  }

  private void end(Region region) {
    Replay replay = replays.remove(region);
    if (replay != null) {
      counts.computeIfPresent(replay.heir, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  /**
   * Whether a node may be given one more replay, when so many nodes share them. By load alone an
   * empty node would get them all, and every shuffled write and wide read would wait for that one.
   * The balancer fills it later, by moves. At least one of the nodes always may.
   */
  boolean hasRoomOn(Member node, int heirs) {
    return counts.getOrDefault(node, 0)
        < Math.max(REPLAYS_ALWAYS, SHARE_MAX * (replays.size() + 1) / heirs);
  }

  void tick() {
    while (underWay() && ticks.since(replays.firstEntry().getValue().beganAt) > LONGEST_TICKS) {
      end(replays.firstEntry().getKey());
    }
  }

  public boolean underWay() {
    return !replays.isEmpty();
  }

  /** Whether any node on this one's machine is replaying such a region. */
  public boolean burdens(Member node) {
    return counts.keySet().stream()
        .anyMatch(heir -> heir.address().host().equals(node.address().host()));
  }

  private Member heir(Region region) {
    return roster.get(region.placement.leader());
  }
}
