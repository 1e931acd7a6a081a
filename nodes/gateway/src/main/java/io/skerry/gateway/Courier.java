package io.skerry.gateway;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.write.WriteMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Drives parts to their regions' leaders, by the rules in {@link io.skerry.write}, until each is
 * acknowledged or abandoned. A write ends when the last of its rows is one or the other.
 */
final class Courier {
  /** A resend also waits for the held bytes to arrive at this pace: about 16 MB/s. */
  private static final long NANOS_PER_HELD_BYTE = 64;

  private static final int MAX_DOUBLINGS = 2;

  private final Loop loop;
  private final GatewaySettings settings;
  private final Frames frames;
  private final Consumer<Write> onEnd;
  private final Metrics.Counter resends;

  /** Every lane that holds parts, and some that did until lately. */
  private final List<Lane> watched = new ArrayList<>();

  private final List<Lane> paused = new ArrayList<>();
  private final List<Lane> due = new ArrayList<>();

  Courier(NodeContext context, GatewaySettings settings, Frames frames, Consumer<Write> onEnd) {
    this.loop = context.loop();
    this.settings = settings;
    this.frames = frames;
    this.onEnd = onEnd;
    resends =
        context
            .metrics()
            .counter("skerry_gateway_resends_total", "Times a region's parts were sent again");
  }

  /** Sends new parts, and returns how many nodes they went to. */
  @SuppressWarnings("ReferenceEquality")
  int send(List<Part> parts) {
    for (Part part : parts) {
      Lane lane = part.lane;
      if (part == lane.oldest) {
        lane.progressNanos = part.cut.nanos;
        lane.resends = 0;
        lane.paused = false;
      }
      if (!lane.watched) {
        lane.watched = true;
        watched.add(lane);
      }
      if (!lane.paused && lane.peer != null) {
        frames.add(lane.peer, part);
      }
    }
    return frames.flush();
  }

  void acknowledge(Lane lane, long sequence, long nowNanos) {
    for (Part part = lane.oldest; part != null && part.sequence <= sequence; part = lane.oldest) {
      lane.progressNanos = nowNanos;
      lane.resends = 0;
      lane.remove(part);
      closeRuns(part);
    }
  }

  /** Leaves a region alone for a moment, then sends again. */
  void pause(Lane lane) {
    if (lane.oldest != null && !lane.paused) {
      lane.paused = true;
      if (paused.isEmpty()) {
        loop.after(WriteMessage.RETRY_AFTER_WAIT, () -> resendAll(paused));
      }
      paused.add(lane);
    }
  }

  /** Sends again at the end of this turn, so that many regions share their frames. */
  void resendSoon(Lane lane) {
    if (lane.oldest != null) {
      lane.paused = true;
      if (due.isEmpty()) {
        loop.atTurnEnd(() -> resendAll(due));
      }
      due.add(lane);
    }
  }

  /** Sends again what may have been lost with a connection. */
  @SuppressWarnings("ReferenceEquality")
  void reconnected(Peer peer) {
    for (Lane lane : watched) {
      if (lane.peer == peer) {
        resendSoon(lane);
      }
    }
  }

  /** Gives up on every part cut at or before a moment. */
  private void abandon(Lane lane, long cutByNanos, String cause) {
    for (Part part = lane.oldest;
        part != null && part.cut.nanos - cutByNanos <= 0;
        part = lane.oldest) {
      int entry = part.firstEntry;
      do {
        part.cut.write(entry).doubt = cause;
        entry = part.cut.next(entry);
      } while (entry != Cut.END);
      lane.remove(part);
      closeRuns(part);
    }
  }

  /** Acts on the regions that have been silent for too long. */
  void sweep(long nowNanos) {
    long doubtNanos = settings.doubtAfter().toNanos();
    long stallNanos = settings.admissionDeadline().toNanos() / 2;
    long resendNanos = settings.resendAfter().toNanos();
    for (Lane lane : watched) {
      if (lane.oldest != null && nowNanos - lane.oldest.cut.nanos >= doubtNanos) {
        abandon(lane, nowNanos - doubtNanos, "region " + lane.region + " did not answer in time");
      }
      lane.watched = lane.oldest != null;
      lane.stalled = lane.oldest != null && nowNanos - lane.oldest.cut.nanos >= stallNanos;
      long patience =
          (resendNanos << Math.min(lane.resends, MAX_DOUBLINGS))
              + lane.heldBytes * NANOS_PER_HELD_BYTE;
      if (lane.oldest != null && nowNanos - lane.progressNanos >= patience) {
        lane.resends++;
        resendSoon(lane);
      }
    }
    watched.removeIf(lane -> !lane.watched);
  }

  private void resendAll(List<Lane> lanes) {
    long nowNanos = loop.nowNanos();
    for (Lane lane : lanes) {
      if (lane.paused && lane.peer != null) {
        lane.paused = false;
        lane.progressNanos = nowNanos;
        resends.increment();
        for (Part part = lane.oldest; part != null; part = part.next) {
          frames.add(lane.peer, part);
        }
      }
    }
    lanes.clear();
    frames.flush();
  }

  private void closeRuns(Part part) {
    int entry = part.firstEntry;
    do {
      Write write = part.cut.write(entry);
      if (--write.openRuns == 0) {
        part.cut.forgetWrite(entry);
        onEnd.accept(write);
      }
      entry = part.cut.next(entry);
    } while (entry != Cut.END);
  }
}
