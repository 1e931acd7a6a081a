package io.skerry.controller.process;

import io.skerry.base.cluster.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * When each machine, or each zone, was last heard through any of its nodes. A pause or a full queue
 * silences one process, so the silence of all of them together is proof sooner.
 */
final class Places {
  private static final int MEMORY_TICKS = 60 * Ticks.PER_SECOND;

  /** One machine or zone. */
  static final class Place {
    long heardAt;
    long heardNanos;

    /** It has come back from a silence that looked like a failure, so another proves nothing. */
    long doubtedUntil;

    boolean lost;
  }

  private final Ticks ticks;
  private final Function<NodeInfo, String> naming;
  private final long timeoutTicks;
  private final Map<String, Place> byName = new HashMap<>();

  /**
   * Starts with no place known.
   *
   * @param naming gives a node's place, or an empty name if it has none
   * @param timeoutTicks of a single node; a place has half as long
   */
  Places(Ticks ticks, Function<NodeInfo, String> naming, long timeoutTicks) {
    this.ticks = ticks;
    this.naming = naming;
    this.timeoutTicks = timeoutTicks;
  }

  void heard(NodeInfo node, long nowNanos) {
    String name = naming.apply(node);
    if (name.isEmpty()) {
      return;
    }
    Place place = byName.get(name);
    if (place == null) {
      place = new Place();
      byName.put(name, place);
    } else if (inDoubt(ticks.since(place.heardAt) + 1)) {
      place.doubtedUntil = ticks.now() + MEMORY_TICKS;
    }
    place.heardAt = ticks.now();
    place.heardNanos = nowNanos;
    place.lost = false;
  }

  /** The places whose silence is long enough for a verdict, and that have had none. */
  List<Place> silent() {
    byName.values().removeIf(place -> ticks.since(place.heardAt) > MEMORY_TICKS);
    return byName.values().stream()
        .filter(place -> !place.lost && place.doubtedUntil <= ticks.now())
        .filter(place -> inDoubt(ticks.since(place.heardAt)))
        .toList();
  }

  boolean contains(Place place, NodeInfo node) {
    return place.equals(byName.get(naming.apply(node)));
  }

  /** Whether the node's place has been given up in the last moments. */
  boolean justLost(NodeInfo node) {
    Place place = byName.get(naming.apply(node));
    return place != null && place.lost && inDoubt(ticks.since(place.heardAt));
  }

  /** A shorter silence is usual. A longer one is an outage by any rule. */
  private boolean inDoubt(long silentTicks) {
    return silentTicks > timeoutTicks / 2 && silentTicks <= 2 * timeoutTicks;
  }
}
