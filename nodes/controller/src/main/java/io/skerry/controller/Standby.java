package io.skerry.controller;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Liveness;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.state.Change.NodeRecord;
import io.skerry.controller.state.ControlState;
import io.skerry.controller.state.StateFollower;
import io.skerry.logclient.Log;
import io.skerry.logclient.Owner;
import io.skerry.logclient.RegionState;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller that follows the state, watches the active one, and claims its place if it goes. Of
 * one that it has never heard, it goes by {@link ControllerSightings}: the link between the two may
 * be cut.
 */
final class Standby implements ControllerNode.Duty {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);

  /** An owner that has not been heard yet may still be reading up to its claim. */
  private static final int UNHEARD_FACTOR = 3;

  /** Keeps two controllers that each miss some nodes from trading places every second. */
  private static final int DEPOSED_FACTOR = 10;

  private final ControllerContext around;
  private final ControlState state;
  private final StateFollower follower;
  private final Log.WriterListener streamEvents;
  private final Consumer<Log.ClaimResult.Won> onElected;
  private final boolean deposed;
  private @Nullable RegionState latest;
  private Log.@Nullable Call claim;
  private Log.ClaimResult.@Nullable Won won;
  private Log.@Nullable Call lookUp;
  private long heardAt;
  private long inTouchAt;
  private long heardEpoch;
  private int breaks;
  private ControllerSightings hearsay;

  Standby(
      ControllerContext around,
      ControlState state,
      boolean deposed,
      Log.WriterListener streamEvents,
      Consumer<Log.ClaimResult.Won> onElected) {
    this.around = around;
    this.state = state;
    this.streamEvents = streamEvents;
    this.onElected = onElected;
    this.deposed = deposed;
    hearsay = new ControllerSightings(around.ticks(), 0);
    follower = new StateFollower(around.context(), around.log(), state, this::onCaughtUp);
  }

  boolean caughtUp() {
    return latest != null;
  }

  void onActiveHeard(long epoch) {
    if (latest == null || epoch >= latest.epoch()) {
      heardAt = around.ticks().now();
      inTouchAt = heardAt;
      heardEpoch = epoch;
      breaks = 0;
    }
  }

  /** When it last heard an active controller. */
  long inTouchAt() {
    return inTouchAt;
  }

  void onHeartbeat(ControlMessage.Heartbeat heartbeat) {
    hearsay.onHeartbeat(heartbeat);
  }

  @Override
  public void tick() {
    if (latest != null) {
      if (heardEpoch < latest.epoch()
          && around.ticks().since(heardAt) > around.liveness().patience()
          && around.ticks().every(Ticks.PER_SECOND)) {
        askOtherNodes();
      }
      watch(latest);
    }
  }

  /** Nodes send no heartbeats of their own accord to a standby that the active one misses. */
  private void askOtherNodes() {
    for (NodeRecord node : state.nodes()) {
      if (node.info().role() != Role.CONTROLLER && !state.forgotten(node.info().id())) {
        around.link().send(node.info().address(), new ControlMessage.Probe());
      }
    }
  }

  private void watch(RegionState current) {
    if (current.owned()) {
      around.link().watch(current.owner().address());
    }
    claimIfVacant(current);
  }

  private void onNewOwner(RegionState seen) {
    latest = seen;
    heardAt = around.ticks().now();
    breaks = 0;
    hearsay = new ControllerSightings(around.ticks(), seen.epoch());
  }

  @Override
  public void onDisconnect(Address peer) {
    if (latest == null || !peer.equals(latest.owner().address())) {
      return;
    }
    if (++breaks < Liveness.BREAKS_WHEN_DEAD) {
      around.link().send(peer, new ControlMessage.Probe());
    }
    claimIfVacant(latest);
  }

  @Override
  public void stop() {
    follower.stop();
    if (lookUp != null) {
      lookUp.cancel();
    }
  }

  private void onCaughtUp(RegionState seen) {
    if (latest == null || seen.epoch() > latest.epoch()) {
      onNewOwner(seen);
    }
    RegionState current = Objects.requireNonNull(latest);
    if (won != null && current.epoch() > won.state().epoch()) {
      won.writer().close();
      won = null;
    }
    if (!activateIfRead()) {
      watch(current);
    }
  }

  private void claimIfVacant(RegionState current) {
    if (claim != null || won != null) {
      return;
    }
    // An owner with this process's address is its predecessor.
    if (!current.owned() || current.owner().address().equals(around.context().self().address())) {
      claim(current);
    } else if (lookUp == null && (hasFallenSilent(current) || isDueToGo(current))) {
      long askedAt = around.ticks().now();
      lookUp =
          around
              .log()
              .describe(around.cluster().controlRegion(), seen -> onLookedUp(seen, askedAt));
    }
  }

  /**
   * A claim cannot be withdrawn, so one that is sent into a cut would depose a healthy controller
   * as the cut ends. A look-up goes first. If that was held up, the silence may have been this
   * process's own, and it judges afresh as if it had just started.
   */
  private void onLookedUp(RegionState seen, long askedAt) {
    lookUp = null;
    RegionState current = Objects.requireNonNull(latest);
    if (seen.epoch() > current.epoch()) {
      follower.refresh();
    } else if (around.ticks().since(askedAt) > UNHEARD_FACTOR * around.liveness().patience()) {
      heardEpoch = 0;
      onNewOwner(current);
    } else if (claim == null && won == null && isDueToGo(current)) {
      claim(current);
    }
  }

  private void claim(RegionState current) {
    LOG.info("no controller serves epoch {}; claiming the next", current.epoch());
    int region = around.cluster().controlRegion();
    claim = around.log().claim(region, current.epoch(), streamEvents, this::onClaimed);
  }

  private boolean hasFallenSilent(RegionState current) {
    return heardEpoch >= current.epoch()
        && around.ticks().since(heardAt) > around.liveness().patience();
  }

  private boolean isDueToGo(RegionState current) {
    return seemsGone(current) || wouldServeMore();
  }

  /**
   * Whether the active controller answers this one, but misses most storage nodes or gateways. Only
   * a standby that hears most storage nodes steps in, so the two cannot take turns.
   */
  private boolean wouldServeMore() {
    return hearsay.anyAreUnserved()
        && !around.link().controllerWantsRelief()
        && !around.liveness().shortOfCpu()
        && (isMostOf(Role.STORAGE, hearsay::isUnserved)
            || (isMostOf(Role.GATEWAY, hearsay::isUnserved) && isMostOf(Role.STORAGE, _ -> true)));
  }

  /** Whether this holds for most nodes of the role, of which only those that are heard count. */
  private boolean isMostOf(Role role, Predicate<String> which) {
    return state.nodes().stream()
            .map(NodeRecord::info)
            .filter(node -> node.role() == role && !state.forgotten(node.id()))
            .mapToInt(node -> which.test(node.id()) && !around.liveness().quiet(node.id()) ? 1 : -1)
            .sum()
        > 0;
  }

  private boolean seemsGone(RegionState current) {
    long silence = around.ticks().since(heardAt);
    boolean refuses = breaks >= Liveness.BREAKS_WHEN_DEAD;
    if (heardEpoch >= current.epoch()) {
      return refuses || silence > patienceWith(current.owner());
    }
    long patience = around.liveness().patience();
    boolean overdue =
        deposed
            // A cut link may refuse too, so the other nodes get time to tell of the successor.
            ? silence > patience * (refuses ? UNHEARD_FACTOR : DEPOSED_FACTOR)
            : refuses || silence > patience * UNHEARD_FACTOR;
    return overdue && !hearsay.allAreServed();
  }

  private long patienceWith(Owner owner) {
    NodeRecord known = state.node(owner.node());
    return known == null
        ? around.liveness().patience()
        : around.liveness().patienceWith(known.info());
  }

  private void onClaimed(Log.ClaimResult result) {
    claim = null;
    switch (result) {
      case Log.ClaimResult.Won ours -> won = ours;
      case Log.ClaimResult.Lost(RegionState theirs) -> onNewOwner(theirs);
    }
    if (!activateIfRead()) {
      follower.refresh();
    }
  }

  private boolean activateIfRead() {
    if (won == null || state.sequence() + 1 != won.state().nextSequence()) {
      return false;
    }
    onElected.accept(won);
    return true;
  }
}
