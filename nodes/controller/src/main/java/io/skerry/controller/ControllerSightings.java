package io.skerry.controller;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.ControlMessage.Heartbeat;
import io.skerry.controller.process.Ticks;
import java.util.HashMap;
import java.util.Map;

/** What the other nodes tell a standby of an active controller that it does not hear itself. */
final class ControllerSightings {
  /** A node's word counts for this long, and one that starts has this long to join. */
  private static final int MEMORY_TICKS = 2 * Ticks.PER_SECOND;

  private final Ticks ticks;
  private final long epoch;
  private final Map<String, Long> missingSince = new HashMap<>();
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
    if (heartbeat.connected() && heartbeat.session().epoch() >= epoch) {
      missingSince.remove(node);
      confirmedUntil = ticks.now() + MEMORY_TICKS;
    } else if (ticks.since(missingSince.computeIfAbsent(node, _ -> ticks.now())) > MEMORY_TICKS) {
      deniedUntil = ticks.now() + MEMORY_TICKS;
    }
  }

  /** Whether every node that the standby hears is served, so that a takeover would help none. */
  boolean allAreServed() {
    return ticks.now() < confirmedUntil && ticks.now() >= deniedUntil;
  }
}
