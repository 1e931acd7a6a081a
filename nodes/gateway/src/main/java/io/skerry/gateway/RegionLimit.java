package io.skerry.gateway;

import io.skerry.write.Room;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Applies a region's {@link Room.Limit}: finds who gives the region most of its bytes, so that only
 * they wait.
 *
 * <p>Senders often share an address and a token, so a request's rows count in two <i>flows</i>: the
 * sender's to their partition key, and the sender's to the whole region. Requests that are mostly
 * for this region count apart from those that merely touch it, and in the second flow so do those
 * of very different sizes. A flow that passes the limit's rate is heavy until that rate rises, or
 * the verdict expires. Back-fill counts apart from live writes.
 *
 * <p>A request waits whole, so holding back one that is mostly for other regions stops far more
 * than it saves. Its flows may have several times the rate, and so are held back last.
 *
 * <p>A flood over many keys makes the second flow heavy, with any light writer that is in it. But
 * while the flood is held back it seldom has the same keys twice, and such a writer always does. So
 * requests that <i>return</i> count in a flow of their own, with too low a rate to hide a flood.
 */
final class RegionLimit {
  private static final int MAX_FLOWS = 1024;

  /** Stands for all partition keys, which are unsigned 32-bit numbers. */
  private static final long WHOLE_REGION = -1;

  /** Stands for the whole region in the flow of requests that return. */
  private static final long RETURNING = -2;

  /** A little more than most agents' periods. */
  private static final long RETURN_NANOS = 16_000_000_000L;

  /** A request with at most one in so many of its rows for the region only passes by. */
  private static final int PASSING_DIVISOR = 16;

  private static final int PASSING_TIMES_RATE = 4;

  /** After this a heavy flow is judged afresh, which lets in one more burst of it. */
  private static final long VERDICT_NANOS = 30_000_000_000L;

  /** How much of a request is for the region. */
  private enum Aim {
    MOST,
    SOME,
    PASSING
  }

  /** What one request has for the region. */
  static final class Share {
    private final Map<Integer, Long> bytesByPartition = new LinkedHashMap<>();
    private final Write write;
    private long bytes;
    private int rows;
    private boolean returns;

    Share(Write write) {
      this.write = write;
    }

    void add(int partition, long rowBytes) {
      bytesByPartition.merge(partition, rowBytes, Long::sum);
      bytes += rowBytes;
      rows++;
    }

    private FlowKey flow(long partition) {
      int sizeClass = partition < 0 ? Long.numberOfLeadingZeros(bytes) / 2 : 0;
      return new FlowKey(write.listener.sender(), write.backFill, aim(), sizeClass, partition);
    }

    private Aim aim() {
      if (2L * rows > write.rows.count()) {
        return Aim.MOST;
      }
      return (long) PASSING_DIVISOR * rows > write.rows.count() ? Aim.SOME : Aim.PASSING;
    }
  }

  private record FlowKey(int sender, boolean backFill, Aim aim, int sizeClass, long partition) {}

  private record Keys(FlowKey flow, int count, int hash) {}

  /** The latest request with some keys. */
  private record Visit(long write, long arrivedNanos, boolean returned) {}

  /** A leaky bucket. */
  private static final class Flow {
    double levelBytes;
    long filledNanos;
    long arrivedNanos;
    boolean heavy;

    /** Whether it is no longer heavy only because its verdict has expired. */
    boolean onTrial;

    /** When that verdict expires; empty until it first holds a request back at this leader. */
    OptionalLong expiryNanos = OptionalLong.empty();
  }

  /** A region that has had a limit for this long is flooded, and not just taking a burst. */
  private static final long FLOOD_NANOS = 10_000_000_000L;

  private final Room.Limit limit;

  /** When it, or the earliest limit that it goes on from, first counted a request. */
  private OptionalLong sinceNanos;

  /** Least recently used first. */
  private final LinkedHashMap<FlowKey, Flow> flows;

  /** Of requests that met a heavy flow, least recently used first. */
  private final LinkedHashMap<Keys, Visit> visits;

  /**
   * Goes on with the flows of the region's earlier limit, if it had one. A higher rate means that a
   * larger sender has come, beside which those that were heavy may be light.
   */
  RegionLimit(Room.Limit limit, @Nullable RegionLimit earlier) {
    this.limit = limit;
    sinceNanos = earlier == null ? OptionalLong.empty() : earlier.sinceNanos;
    boolean afresh =
        earlier != null
            && !earlier.closed()
            && limit.heavyBytesPerSecond() > earlier.limit.heavyBytesPerSecond();
    flows = earlier == null || afresh ? new LinkedHashMap<>(16, 0.75f, true) : earlier.flows;
    visits = earlier == null ? new LinkedHashMap<>(16, 0.75f, true) : earlier.visits;
  }

  boolean hasHeavyFlows() {
    return flows.values().stream().anyMatch(flow -> flow.heavy || flow.onTrial);
  }

