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
import io.skerry.write.NumberedFrameWriter;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs a cut's parts into one frame for each storage node, and sends probes. All frames are
 * written side by side, so that the cut is read from front to back.
 */
final class Frames {
  /** A frame this large takes no more parts, so that a node works on it for about a millisecond. */
  private static final int FULL_FRAME_BYTES = 256 << 10;

  /** Of the memory of frames that have been sent, so much is used again. */
  private static final long KEPT_BYTES = 16 << 20;

  private final Loop loop;
  private final FormatLevel formats;
  private final Network.Channel<WriteMessage> channel;
  private final GatewayIdentity identity;
  private final long lifetimeNanos;
  private final IntSupplier wantedPeriods;
  private final PartWriter writer;
  private final Prefetcher prefetcher = new Prefetcher();
  private final KeyNumbers numbers;
  private final List<Peer> begun = new ArrayList<>();
  private final Set<Peer> toAsk = new LinkedHashSet<>();
  private final Metrics.Counter framesSent;
  private final Metrics.Counter partsSent;
  private final Metrics.Counter bytesSent;

  private final Deque<NumberedFrameWriter> spareFrames = new ArrayDeque<>();
  private final NumberedFrameWriter.Texts texts = new NumberedFrameWriter.Texts();
  private long spareBytes;

  // The parts that were added, with their nodes and the cuts that they follow.
  private int[] parts = {};
  private Peer[] peers = {};
  private long[] previousCuts = {};
  private int count;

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
    this.identity = identity;
    lifetimeNanos = partLifetime.toNanos();

    Metrics metrics = context.metrics();
    framesSent = metrics.counter("skerry_gateway_frames_total", "Frames sent to storage nodes");
    partsSent = metrics.counter("skerry_gateway_parts_total", "Parts sent, resends included");
    bytesSent = metrics.counter("skerry_gateway_sent_bytes_total", "Bytes of parts sent");
  }

  void resize(int regions) {
    peers = new Peer[regions];
    previousCuts = new long[regions];
    parts = new int[regions];
  }

  /** Adds a part of the cut that is flushed next. It follows {@code previousCut}, or none for 0. */
  void add(Peer peer, int part, long previousCut) {
    parts[count] = part;
    peers[count] = peer;
    previousCuts[count++] = previousCut;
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
    boolean together = staged == null || timing == TickTimer.Timing.WAVE;
    for (int index = 0, warm = 0; index < count; index++) {
      Peer peer = peers[index];
      NumberedFrameWriter frame = peer.frame != null ? peer.frame : begin(peer);
      if (frame.rows().size() >= FULL_FRAME_BYTES) {
        sendFrame(peer, cut, frame, timing, together);
      }
      long gap = previousCuts[index] == 0 ? 0 : cut.number - previousCuts[index];
      if (staged == null) {
        writer.writeAlone(frame, cut, parts[index], gap);
      } else {
        if (cut.endRun(parts[index]) > warm) {
          warm = prefetcher.fetch(cut, staged, cut.firstRun(parts[index]));
        }
        writer.write(frame, cut, staged, parts[index], gap);
      }
    }
    partsSent.add(count);
    count = 0;

    // All gateways take the nodes in one order, so that each node hears them at one moment.
    begun.sort(Peer.SENDING_ORDER);
    for (Peer peer : begun) {
      NumberedFrameWriter frame = Objects.requireNonNull(peer.frame);
      peer.frame = null;
      sendFrame(peer, cut, frame, timing, together);
      if (spareBytes + frame.heapBytes() <= KEPT_BYTES) {
        spareBytes += frame.heapBytes();
        spareFrames.add(frame);
      }
    }
    begun.clear();
  }

  private NumberedFrameWriter begin(Peer peer) {
    NumberedFrameWriter frame = spareFrames.poll();
    spareBytes -= frame == null ? 0 : frame.heapBytes();
    peer.frame = frame == null ? new NumberedFrameWriter(texts) : frame;
    begun.add(peer);
    return peer.frame;
  }

  /** Leaves the writer empty. */
  private void sendFrame(
      Peer peer, Cut cut, NumberedFrameWriter frame, TickTimer.Timing timing, boolean together) {
    var content =
        new WriteMessage.Frame(
            identity.slot(),
            identity.generation(),
            cut.number,
            peer.deadline(cut, lifetimeNanos, loop.nowNanos()),
            Slice.EMPTY,
            frame.parts(),
            timing != TickTimer.Timing.AT_ONCE,
            wantedPeriods.getAsInt(),
            formats.has(Feature.FIXED_RANK),
            true,
            frame.requests());
    WriteMessage message = new WriteMessage.Numbered(content);
    if (together) {
      channel.send(peer.address, message);
    } else {
      channel.sendNow(peer.address, message);
    }
    framesSent.increment();
    peer.sentFrame(cut.nanos);
    bytesSent.add(content.parts().length() + content.requests().length());
    frame.reset();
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
