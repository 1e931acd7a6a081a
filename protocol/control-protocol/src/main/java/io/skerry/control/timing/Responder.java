package io.skerry.control.timing;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A storage or log node's answers to the gateways that time it. */
public final class Responder {
  private final Loop loop;
  private final Network network;
  private final LongSupplier diskNanos;
  private final Network.Channel<TimingMessage> channel;
  private Network.Packets counted = Network.Packets.NONE;

  /**
   * Starts to answer.
   *
   * @param diskNanos how long a write to the disk takes at present; 0 if there has been none lately
   */
  public static Responder start(NodeContext context, LongSupplier diskNanos) {
    return new Responder(context, diskNanos);
  }

  private Responder(NodeContext context, LongSupplier diskNanos) {
    loop = context.loop();
    this.diskNanos = diskNanos;
    network = context.network();
    channel = network.open(TimingMessage.PROTOCOL, this::receive);
  }

  /**
   * Call once a second on a node that is not pinged all the time. Loss that TCP mostly mends at
   * once hardly shows in its mean wait, so it asks to be examined.
   */
  public void reportLosses(@Nullable Address controller) {
    Network.Packets now = network.packetsToAll();
    if (controller != null && Losses.many(now.minus(counted))) {
      channel.send(controller, new TimingMessage.Losing());
    }
    counted = now;
  }

  private void receive(Address from, TimingMessage message) {
    if (message instanceof TimingMessage.Ping(long sentNanos)) {
      // The rest of a long turn would delay the answer, and be in none of the work that it states.
      channel.sendNow(
          from,
          new TimingMessage.Pong(
              sentNanos, loop.busyNanos(), diskNanos.getAsLong(), network.packetsTo(from)));
    }
  }
}
