package io.skerry.storage.intake;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.write.RelayMessage;
import io.skerry.write.WriteMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Unpacks the frames that a gateway relays, and tells relaying gateways of each other. */
public final class RelayedFrames {
  private static final long FORGET_NANOS = 3_000_000_000L;

  private final Loop loop;
  private final Network.Receiver<WriteMessage> receiver;
  private final Network.Channel<RelayMessage> channel;
  private final Map<Address, Long> joinedNanos = new LinkedHashMap<>();

  private RelayedFrames(NodeContext context, Network.Receiver<WriteMessage> receiver) {
    loop = context.loop();
    this.receiver = receiver;
    channel = context.network().open(RelayMessage.PROTOCOL, this::receive);
  }

  /** The receiver gets each frame as if it came straight from the gateway that cut it. */
  public static void listen(NodeContext context, Network.Receiver<WriteMessage> receiver) {
    var _ = new RelayedFrames(context, receiver);
  }

  private void receive(Address from, RelayMessage message) {
    if (message instanceof RelayMessage.Bundle(List<RelayMessage.Inbound> frames)) {
      frames.forEach(each -> receiver.onMessage(each.gateway(), each.frame()));
    } else if (message instanceof RelayMessage.Join) {
      long nowNanos = loop.nowNanos();
      joinedNanos.put(from, nowNanos);
      joinedNanos.values().removeIf(nanos -> nowNanos - nanos > FORGET_NANOS);
      channel.send(from, new RelayMessage.Joined(List.copyOf(joinedNanos.keySet())));
    }
  }
}
