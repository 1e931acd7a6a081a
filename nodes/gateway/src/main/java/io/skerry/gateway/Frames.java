package io.skerry.gateway;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.write.Deadline;
import io.skerry.write.FrameWriter;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;

/** Packs a cut's parts into one frame for each storage node, and sends probes. */
final class Frames {
  /** A frame this large takes no more parts, so that a node works on it for about a millisecond. */
  private static final int FULL_FRAME_BYTES = 256 << 10;

  private static final int END = -1;

  private final Loop loop;
  private final Network.Channel<WriteMessage> channel;
  private final GatewayIdentity identity;
  private final long lifetimeNanos;
  private final IntSupplier wantedPeriods;
  private final FrameWriter frame = new FrameWriter();
  private final List<Peer> begun = new ArrayList<>();
  private final Set<Peer> toAsk = new LinkedHashSet<>();
  private final Metrics.Counter framesSent;
  private final Metrics.Counter partsSent;
  private final Metrics.Counter bytesSent;

  // For each part that was added: the next one for the same node, and the cut that it follows.
  private int[] nextParts = {};
  private long[] previousCuts = {};

  // For each of the cut's schemas: the last frame that defined it, and its number there.
  private long[] schemaFrames = {};
  private int[] schemaNumbers = {};
  private long frames;

  Frames(
      NodeContext context,
      Network.Channel<WriteMessage> channel,
      GatewayIdentity identity,
      Duration partLifetime,
      IntSupplier wantedPeriods) {
    this.wantedPeriods = wantedPeriods;
    loop = context.loop();
    this.channel = channel;
    this.identity = identity;
    lifetimeNanos = partLifetime.toNanos();

    Metrics metrics = context.metrics();
    framesSent = metrics.counter("skerry_gateway_frames_total", "Frames sent to storage nodes");
    partsSent = metrics.counter("skerry_gateway_parts_total", "Parts sent, resends included");
    bytesSent = metrics.counter("skerry_gateway_sent_bytes_total", "Bytes of parts sent");
  }

  void resize(int regions) {
    nextParts = new int[regions];
    previousCuts = new long[regions];
  }

  /** Adds a part of the cut that is flushed next. It follows {@code previousCut}, or none for 0. */
  void add(Peer peer, int part, long previousCut) {
    if (peer.firstPart == END) {
      begun.add(peer);
      peer.firstPart = part;
    } else {
      nextParts[peer.lastPart] = part;
    }
    peer.lastPart = part;
    nextParts[part] = END;
    previousCuts[part] = previousCut;
  }

  /** Sends the parts that were added. */
  void flush(Cut cut, TickTimer.Timing timing) {
    if (schemaFrames.length < cut.schemas.length) {
      schemaFrames = new long[cut.schemas.length];
      schemaNumbers = new int[cut.schemas.length];
    }
    // All gateways take the nodes in one order, so that each node hears them at one moment.
    begun.sort(Peer.SENDING_ORDER);
    for (Peer peer : begun) {
      while (peer.firstPart != END) {
        peer.firstPart = sendFrame(peer, cut, peer.firstPart, timing);
      }
    }
    begun.clear();
  }

  /** Returns the first part that is left for another frame. */
  private int sendFrame(Peer peer, Cut cut, int first, TickTimer.Timing timing) {
    int end = first;
    int parts = 0;
    long bytes = 0;
    for (; end != END && bytes < FULL_FRAME_BYTES; end = nextParts[end]) {

      bytes += cut.bytes(end);
      parts++;
    }
    frames++;
    for (int part = first; part != end; part = nextParts[part]) {
      encode(cut, part);
    }
    Deadline deadline = peer.clock.noLaterThan(cut.nanos + lifetimeNanos);
    boolean aligned = timing != TickTimer.Timing.AT_ONCE;
    var message =
        frame.finish(
            identity.slot(),
            identity.generation(),
            cut.number,
            deadline,
            aligned,
            wantedPeriods.getAsInt());
    if (timing == TickTimer.Timing.WAVE) {
      channel.send(peer.address, message);
    } else {
      // The network carries one frame while the next is packed.
      channel.sendNow(peer.address, message);
    }
    framesSent.increment();
    peer.sentFrame(cut.nanos);
    frame.reset();
    partsSent.add(parts);
    bytesSent.add(bytes);
    return end;
  }

  private void encode(Cut cut, int part) {
    long gap = previousCuts[part] == 0 ? 0 : cut.number - previousCuts[part];
    frame.beginPart(cut.region(part), gap, cut.endRow(part) - cut.firstRow(part));
    for (int row = cut.firstRow(part); row < cut.endRow(part); row++) {
      int schema = cut.schema(row);
      if (schemaFrames[schema] != frames) {
        schemaFrames[schema] = frames;
        schemaNumbers[schema] = frame.addSchema(cut.schemas[schema]);
      }
      frame.addRow(schemaNumbers[schema], cut.array(row), cut.body(row));
    }
  }

  /** Asks about a node's unconfirmed regions before a write needs them, once in this turn. */
  void probeSoon(Peer peer) {
    if (toAsk.isEmpty()) {
      loop.atTurnEnd(
          () -> {
            toAsk.stream().filter(asked -> asked.unconfirmed().length > 0).forEach(this::probe);
            toAsk.clear();
          });
    }
    toAsk.add(peer);
  }

  void probe(Peer peer) {
    probe(peer.address, peer.unconfirmed());
  }

  /** Asks a node who leads some regions, and for its room. */
  void probe(Address node, int[] regions) {
    channel.send(node, new WriteMessage.Probe(identity.slot(), identity.generation(), regions));
    framesSent.increment();
  }
}