  /**
   * What stands in for it at the region's next leader. The known heavy flows go one request at a
   * time, and are not stopped, since that node may well have room.
   */
  RegionLimit forNextLeader() {
    int never = Integer.MAX_VALUE;
    var open =
        new Room.Limit(
            limit.region(), Room.Closure.NONE, never, never, Math.max(1, limit.creditBytes()));
    var next = new RegionLimit(open, null);
    next.sinceNanos = sinceNanos;
    next.flows.putAll(flows);
    for (Flow flow : flows.values()) {
      // A new leader has no room to find a flood again.
      flow.heavy |= flow.onTrial;
      flow.expiryNanos = OptionalLong.empty();
    }
    next.visits.putAll(visits);
    return next;
  }

  Room.Closure closure() {
    return limit.closure();
  }

  boolean closed() {
    return limit.closed();
  }

  boolean isFlooded(long nowNanos) {
    return nowNanos - sinceNanos.orElse(nowNanos) >= FLOOD_NANOS;
  }

  long heavyBytesPerSecond() {
    return limit.heavyBytesPerSecond();
  }

  /** Whether heavy flows may go on, given what the gateway holds for the region. */
  boolean admitsHeavy(long unansweredBytes) {
    return unansweredBytes < limit.creditBytes();
  }

  /** Whether a request waits while heavy flows do. */
  boolean holdsBack(Share share) {
    long now = share.write.arrivedNanos;
    if (share.bytesByPartition.keySet().stream()
        .anyMatch(partition -> isHeavy(share.flow(Integer.toUnsignedLong(partition)), now))) {
      return true;
    }
    if (!isHeavy(share.flow(WHOLE_REGION), now)) {
      return false;
    }
    share.returns = limit.creditBytes() <= 0 && returns(share);
    return !share.returns || isHeavy(share.flow(RETURNING), now);
  }

  private boolean returns(Share share) {
    var partitions = share.bytesByPartition.keySet();
    var keys = new Keys(share.flow(RETURNING), partitions.size(), partitions.hashCode());
    Write write = share.write;
    Visit last = visits.get(keys);
    if (last == null || last.write < write.number) {
      boolean returned = last != null && write.arrivedNanos - last.arrivedNanos < RETURN_NANOS;
      last = new Visit(write.number, write.arrivedNanos, returned);
      visits.put(keys, last);
    }
    if (visits.size() > MAX_FLOWS) {
      visits.pollFirstEntry();
    }
    return last.returned;
  }

  private boolean isHeavy(FlowKey key, long nowNanos) {
    Flow flow = flows.get(key);
    if (flow != null && flow.heavy && flow.expiryNanos.isEmpty()) {
      flow.expiryNanos = OptionalLong.of(nowNanos + VERDICT_NANOS);
    } else if (flow != null && flow.heavy && nowNanos - flow.expiryNanos.getAsLong() > 0) {
      flow.heavy = false;
      flow.onTrial = true;
    }
    return flow != null && flow.heavy;
  }

  /** Counts an admitted request. */
  void charge(Share share, long nowNanos) {
    if (sinceNanos.isEmpty()) {
      sinceNanos = OptionalLong.of(nowNanos);
    }
    long rate = limit.heavyBytesPerSecond() * (share.aim() == Aim.PASSING ? PASSING_TIMES_RATE : 1);
    if (share.returns) {
      long burstBytes = limit.burstBytes();
      fill(flow(share.flow(RETURNING)), share.bytes, burstBytes, burstBytes, share.write, nowNanos);
    }
    Flow whole = flow(share.flow(WHOLE_REGION));
    share.bytesByPartition.forEach(
        (partition, bytes) -> {
          Flow flow = flow(share.flow(Integer.toUnsignedLong(partition)));
          if (flow.heavy) {
            return;
          }
          fill(flow, bytes, rate, limit.burstBytes(), share.write, nowNanos);
          if (flow.heavy) {
            // The key explains its sender's excess, so the sender's other keys start afresh.
            whole.levelBytes = 0;
            whole.heavy = false;
          } else {
            // A larger burst, so that one hot key is found first.
            fill(whole, bytes, rate, 2 * limit.burstBytes(), share.write, nowNanos);
          }
        });
    while (flows.size() > MAX_FLOWS) {
      flows.pollFirstEntry();
    }
  }

  private Flow flow(FlowKey key) {
    return flows.computeIfAbsent(key, _ -> new Flow());
  }

  /**
   * The level is judged before it rises, so that no single request makes a flow heavy. Nor does a
   * pause, after which a light flow's requests are admitted all at once.
   */
  private void fill(Flow flow, long bytes, long rate, long burstBytes, Write write, long nowNanos) {
    if (flow.levelBytes > 0) {
      long waitingRate = Math.min(rate, limit.burstBytes() * Room.Limit.BURSTS_PER_SECOND);
      double leakedBytes =
          Math.max(
              (nowNanos - flow.filledNanos) / 1e9 * rate,
              (write.arrivedNanos - flow.arrivedNanos) / 1e9 * waitingRate);
      flow.levelBytes = Math.max(0, flow.levelBytes - leakedBytes);
    }
    if (flow.levelBytes > burstBytes) {
      flow.heavy = true;
      flow.expiryNanos = OptionalLong.empty();
    }
    flow.levelBytes += bytes;
    flow.filledNanos = nowNanos;
    flow.arrivedNanos = write.arrivedNanos;
  }
}
