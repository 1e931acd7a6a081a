package io.skerry.sim.cluster;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.base.env.Protocol;
import io.skerry.control.wire.ControlMessage.Ack;
import io.skerry.control.wire.ControlMessage.Heartbeat;
import io.skerry.control.wire.ControlMessage.Testimony;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** While a node is {@code old}, leaves out of its messages what 0.5.0 did not say about leases. */
record LeaselessNetwork(Network real, BooleanSupplier old) implements Network {
  static NodeContext around(NodeContext context, Predicate<String> isOld) {
    return new NodeContext(
        context.self(),
        context.incarnation(),
        context.cluster(),
        context.loop(),
        new LeaselessNetwork(context.network(), () -> isOld.test(context.self().id())),
        context.peers(),
        context.disk(),
        context.store(),
        context.formats(),
        context.metrics());
  }

  @Override
  public <M> Channel<M> open(Protocol<M> protocol, Receiver<M> receiver) {
    Channel<M> channel = real.open(protocol, receiver);
    return (to, message) -> {
      if (!old.getAsBoolean()) {
        channel.send(to, message);
      } else if (!(message instanceof Testimony)) {
        channel.send(to, stripped(message));
      }
    };
  }

  @SuppressWarnings("unchecked")
  private static <M> M stripped(M message) {
    return (M)
        switch (message) {
          case Ack ack ->
              new Ack(
                  ack.session(),
                  ack.received(),
                  ack.released(),
                  ack.controllers(),
                  ack.identity(),
                  List.of());
          case Heartbeat beat ->
              new Heartbeat(
                  beat.node(),
                  beat.incarnation(),
                  beat.session(),
                  beat.received(),
                  beat.ready(),
                  beat.leaving(),
                  beat.settingsVersion(),
                  beat.wallMillis(),
                  beat.status(),
                  false);
          default -> message;
        };
  }

  @Override
  public Packets packetsTo(Address peer) {
    return real.packetsTo(peer);
  }

  @Override
  public Packets packetsToAll() {
    return real.packetsToAll();
  }

  @Override
  public long roundTripNanos(Address peer) {
    return real.roundTripNanos(peer);
  }

  @Override
  public boolean busyWith(Address peer) {
    return real.busyWith(peer);
  }

  @Override
  public Inflow inflowFrom(Address peer) {
    return real.inflowFrom(peer);
  }
}
