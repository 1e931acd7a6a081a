package io.skerry.gateway;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.write.WriteMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Asks leaders about overdue parts. When the log stalls every part is overdue, and nearly none is
 * lost: sending them all again would cost more than the traffic itself, and end their numberings.
 */
final class Inquiries {
  /** Receipts count as coming for so long after the last. */
  private static final long RECEIPT_NANOS = 2_000_000_000L;

  private record Question(Peer leader, boolean getsReceipts) {}

  private final Network.Channel<WriteMessage> channel;
  private final GatewayIdentity identity;
  private final Map<Question, ByteWriter> unsent = new LinkedHashMap<>();
  private final Map<Integer, Long> receiptNanosByTopic = new HashMap<>();
  private final ClusterSpec cluster;
  private final Metrics.Counter partsAskedAbout;

  Inquiries(NodeContext context, Network.Channel<WriteMessage> channel, GatewayIdentity identity) {
    this.channel = channel;
    this.identity = identity;
    cluster = context.cluster();
    partsAskedAbout =
        context
            .metrics()
            .counter("skerry_gateway_inquiries_total", "Times a leader was asked about a part");
  }

  void onReceipt(int topic, long nowNanos) {
    receiptNanosByTopic.put(topic, nowNanos);
  }

  void add(Peer leader, int region, long cut, long nowNanos) {
    Long receiptNanos = receiptNanosByTopic.get(cluster.topicOf(region));
    var question =
        new Question(leader, receiptNanos != null && nowNanos - receiptNanos < RECEIPT_NANOS);
    ReceiptRecords.write(unsent.computeIfAbsent(question, _ -> new ByteWriter()), region, cut);
    partsAskedAbout.increment();
  }

  void send(long nowNanos) {
    unsent.forEach(
        (question, parts) -> {
          channel.send(
              question.leader.address,
              new WriteMessage.Inquiry(
                  identity.slot(), identity.generation(), parts.slice(), question.getsReceipts));
          question.leader.sentFrame(nowNanos);
        });
    unsent.clear();
  }
}
