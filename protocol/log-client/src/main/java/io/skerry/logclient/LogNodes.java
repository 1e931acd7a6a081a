package io.skerry.logclient;

import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.NodeSearch;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log nodes as the directory last listed them, and the channel to them. */
final class LogNodes {
  private static final Logger LOG = LoggerFactory.getLogger(LogNodes.class);
  private static final long REFRESH_NANOS = 1_000_000_000;

  private final NodeContext context;
  private final Network.Channel<LogMessage> channel;
  private final AppendPacker appends;
  private final NodeSearch search;
  private long nextRefreshNanos;
  private boolean refreshing;
  private long nextRequestId;

  LogNodes(NodeContext context, Network.Channel<LogMessage> channel) {
    this.context = context;
    this.channel = channel;
    search = new NodeSearch(context, Role.LOG, context.peers().hubs(Role.LOG));
    appends = new AppendPacker(context.loop(), channel);
    // An earlier process at this address may still get replies, which must match nothing here.
    nextRequestId = context.loop().random().nextLong(1L << 62);
    nextRefreshNanos = context.loop().nowNanos();
    refresh();
  }

  long nextRequestId() {
    return nextRequestId++;
  }

  void send(Address to, LogMessage message) {
    channel.send(to, message);
  }

  void sendNow(Address to, LogMessage message) {
    channel.sendNow(to, message);
  }

  void sendAppend(Address to, LogMessage.Append append) {
    appends.send(to, append);
  }

  /** See {@link Network#busyWith}. */
  boolean busyWith(Address node) {
    return context.network().busyWith(node);
  }

  List<Address> all() {
    return search.known().stream().map(start -> start.node().address()).toList();
  }

  /** None for an added topic, whose search begins with every log node. */
  List<Address> founders(int topic) {
    List<String> ids =
        topic < context.cluster().topics() ? context.cluster().founders().get(topic) : List.of();
    return search.known().stream()
        .map(Incarnation::node)
        .filter(node -> ids.contains(node.id()))
        .map(NodeInfo::address)
        .toList();
  }

  /** Reads the directory again, unless that was just done. */
  void refresh() {
    if (refreshing || !search.isDue() || context.loop().nowNanos() - nextRefreshNanos < 0) {
      return;
    }
    refreshing = true;
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            search::list,
            this::refreshed,
            failure -> {
              LOG.warn("Cannot list the log nodes: {}", failure.toString());
              refreshed(search.known());
            });
  }

  private void refreshed(List<Incarnation> nodes) {
    search.onListed(nodes);
    nodes.forEach(context.peers()::learn);
    refreshing = false;
    nextRefreshNanos = context.loop().nowNanos() + (nodes.isEmpty() ? 0 : REFRESH_NANOS);
  }
}
