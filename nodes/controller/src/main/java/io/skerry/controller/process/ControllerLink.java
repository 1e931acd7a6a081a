package io.skerry.controller.process;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.control.ControlLink;
import io.skerry.control.StoreMonitor;
import io.skerry.control.timing.TimingMessage;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.NodeStatus;
import io.skerry.control.wire.RollCallMessage;

/** A controller's end of the protocol. As a standby, it is a node like any other. */
public final class ControllerLink extends ControlLink {
  /** The controller. */
  public interface Listener {
    void onMessage(Address from, ControlMessage.ToController message);

    /** The controller with this epoch is active and has answered. */
    void onActiveHeard(long epoch);

    boolean standsBy();

    void onRollCall(Address from, RollCallMessage message);

    void onTiming(Address from, TimingMessage message);

    void onDisconnect(Address peer);
  }

  private final Listener listener;
  private final StoreMonitor store;
  private final CallRelay relay = new CallRelay(this::send);
  private final Network.Channel<RollCallMessage> rollCall;
  private final Network.Channel<TimingMessage> timing;

  public ControllerLink(NodeContext context, StoreMonitor store, Listener listener) {
    super(context);
    this.store = store;
    this.listener = listener;
    rollCall = context.network().open(RollCallMessage.PROTOCOL, listener::onRollCall);
    timing = context.network().open(TimingMessage.PROTOCOL, listener::onTiming);
  }

  public void sendRollCall(Address node, RollCallMessage message) {
    rollCall.send(node, message);
  }

  public void sendTiming(Address gateway, TimingMessage.Watch watch) {
    timing.send(gateway, watch);
  }

  public void watch(Address active) {
    addController(active);
  }

  @Override
  protected NodeStatus status() {
    return new NodeStatus.None();
  }

  @Override
  protected void handle(Address from, ControlMessage message) {
    Address active = active();
    if (from.equals(active)) {
      relay.fromActive(message);
    } else if (active != null && connected() && listener.standsBy()) {
      relay.fromGateway(from, message, active);
    }
    if (message instanceof ControlMessage.ToController request) {
      listener.onMessage(from, request);
    } else if (message instanceof ControlMessage.ProbeStore(long round)) {
      store.probe(round, answer -> send(from, answer));
    }
  }

  @Override
  protected void sessionStarted() {
    listener.onActiveHeard(session().epoch());
  }

  @Override
  protected void acknowledged(ControlMessage.Ack ack) {
    listener.onActiveHeard(ack.session().epoch());
  }

  @Override
  protected void disconnected(Address peer) {
    listener.onDisconnect(peer);
  }
}
