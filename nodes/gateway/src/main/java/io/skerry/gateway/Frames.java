package io.skerry.gateway;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.write.Deadline;
import io.skerry.write.PartRecords;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Packs parts into one frame for each storage node. */
final class Frames {
  /** A frame this large goes at once, which bounds the buffers kept for each node. */
  private static final int FULL_FRAME_BYTES = 1 << 20;

  private final Loop loop;
  private final Network.Channel<WriteMessage> channel;
  private final GatewayIdentity identity;
  private final Cutter cutter;
  private final long lifetimeNanos;
  private final List<Peer> begun = new ArrayList<>();
  private final Set<Peer> toAsk = new LinkedHashSet<>();
  private final Metrics.Counter framesSent;
  private final Metrics.Counter partsSent;
  private final Metrics.Counter bytesSent;
  private int parts;

  Frames(
      NodeContext context,
      Network.Channel<WriteMessage> channel,
      GatewayIdentity identity,
      Cutter cutter,
      Duration partLifetime) {
    lifetimeNanos = partLifetime.toNanos();
    loop = context.loop();
    Metrics metrics = context.metrics();
    this.channel = channel;
    this.identity = identity;
    this.cutter = cutter;
    framesSent = metrics.counter("skerry_gateway_frames_total", "Frames sent to storage nodes");
    partsSent = metrics.counter("skerry_gateway_parts_total", "Parts sent, resends included");
    bytesSent = metrics.counter("skerry_gateway_sent_bytes_total", "Bytes of parts sent");
  }

  @SuppressWarnings("ReferenceEquality")
  void add(Peer peer, Part part) {
    if (peer.frame.size() == 0) {
      begun.add(peer);
      peer.frameCutNanos = part.cut.nanos;
    } else if (part.cut.nanos - peer.frameCutNanos < 0) {
      peer.frameCutNanos = part.cut.nanos;
    }
    Slice batch = cutter.encode(part);
    PartRecords.write(
        peer.frame,
        part.lane.region,
        part == part.lane.oldest,
        identity.slot(),
        identity.generation(),
        part.sequence,
        batch.array(),
        batch.offset(),
        batch.length());
    parts++;
    if (peer.frame.size() >= FULL_FRAME_BYTES) {
      sendFrame(peer);
    }
  }

  /** Sends every frame that is begun, and returns how many nodes that was. */
  int flush() {
    int nodes = begun.size();
    begun.forEach(this::sendFrame);
    begun.clear();
    partsSent.add(parts);
    parts = 0;
    return nodes;
  }

  /** Asks about a node's unconfirmed regions before a write needs them, once in this turn. */
  void probeSoon(Peer peer) {
    if (toAsk.isEmpty()) {
      loop.atTurnEnd(
          () -> {
            toAsk.stream().filter(asked -> !asked.unconfirmed.isEmpty()).forEach(this::probe);
            toAsk.clear();
          });
    }
    toAsk.add(peer);
  }

  void probe(Peer peer) {
    int[] regions = peer.unconfirmed.stream().mapToInt(Integer::intValue).toArray();
    send(peer, new WriteMessage.Probe(identity.slot(), identity.generation(), regions));
  }

  private void sendFrame(Peer peer) {
    if (peer.frame.size() > 0) {
      Slice packed = peer.frame.slice();
      Deadline deadline = peer.clock.noLaterThan(peer.frameCutNanos + lifetimeNanos);
      send(peer, new WriteMessage.Parts(identity.slot(), identity.generation(), deadline, packed));
      bytesSent.add(packed.length());
      peer.frame.reset();
      if (peer.frame.array().length > 2 * FULL_FRAME_BYTES) {
        peer.frame = new ByteWriter();
      }
    }
  }

  private void send(Peer peer, WriteMessage message) {
    channel.send(peer.address, message);
    framesSent.increment();
  }
}
