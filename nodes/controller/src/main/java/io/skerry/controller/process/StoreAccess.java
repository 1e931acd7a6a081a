package io.skerry.controller.process;

import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.StoreMonitor;
import io.skerry.control.admin.Problem;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.ControlMessage.StoreProbed;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has an active controller that cannot use the object store make way for a standby that can. Once a
 * call has failed, all controllers probe the store together, in rounds. The standbys that pass
 * while this one fails get no more answers, so one of them claims the next epoch as after any
 * silence. When the store fails them all, nothing changes.
 */
public final class StoreAccess {
  private static final Logger LOG = LoggerFactory.getLogger(StoreAccess.class);
  private static final int ROUND_TICKS = 2 * Ticks.PER_SECOND;
  private static final int ROUNDS_UNTIL_HANDOVER = 3;

  /** Well within a round, so that a store which is slow for all favours none. */
  private static final long QUICK_MICROS = 1_000_000;

  private final String self;
  private final StoreMonitor monitor;
  private final ControllerLink link;
  private final Ticks ticks;
  private final Map<String, Address> standbys = new TreeMap<>();
  private final Set<String> passed = new TreeSet<>();
  private Set<String> successors = Set.of();
  private @Nullable StoreProbed own;
  private String fault = "";
  private boolean asking;
  private long round;
  private int roundsAlone;

  public StoreAccess(String self, StoreMonitor monitor, ControllerLink link, Ticks ticks) {
    this.self = self;
    this.monitor = monitor;
    this.link = link;
    this.ticks = ticks;
  }

  /** Called at each tick while this controller is active. */
  public void tick() {
    if (!ticks.every(ROUND_TICKS)) {
      return;
    }
    if (asking) {
      judge();
    }
    if (monitor.troubled()) {
      ask();
    } else {
      reset();
    }
  }

  /** Forgets the verdict. */
  public void reset() {
    asking = false;
    fault = "";
    roundsAlone = 0;
    successors = Set.of();
  }

  /** Notes a node's heartbeat, and returns whether to leave it unanswered. */
  public boolean makesWayFor(NodeInfo node) {
    if (node.role() == Role.CONTROLLER) {
      standbys.put(node.id(), node.address());
    }
    return successors.contains(node.id());
  }

  public void onProbed(StoreProbed answer) {
    if (answer.round() != round) {
      return;
    }
    if (answer.node().equals(self)) {
      own = answer;
    } else if (standbys.containsKey(answer.node())
        && answer.failure().isEmpty()
        && answer.micros() < QUICK_MICROS) {
      passed.add(answer.node());
    }
  }

  /** Whether this controller's last probe failed. */
  public boolean fails() {
    return !fault.isEmpty();
  }

  public Optional<Problem> problem() {
    if (!fails()) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            false,
            "Deletes and changes of settings fail, and a new gateway takes no writes.",
            "The active controller, %s, cannot use the object store: %s.".formatted(self, fault),
            "Mend the store, or the controller's network or credentials. A standby that can use the"
                + " store takes over by itself."));
  }

  private void ask() {
    asking = true;
    own = null;
    passed.clear();
    round++;
    standbys.values().forEach(standby -> link.send(standby, new ControlMessage.ProbeStore(round)));
    monitor.probe(round, this::onProbed);
  }

  private void judge() {
    fault = own == null ? "a probe got no answer in 2 s" : own.failure();
    roundsAlone = fault.isEmpty() || passed.isEmpty() ? 0 : roundsAlone + 1;
    successors = roundsAlone >= ROUNDS_UNTIL_HANDOVER ? Set.copyOf(passed) : Set.of();
    if (roundsAlone == ROUNDS_UNTIL_HANDOVER) {
      LOG.warn(
          "making way for {}, since the object store fails this controller: {}", passed, fault);
    }
  }
}
