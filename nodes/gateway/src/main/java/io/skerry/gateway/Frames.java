package io.skerry.gateway;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.base.format.Feature;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Packs a cut's parts into one frame for each storage node, and sends probes. */
final class Frames {
  /** A frame this large takes no more parts, so that a node works on it for about a millisecond. */
  private static final int FULL_FRAME_BYTES = 256 << 10;

  private static final int END = -1;

  private final Loop loop;
  private final FormatLevel formats;
  private final Network.Channel<WriteMessage> channel;
  private final GatewayIdentity identity;
  private final long lifetimeNanos;
  private final IntSupplier wantedPeriods;
  private final PartWriter writer;
  private final Prefetcher prefetcher;
  private final KeyNumbers numbers;
  private final List<Peer> begun = new ArrayList<>();
  private final Set<Peer> toAsk = new LinkedHashSet<>();
  private final Metrics.Counter framesSent;
  private final Metrics.Counter partsSent;
  private final Metrics.Counter bytesSent;

  // For each part that was added: the next one for the same node, and the cut that it follows.
  private int[] nextParts = {};
  private long[] previousCuts = {};

  /** The parts of the node in hand. */
  private int[] parts = {};

  Frames(
      NodeContext context,
      Network.Channel<WriteMessage> channel,
      GatewayIdentity identity,
      Duration partLifetime,
      KeyNumbers numbers,
      IntSupplier wantedPeriods) {
    this.wantedPeriods = wantedPeriods;
    loop = context.loop();
    formats = context.formats();
    this.channel = channel;
    this.numbers = numbers;
    writer = new PartWriter(numbers);
    prefetcher = new Prefetcher(numbers);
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
  void send(Cut cut, StagedRuns staged, TickTimer.Timing timing) {
    flush(cut, timing, staged);
  }

  /**
   * Sends the parts that were added, of an earlier cut. Each stands alone. A failover resends
   * dozens of cuts to every node, so a node's frames leave together, at the turn's end.
   */
  void resend(Cut cut) {
    flush(cut, TickTimer.Timing.AT_ONCE, null);
  }

  /** The leader may have another table, or be another node. */
  void doubtNumbers(int region) {
    numbers.doubt(region);
  }

  /** Only a new cut has staged runs. */
  private void flush(Cut cut, TickTimer.Timing timing, @Nullable StagedRuns staged) {
    // All gateways take the nodes in one order, so that each node hears them at one moment.
    begun.sort(Peer.SENDING_ORDER);
    for (Peer peer : begun) {
      int count = takeParts(peer);
      for (int next = 0; next < count; ) {
        next = pack(cut, next, count, staged);
        sendFrame(
            peer, cut, writer.parts(), timing, staged == null || timing == TickTimer.Timing.WAVE);
      }
      partsSent.add(count);
    }
    begun.clear();
  }

  /** Moves a node's parts to {@link #parts}, and returns their count. */
  private int takeParts(Peer peer) {
    int count = 0;
    for (; peer.firstPart != END; peer.firstPart = nextParts[peer.firstPart]) {
      parts[count++] = peer.firstPart;
    }
    return count;
  }

  /** Packs as many of the parts as fit a frame, and returns the index of the next. */
  private int pack(Cut cut, int first, int end, @Nullable StagedRuns staged) {
    writer.beginFrame();
    int index = first;
    for (int warm = first; index < end && writer.size() < FULL_FRAME_BYTES; index++) {
      if (index == warm && staged != null) {
        warm = prefetcher.fetch(cut, staged, parts, index, end);
      }
      int part = parts[index];
      long gap = previousCuts[part] == 0 ? 0 : cut.number - previousCuts[part];
      if (staged != null) {
        writer.write(cut, staged, part, gap);
      } else {
        writer.writeAlone(cut, part, gap);
      }
    }
    return index;
  }

  private void sendFrame(
      Peer peer, Cut cut, Slice packed, TickTimer.Timing timing, boolean together) {
    var content =
        new WriteMessage.Frame(
            identity.slot(),
            identity.generation(),
            cut.number,
            peer.deadline(cut, lifetimeNanos, loop.nowNanos()),
            Slice.EMPTY,
            packed,
            timing != TickTimer.Timing.AT_ONCE,
            wantedPeriods.getAsInt(),
            formats.has(Feature.FIXED_RANK),
            true,
            writer.requests());
    WriteMessage message = new WriteMessage.Numbered(content);
    if (together) {
      channel.send(peer.address, message);
    } else {
      // The network carries one frame while the next is packed.
      channel.sendNow(peer.address, message);
    }
    framesSent.increment();
    peer.sentFrame(cut.nanos);
    bytesSent.add(packed.length() + content.requests().length());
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
