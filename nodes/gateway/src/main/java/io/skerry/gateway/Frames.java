package io.skerry.gateway;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.control.wire.GatewayIdentity;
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
  private final KeyNumbers numbers;
  private final List<Peer> begun = new ArrayList<>();
  private final Set<Peer> toAsk = new LinkedHashSet<>();
  private final Metrics.Counter framesSent;
  private final Metrics.Counter partsSent;
  private final Metrics.Counter bytesSent;

  // For each part that was added: the next one for the same node, and the cut that it follows.
  private int[] nextParts = {};
  private long[] previousCuts = {};

  // The parts of the frame in hand, and their gaps.
  private int[] parts = {};
  private long[] gaps = {};

  // For each of the cut's schemas: the last frame that defined it, and its number there.
  private long[] schemaFrames = {};
  private int[] schemaNumbers = {};
  private long frames;

  /** Keeps the reads that warm the cache from being dropped. */
  @SuppressWarnings("UnusedVariable")
  private int warmed;

  Frames(
      NodeContext context,
      Network.Channel<WriteMessage> channel,
      GatewayIdentity identity,
      Duration partLifetime,
      KeyNumbers numbers,
      IntSupplier wantedPeriods) {
    this.wantedPeriods = wantedPeriods;
    loop = context.loop();
    this.channel = channel;
    this.numbers = numbers;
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
    parts = new int[regions];
    gaps = new long[regions];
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

  /** Sends the parts that were added, of a cut that has just been made. */
  void send(Cut cut, TickTimer.Timing timing) {
    boolean numbered = cut.mostlyKeys();
    if (numbered) {
      numbers.begin(cut);
    } else {
      warmed += cut.warm();
    }
    flush(cut, timing, numbered, timing == TickTimer.Timing.WAVE);
    numbers.end();
  }

  /**
   * Sends the parts that were added, of an earlier cut. They depend on no numbers. A failover
   * resends dozens of cuts to every node, so a node's frames leave together, at the turn's end.
   */
  void resend(Cut cut) {
    flush(cut, TickTimer.Timing.AT_ONCE, false, true);
  }

  /** The leader may have missed some of the region's numbers, or be another node. */
  void forgetNumbers(int region) {
    numbers.forget(region);
  }

  private void flush(Cut cut, TickTimer.Timing timing, boolean numbered, boolean together) {
    if (schemaFrames.length < cut.schemas.length) {
      schemaFrames = new long[cut.schemas.length];
      schemaNumbers = new int[cut.schemas.length];
    }
    // All gateways take the nodes in one order, so that each node hears them at one moment.
    begun.sort(Peer.SENDING_ORDER);
    for (Peer peer : begun) {
      while (peer.firstPart != END) {
        sendFrame(peer, cut, timing, numbered && peer.takesNumbers, together);
      }
    }
    begun.clear();
  }

  /** Takes as many of the node's parts as fit. */
  private void sendFrame(
      Peer peer, Cut cut, TickTimer.Timing timing, boolean numbered, boolean together) {
    int count = 0;
    for (long bytes = 0; peer.firstPart != END && bytes < FULL_FRAME_BYTES; count++) {
      int part = peer.firstPart;
      peer.firstPart = nextParts[part];
      bytes += cut.bytes(part);
      parts[count] = part;
      gaps[count] = previousCuts[part] == 0 ? 0 : cut.number - previousCuts[part];
    }
    Slice packed = numbered ? numbers.pack(cut, parts, gaps, count) : spell(cut, count);
    var content =
        new WriteMessage.Frame(
            identity.slot(),
            identity.generation(),
            cut.number,
            peer.clock.noLaterThan(cut.nanos + lifetimeNanos - peer.clock.leapSince(cut.nanos)),
            frame.schemas(),
            packed,
            timing != TickTimer.Timing.AT_ONCE,
            wantedPeriods.getAsInt());
    WriteMessage message = numbered ? new WriteMessage.Numbered(content) : content;
    if (together) {
      channel.send(peer.address, message);
    } else {
      // The network carries one frame while the next is packed.
      channel.sendNow(peer.address, message);
    }
    framesSent.increment();
    peer.sentFrame(cut.nanos);
    frame.reset();
    partsSent.add(count);
    bytesSent.add(packed.length());
  }

  private Slice spell(Cut cut, int count) {
    frames++;
    for (int index = 0; index < count; index++) {
      spell(cut, parts[index], gaps[index]);
    }
    return frame.parts();
  }

  private void spell(Cut cut, int part, long gap) {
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
