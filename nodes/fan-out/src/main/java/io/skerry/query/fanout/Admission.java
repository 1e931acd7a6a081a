package io.skerry.query.fanout;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.control.Starvation;
import io.skerry.query.protocol.QueueDelay;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadClient.Rank;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides when a gateway's reads begin, and which are refused. A read passes up to three {@link
 * Lane lanes}:
 *
 * <ol>
 *   <li>its token's, if the token is limited to a number of reads at once;
 *   <li>a {@link AdmissionWindow}, until the nodes have answered or found the read long. Reads of a
 *       few regions have one, and the costlier reads of many another;
 *   <li>the long reads', if a node has queued it. The nodes give the turns, so this lane only
 *       refuses.
 * </ol>
 *
 * <p>A long read has left its window, and its scans' low priority does not keep them from the cores
 * when many nodes share a machine. So while live writes are refused, a dashboard's read is refused
 * too, all but one in 16, if it proves long and most of its nodes are short of CPU, or take the
 * cores that this gateway waits for. A gateway that is alone in its overload gains nothing by that,
 * and nor does one whose reads wait for the store.
 */
final class Admission {
  /** In all lanes together. Each holds one of the gateway's threads. */
  static final int WAITING_MAX = 1200;

  /** Among many nodes some are always late, so a read leaves its window without the last few. */
  private static final int STRAGGLERS_ONE_IN = 10;

  /** The nodes' mean delay counts in full. One node's, or the gateway's own, is divided by this. */
  private static final int ONE_PROCESS_FACTOR = 8;

  private static final int LONG_READS_PER_ONE_SPARED = 16;

  private static final Duration TICK = Duration.ofMillis(20);
  private static final long SECOND_NANOS = 1_000_000_000;

  /** A read's stay in a window, for the scans that it starts together. */
  final class Turn {
    private final AdmissionWindow window;
    private final Lane.Place place;
    private final Consumer<Turn> begin;
    private long beganNanos;
    private int sent;
    private int answered;
    private long summedDelayMicros;
    private long longestDelayMicros;

    private Turn(
        AdmissionWindow window,
        ReadClient client,
        long sinceNanos,
        Lane.Listener listener,
        Consumer<Turn> begin) {
      this.window = window;
      this.begin = begin;
      place = window.lane.new Place(client, sinceNanos, listener, this::onTurn);
    }

    void join() {
      Admission.this.join(place);
    }

    private void onTurn() {
      beganNanos = loop.nowNanos();
      begun.add(this);
      begin.accept(this);
      if (sent == 0) {
        leave();
      }
    }

    void onScanSent() {
      sent++;
    }

    void onScanPending(long nodeDelayMicros) {
      longestDelayMicros = Math.max(longestDelayMicros, nodeDelayMicros);
      window.onPending(nodeDelayMicros / Math.min(sent, ONE_PROCESS_FACTOR));
    }

    /** A failure says nothing of the node's delay, so what was last heard stands. */
    void onScanFailed() {
      onScanAnswered(window.delayMicros());
    }

    /** Called once for each scan, with what its node said of its delay. */
    void onScanAnswered(long nodeDelayMicros) {
      answered++;
      summedDelayMicros += nodeDelayMicros;
      longestDelayMicros = Math.max(longestDelayMicros, nodeDelayMicros);
      if (answered == sent - sent / STRAGGLERS_ONE_IN) {
        window.onAnswered(foundMicros());
        leave();
      } else if (answered == sent) {
        window.onStraggler(longestDelayMicros / ONE_PROCESS_FACTOR);
      }
    }

    boolean hasLeft() {
      return place.hasLeft();
    }

    void leave() {
      begun.remove(this);
      place.leave();
    }

    private long foundMicros() {
      long worstMicros = Math.max(longestDelayMicros, ownDelay.micros());
      return Math.max(summedDelayMicros / Math.max(1, answered), worstMicros / ONE_PROCESS_FACTOR);
    }

    private void leaveIfOverdue(long nowNanos) {
      if (begun.contains(this) && nowNanos - beganNanos > window.patienceNanos()) {
        window.onOverdue(foundMicros());
        leave();
      }
    }
  }

