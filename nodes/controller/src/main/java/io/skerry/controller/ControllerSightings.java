package io.skerry.controller;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.ControlMessage.Heartbeat;
import io.skerry.controller.process.Ticks;
import java.util.HashMap;
import java.util.Map;

/** What the other nodes tell a standby of the active controller. */
final class ControllerSightings {
  /** A node's word counts for this long, and one that starts has this long to join. */
  private static final int MEMORY_TICKS = 2 * Ticks.PER_SECOND;

  /** As long as a node that had joined takes to notice a loss and be believed. */
  private static final int JOINING_TICKS = 5 * Ticks.PER_SECOND;

  private final Ticks ticks;
  private final long epoch;
  private final Map<String, Long> missingSince = new HashMap<>();
  private final Map<String, Long> joinedEpochs = new HashMap<>();
  private long confirmedUntil;
  private long deniedUntil;

  ControllerSightings(Ticks ticks, long epoch) {
    this.ticks = ticks;
    this.epoch = epoch;
  }

  void onHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.node().role() == Role.CONTROLLER) {
      return;
    }
    String node = heartbeat.node().id();
    joinedEpochs.put(node, heartbeat.session().epoch());
    if (heartbeat.connected() && heartbeat.session().epoch() >= epoch) {
      missingSince.remove(node);
      confirmedUntil = ticks.now() + MEMORY_TICKS;
    } else if (ticks.since(missingSince.computeIfAbsent(node, _ -> ticks.now())) > MEMORY_TICKS) {
      deniedUntil = ticks.now() + MEMORY_TICKS;
    }
  }

  boolean anyAreUnserved() {
    return ticks.now() < deniedUntil;
  }

  /**
   * Whether it has lost the controller, or cannot reach it to join. One that has never joined any
   * may only wait for the store.
   */
  boolean isUnserved(String node) {
    Long since = missingSince.get(node);
    long joined = joinedEpochs.getOrDefault(node, 0L);
    return since != null
        && joined > 0
        && ticks.since(since) > (joined >= epoch ? MEMORY_TICKS : JOINING_TICKS);
  }

  /** Whether every node that the standby hears is served, so that a takeover would help none. */
  boolean allAreServed() {
    return ticks.now() < confirmedUntil && ticks.now() >= deniedUntil;
  }
}
