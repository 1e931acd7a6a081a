package io.skerry.controller;

import io.skerry.base.env.Address;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.process.Liveness;
import io.skerry.controller.process.Surroundings;
import io.skerry.controller.state.Change.NodeRecord;
import io.skerry.controller.state.ControlState;
import io.skerry.controller.state.StateFollower;
import io.skerry.logclient.Log;
import io.skerry.logclient.Owner;
import io.skerry.logclient.RegionState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A controller that follows the state, watches the active one, and claims its place if it goes. */
final class Standby implements ControllerNode.Duty {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);

  /** An owner that has not been heard yet may still be reading up to its claim. */
  private static final int UNHEARD_FACTOR = 3;

  /** Keeps two controllers that cannot hear each other from trading places every second. */
  private static final int DEPOSED_FACTOR = 10;

  private final Surroundings around;
  private final ControlState state;
  private final StateFollower follower;
  private final Log.WriterListener streamEvents;
  private final Consumer<Log.ClaimResult.Won> onElected;
  private final int unheardFactor;
  private @Nullable RegionState latest;
  private Log.@Nullable Call claim;
  private Log.ClaimResult.@Nullable Won won;
  private long heardAt;
  private long heardEpoch;
  private int breaks;

  Standby(
      Surroundings around,
      ControlState state,
      boolean deposed,
      Log.WriterListener streamEvents,
      Consumer<Log.ClaimResult.Won> onElected) {
    this.around = around;
    this.state = state;
    this.streamEvents = streamEvents;
    this.onElected = onElected;
    unheardFactor = deposed ? DEPOSED_FACTOR : UNHEARD_FACTOR;
    follower = new StateFollower(around.context(), around.log(), state, this::onCaughtUp);
  }

  boolean caughtUp() {
    return latest != null;
  }

  void onActiveHeard(long epoch) {
    if (latest == null || epoch >= latest.epoch()) {
      heardAt = around.ticks().now();
      heardEpoch = epoch;
      breaks = 0;
    }
  }

  @Override
  public void tick() {
    if (latest != null) {
      if (latest.owned()) {
        around.link().watch(latest.owner().address());
      }
      claimIfVacant(latest);
    }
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
  }

  private void onCaughtUp(RegionState seen) {
    if (latest == null || seen.epoch() > latest.epoch()) {
      latest = seen;
      heardAt = around.ticks().now();
      breaks = 0;
    }
    if (won != null && latest.epoch() > won.state().epoch()) {
      won.writer().close();
      won = null;
    }
    if (!activateIfRead()) {
      tick();
    }
  }

  private void claimIfVacant(RegionState current) {
    if (claim != null || won != null) {
      return;
    }
    long patience =
        heardEpoch >= current.epoch()
            ? patienceWith(current.owner())
            : around.liveness().patience() * unheardFactor;
    // An owner with this process's address is its predecessor.
    if (!current.owned()
        || current.owner().address().equals(around.context().self().address())
        || breaks >= Liveness.BREAKS_WHEN_DEAD
        || around.ticks().since(heardAt) > patience) {
      LOG.info("no controller answers for epoch {}; claiming the next", current.epoch());
      int region = around.cluster().controlRegion();
      claim = around.log().claim(region, current.epoch(), streamEvents, this::onClaimed);
    }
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
      case Log.ClaimResult.Lost(RegionState theirs) -> {
        latest = theirs;
        heardAt = around.ticks().now();
        breaks = 0;
      }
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
