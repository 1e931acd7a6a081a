package io.skerry.gateway;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.write.WriteMessage;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Asks leaders about overdue parts. When the log stalls every part is overdue, and nearly none is
 * lost: sending them all again would cost more than the traffic itself, and end their numberings.
 */
final class Inquiries {
  private final Network.Channel<WriteMessage> channel;
  private final GatewayIdentity identity;
  private final Map<Peer, ByteWriter> unsent = new LinkedHashMap<>();
  private final Metrics.Counter partsAskedAbout;

  Inquiries(NodeContext context, Network.Channel<WriteMessage> channel, GatewayIdentity identity) {
    this.channel = channel;
    this.identity = identity;
    partsAskedAbout =
        context
            .metrics()
            .counter("skerry_gateway_inquiries_total", "Times a leader was asked about a part");
  }

  void add(Peer leader, int region, long cut) {
    ReceiptRecords.write(unsent.computeIfAbsent(leader, _ -> new ByteWriter()), region, cut);
    partsAskedAbout.increment();
  }

  void send(long nowNanos) {
    unsent.forEach(
        (leader, parts) -> {
          channel.send(
              leader.address,
              new WriteMessage.Inquiry(identity.slot(), identity.generation(), parts.slice()));
          leader.sentFrame(nowNanos);
        });
    unsent.clear();
  }
}
