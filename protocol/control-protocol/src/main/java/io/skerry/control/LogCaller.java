package io.skerry.control;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.base.env.Network.Packets;
import io.skerry.control.wire.RollCallMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A storage node's part in roll calls: it answers the gateways, and measures its log links. */
final class LogCaller {
  /** Enough pings for an idle link to show the loss of one packet in ten. */
  private static final Duration PING_GAP = Duration.ofMillis(15);

  /** What one link has shown since it was last reported. */
  private static final class Gauge {
    Packets sentBefore;
    @Nullable Packets receivedBefore;
    Packets received = Packets.NONE;

    /** An answer that is late for its own round counts for the next: slow is not absent. */
    boolean answered;

    boolean busy;

    Gauge(Packets sentBefore) {
      this.sentBefore = sentBefore;
    }
  }

  private final Loop loop;
  private final Network network;
  private final Network.Channel<RollCallMessage> channel;
  private final Map<Address, Gauge> gauges = new HashMap<>();
  private long round;

  LogCaller(NodeContext context) {
    loop = context.loop();
    network = context.network();
    channel = network.open(RollCallMessage.PROTOCOL, this::receive);
  }

  void complain(Address controller) {
    channel.send(controller, new RollCallMessage.LogComplaint());
  }

  private void receive(Address from, RollCallMessage message) {
    switch (message) {
      case RollCallMessage.Ping _ -> channel.send(from, new RollCallMessage.Present());
      case RollCallMessage.Measure order -> {
        if (order.round() != round + 1) {
          gauges.clear();
        }
        round = order.round();
        ping(from, order, loop.nowNanos() + RollCaller.TIME_TO_ANSWER.toNanos());
      }
      case RollCallMessage.Counted(Packets packets) -> {
        Gauge gauge = gauges.get(from);
        if (gauge != null) {
          gauge.answered = true;
          gauge.received = packets;
          if (gauge.receivedBefore == null) {
            gauge.receivedBefore = packets;
          }
        }
      }
      default -> {}
    }
  }

  private void ping(Address controller, RollCallMessage.Measure order, long endNanos) {
    if (order.round() != round) {
      return;
    }
    if (loop.nowNanos() - endNanos >= 0) {
      List<RollCallMessage.Link> links = order.logNodes().stream().map(this::take).toList();
      channel.send(controller, new RollCallMessage.Measured(round, links));
      return;
    }
    for (Address node : order.logNodes()) {
      gaugeOf(node).busy |= network.busyWith(node);
      channel.send(node, new RollCallMessage.Ping());
    }
    loop.after(PING_GAP, () -> ping(controller, order, endNanos));
  }

  private Gauge gaugeOf(Address node) {
    return gauges.computeIfAbsent(node, _ -> new Gauge(network.packetsTo(node)));
  }

  private RollCallMessage.Link take(Address node) {
    Gauge gauge = gaugeOf(node);
    Packets sent = network.packetsTo(node);
    var link =
        new RollCallMessage.Link(
            node,
            gauge.answered,
            gauge.busy,
            since(gauge.sentBefore, sent),
            since(gauge.receivedBefore, gauge.received),
            network.roundTripNanos(node));
    gauge.sentBefore = sent;
    gauge.receivedBefore = gauge.answered ? gauge.received : null;
    gauge.answered = false;
    gauge.busy = false;
    return link;
  }

  /** The counts begin again with each connection, and a loss may be taken back. */
  private static Packets since(@Nullable Packets before, Packets now) {
    return before == null || now.sent() < before.sent()
        ? Packets.NONE
        : new Packets(now.sent() - before.sent(), Math.max(0, now.lost() - before.lost()));
  }
}
