package io.skerry.controller;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.DeferredStart;
import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Metrics;
import io.skerry.control.StoreMonitor;
import io.skerry.control.timing.TimingMessage;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.RollCallMessage;
import io.skerry.controller.process.Certificates;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.ControllerLink;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.controller.process.Liveness;
import io.skerry.controller.process.SettingsCheck;
import io.skerry.controller.process.StoreAccess;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.state.ControlState;
import io.skerry.logclient.Log;
import io.skerry.logclient.LogClient;
import io.skerry.logclient.RegionState;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller process. It stands by until the active controller falls silent, and is active for as
 * long as it holds the epoch of the control region.
 */
public final class ControllerNode implements Node {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerNode.class);

  /** What the process is doing. */
  sealed interface Duty permits Standby, ActiveController {
    void tick();

    void onDisconnect(Address peer);

    void stop();
  }

  private final ControllerContext around;
  private final ControlState state = new ControlState();
  private final Metrics.Gauge activeGauge;
  private Duty duty;

  public ControllerNode(NodeContext context, ControllerSettings settings) {
    this(context, settings, _ -> Optional.empty());
  }

  public ControllerNode(NodeContext context, ControllerSettings settings, SettingsCheck check) {
    Ticks ticks = new Ticks();
    var store = new StoreMonitor(context);
    var log = new LogClient(context);
    var link = new ControllerLink(context, store, new Inbox());
    var liveness = new Liveness(ticks, settings.failureTimeout());
    around =
        new ControllerContext(
            store.monitoredContext(),
            settings,
            log,
            link,
            ticks,
            liveness,
            new StoreAccess(context.self().id(), store, link, ticks),
            new Certificates(context, liveness),
            check);
    activeGauge =
        context.metrics().gauge("skerry_controller_active", "1 on the active controller, else 0");
    duty = new Standby(around, state, false, new StreamEvents(), this::activate);
    context.loop().every(Ticks.PERIOD, this::tick);
    DeferredStart.answerFor(context);
  }

  /** Whether this process is the active controller, as far as it knows. */
  public boolean active() {
    return duty instanceof ActiveController;
  }

  @Override
  public boolean ready() {
    return switch (duty) {
      case ActiveController _ -> true;
      case Standby standby -> standby.caughtUp() && around.link().connected();
    };
  }

  /** There is nothing to hand over: a standby takes over as soon as the connection closes. */
  @Override
  public void prepareToStop(Runnable done) {
    around.loop().post(done);
  }

  private void tick() {
    around.ticks().advance();
    around.liveness().tick();
    duty.tick();
    if (duty instanceof ActiveController controller && controller.superseded()) {
      // If the log still names this process, it claims the next epoch, and the settings with it.
      standBy("another controller has claimed the settings");
    }
    if (active()) {
      around.storeAccess().tick();
    }
    around.link().setReady(ready());
  }

  private void activate(Log.ClaimResult.Won claim) {
    LOG.info("now the active controller, at epoch {}", claim.state().epoch());
    duty.stop();
    around.liveness().doubtMassDeath(duty instanceof Standby standby ? standby.inTouchAt() : 0);
    duty = new ActiveController(around, state, claim, this::sawEpoch);
    activeGauge.set(1);
  }

  private void sawEpoch(long epoch) {
    if (duty instanceof ActiveController controller && epoch > controller.epoch()) {
      standBy("another controller has claimed epoch " + epoch);
    }
  }

  private void standBy(String cause) {
    LOG.warn("standing by: {}", cause);
    around.storeAccess().reset();
    duty.stop();
    duty = new Standby(around, state, true, new StreamEvents(), this::activate);
    activeGauge.set(0);
  }

  private final class StreamEvents implements Log.WriterListener {
    @Override
    public void onCommitted(long sequence, Slice entry, boolean receiptSent) {
      if (duty instanceof ActiveController controller) {
        controller.writer().onCommitted(sequence);
      }
    }

    @Override
    public void onFenced(RegionState newer) {
      sawEpoch(newer.epoch());
    }

    @Override
    public void onFlushWanted() {
      if (duty instanceof ActiveController controller) {
        controller.writer().snapshot();
      }
    }
  }

  private final class Inbox implements ControllerLink.Listener {
    @Override
    public void onMessage(Address from, ControlMessage.ToController message) {
      if (message instanceof ControlMessage.Heartbeat heartbeat) {
        sawEpoch(heartbeat.session().epoch());
        around.liveness().heard(heartbeat.node(), around.loop().nowNanos());
        around.liveness().setStarved(heartbeat.node(), heartbeat.starved());
        around.liveness().setReady(heartbeat.node(), heartbeat.ready());
        around.certificates().onHeartbeat(heartbeat);
        if (duty instanceof Standby standby) {
          standby.onHeartbeat(heartbeat);
        }
        // Only a standby that has joined takes silence for an invitation.
        if (around.storeAccess().makesWayFor(heartbeat.node())
            && duty instanceof ActiveController controller
            && heartbeat.session().epoch() == controller.epoch()) {
          return;
        }
      } else if (message instanceof ControlMessage.StoreProbed probed) {
        around.storeAccess().onProbed(probed);
      }
      if (duty instanceof ActiveController controller) {
        controller.onMessage(from, message);
      }
    }

    @Override
    public boolean standsBy() {
      return !active();
    }

    @Override
    public void onRollCall(Address from, RollCallMessage message) {
      if (duty instanceof ActiveController controller) {
        controller.onRollCall(from, message);
      }
    }

    @Override
    public void onTiming(Address from, TimingMessage message) {
      if (duty instanceof ActiveController controller) {
        controller.onTiming(from, message);
      }
    }

    @Override
    public void onActiveHeard(long epoch) {
      sawEpoch(epoch);
      if (duty instanceof Standby standby) {
        standby.onActiveHeard(epoch);
      }
    }

    @Override
    public void onDisconnect(Address peer) {
      around
          .liveness()
          .disconnected(peer)
          .filter(node -> around.liveness().alive(node.id()))
          .ifPresent(_ -> around.link().send(peer, new ControlMessage.Probe()));
      duty.onDisconnect(peer);
    }
  }
}