  private final Loop loop;
  private final Metrics.Gauge waitingGauge;
  private final Metrics.Gauge widthGauge;
  private final Metrics.Gauge delayGauge;
  private final Map<String, Lane> byToken = new LinkedHashMap<>();
  private final AdmissionWindow narrow = new AdmissionWindow(8, 16, 24);
  private final AdmissionWindow wide = new AdmissionWindow(2, 8, 8);
  private final Lane longReads =
      new Lane(
          0,
          0,
          () -> true,
          "the cluster is overloaded: long reads arrive faster than it can serve them");
  private final Set<Turn> begun = new LinkedHashSet<>();

  /** How late this loop's timer is, since the gateway may itself be what is short of CPU. */
  private final QueueDelay ownDelay = new QueueDelay();

  private final Starvation starvation;

  private BooleanSupplier refusesWrites = () -> false;
  private long longReadsInOverload;

  private boolean ticking;
  private long secondBeganNanos;

  Admission(NodeContext context) {
    loop = context.loop();
    starvation = new Starvation(loop);
    secondBeganNanos = loop.nowNanos();
    widthGauge =
        context
            .metrics()
            .gauge("skerry_gateway_read_window", "Reads of many regions that may begin at once");
    delayGauge =
        context
            .metrics()
            .gauge(
                "skerry_gateway_read_delay_seconds", "The delay that such reads find on the nodes");
    waitingGauge =
        context.metrics().gauge("skerry_gateway_reads_waiting", "Reads that wait for their turn");
  }

  Lane laneOf(String token, int concurrentMax) {
    String refusal = "the token is overloaded: reads arrive faster than its limit lets them run";
    Lane lane =
        byToken.computeIfAbsent(token, _ -> new Lane(concurrentMax, 0, () -> true, refusal));
    lane.setWidth(concurrentMax);
    return lane;
  }

  void giveWayTo(BooleanSupplier refusesLiveWrites) {
    refusesWrites = refusesLiveWrites;
  }

  /** Asked once about each read that is long on nodes which are short of CPU. */
  boolean mustGiveWay(Rank rank) {
    return !rank.isUrgent()
        && refusesWrites.getAsBoolean()
        && ++longReadsInOverload % LONG_READS_PER_ONE_SPARED != 0;
  }

  /** Whether this gateway's loop waited long for a core, as of its latest reads. */
  boolean isStarved() {
    return starvation.starved();
  }

  Lane longReads() {
    return longReads;
  }

  Turn newTurn(
      boolean fewRegions,
      ReadClient client,
      long sinceNanos,
      Lane.Listener listener,
      Consumer<Turn> begin) {
    AdmissionWindow window = fewRegions ? narrow : wide;
    return new Turn(window, client, sinceNanos, listener, begin);
  }

  void join(Lane.Place place) {
    keepTicking();
    place.join();
    if (place.isWaiting() && waiting() > WAITING_MAX) {
      refuseFromLongestQueue();
    }
  }

  private void refuseFromLongestQueue() {
    Lane longest = longReads;
    Rank ofRank = Rank.LOW;
    for (Lane lane : lanes()) {
      for (Rank rank : Rank.values()) {
        if (lane.waiting(rank) > longest.waiting(ofRank)) {
          longest = lane;
          ofRank = rank;
        }
      }
    }
    longest.refuseOne(ofRank);
  }

  private int waiting() {
    return lanes().stream().mapToInt(Lane::waiting).sum();
  }

  private List<Lane> lanes() {
    List<Lane> lanes = new ArrayList<>(byToken.values());
    lanes.add(narrow.lane);
    lanes.add(wide.lane);
    lanes.add(longReads);
    return lanes;
  }

  private void keepTicking() {
    if (!ticking) {
      ticking = true;
      long dueNanos = loop.nowNanos() + TICK.toNanos();
      loop.after(TICK, () -> tick(dueNanos));
    }
  }

  private void tick(long dueNanos) {
    long nowNanos = loop.nowNanos();
    ticking = false;
    ownDelay.recordLateTimer(nowNanos - dueNanos, TICK);
    List.copyOf(begun).forEach(turn -> turn.leaveIfOverdue(nowNanos));
    if (nowNanos - secondBeganNanos >= SECOND_NANOS) {
      secondBeganNanos = nowNanos;
      starvation.check();
      lanes().forEach(lane -> lane.everySecond(nowNanos));
    }
    int waiting = waiting();
    waitingGauge.set(waiting);
    widthGauge.set(wide.width());
    delayGauge.set((double) wide.delayMicros() / 1e6);
    if (waiting > 0 || !begun.isEmpty()) {
      keepTicking();
    }
  }
}
