package io.skerry.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when back-fill may leave the gateway, since a live write cannot pass what has left. A
 * write must fit in the gateway's {@link BackFillWindow} and in that of a storage node, so that one
 * slow node cannot fill the first. Any one of its nodes will do, since windows follow the time that
 * whole writes take.
 */
final class BackFillPace {
  private static final int TRICKLE_BYTES = 32 << 10;
  private static final int MIN_NODE_BYTES = 256 << 10;
  private static final int MIN_GATEWAY_BYTES = 1 << 20;

  private final BackFillWindow ofGateway = new BackFillWindow(MIN_GATEWAY_BYTES);
  private final Map<Peer, BackFillWindow> ofNodes = new HashMap<>();

  boolean isFull(long nowNanos) {
    return !ofGateway.hasRoom(nowNanos)
        || 2 * ofNodes.values().stream().filter(node -> !node.hasRoom(nowNanos)).count()
            > ofNodes.size();
  }

  /** Whether so little goes through a node that no live write would notice it. */
  boolean isTrickle(Peer node, long nowNanos) {
    return windowOf(node).recentBytes(nowNanos) < TRICKLE_BYTES;
  }

  boolean hasRoom(Peer node, long nowNanos) {
    return ofGateway.hasRoom(nowNanos) && windowOf(node).hasRoom(nowNanos);
  }

  List<BackFillWindow.Slot> take(Peer node, long bytes, long nowNanos) {
    return List.of(ofGateway.take(bytes, nowNanos), windowOf(node).take(bytes, nowNanos));
  }

  private BackFillWindow windowOf(Peer node) {
    return ofNodes.computeIfAbsent(node, _ -> new BackFillWindow(MIN_NODE_BYTES));
  }
}
