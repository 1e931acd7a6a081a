package io.skerry.gateway;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.control.RegionTree;
import io.skerry.control.timing.Phases;
import io.skerry.control.timing.WaitMeter;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.logclient.Receipts;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drives parts to their regions' leaders, by the rules in {@link io.skerry.write}, until each is
 * acknowledged or abandoned. A write ends when the last of its rows is one or the other.
 */
final class Retransmitter {
  /** A resend also waits for the unanswered bytes to arrive at this pace: about 16 MB/s. */
  private static final long NANOS_PER_UNANSWERED_BYTE = 64;

  /** Large parts that were turned away rest longer, or their copies would fill the node's loop. */
  private static final long REST_NANOS_PER_BYTE = 16;

  private static final int MAX_DOUBLINGS = 2;
  private static final long MAX_REST_NANOS = 50_000_000;

  /** A region whose parts were slow, or were sent again. */
  private static final class Delay {
    /** When it last sent everything that it holds, or asked about it. */
    long resentNanos;

    int resends;

    /** While it is overdue: it has no open part in an earlier cut than this. */
    long oldestCut;

    /** The newest cut that was acknowledged while it was overdue. */
    long acknowledgedCut;

    /** The newest cut of which it sent a part again, and whether that was for a move. */
    long resentCut;

    boolean resentForMove;

    void follow(Cut oldest) {
      resends = oldestCut == oldest.number ? resends : 0;
      oldestCut = oldest.number;
    }
  }

  private final Loop loop;
  private final Network network;
  private final GatewaySettings settings;
  private final Destinations destinations;
  private final Frames frames;
  private final Inquiries inquiries;
  private final WaitMeter waits;
  private final ClusterSpec cluster;
  private final Consumer<Write> onEnd;
  private final Metrics.Counter resends;
  private final Phases phases;
  private final ReceiptRecords receipts = new ReceiptRecords();

  private final int[] warmRegions = new int[2048];

  /** Keeps the reads that warm the cache from being dropped. */
  @SuppressWarnings("UnusedVariable")
  private long warmed;

  /** The cuts with open parts by number, oldest first. */
  private final Map<Long, Cut> cuts = new LinkedHashMap<>();

  // By region.
  private int[] openParts = {};
  private long[] newestCuts = {};
  private int[] newestParts = {};
  private @Nullable Delay[] delays = {};

  /** By topic, the newest cut of which a part has been acknowledged. */
  private long[] acknowledgedCuts = {};

  private long newestAcknowledgedCut;

  /** These regions send nothing until they send everything again. */
  private final BitSet paused = new BitSet();

  private final BitSet waiting = new BitSet();
  private final BitSet due = new BitSet();
  private final BitSet moved = new BitSet();

  /**
   * The regions that have an open part in a cut up to {@link #overdueCut}, or had at the last
   * sweep. A sweep looks only at their oldest parts, so it takes no longer as a backlog grows.
   */
  private final BitSet overdue = new BitSet();

  private long overdueCut;
  private long sweptNanos;

  /**
   * How many times as long as planned the last sweep took to come. A loop that is behind reads its
   * receipts as much later. Inquiries would then only add to its work: a node that is asked answers
   * for every part itself for some seconds.
   */
  private long slowdown = 1;

  private long restUntilNanos;

  Retransmitter(
      NodeContext context,
      GatewaySettings settings,
      Destinations destinations,
      Frames frames,
      Inquiries inquiries,
      WaitMeter waits,
      Consumer<Write> onEnd) {
    this.loop = context.loop();
    network = context.network();
    this.settings = settings;
    this.destinations = destinations;
    this.frames = frames;
    this.inquiries = inquiries;
    this.waits = waits;
    cluster = context.cluster();
    this.onEnd = onEnd;
    phases = new Phases(context.metrics(), "cut");
    restUntilNanos = loop.nowNanos();
    sweptNanos = loop.nowNanos();
    resize(destinations.regions());
    resends =
        context
            .metrics()
            .counter("skerry_gateway_resends_total", "Times a region's parts were sent again");
  }

  /** Sends a new cut. */
  void send(Cut cut, StagedRuns staged, TickTimer.Timing timing) {
    Invariant.check(cuts.put(cut.number, cut) == null, "a cut is new when it is first sent");
    cut.spread = phases.begin(cut.nanos, cut.parts());
    for (int part = 0; part < cut.parts(); part++) {
      int region = cut.region(part);
      if (openParts[region]++ == 0) {
        newestCuts[region] = 0;
        paused.clear(region);
      }
      if (!paused.get(region)) {
        addToFrame(cut, part);
      }
    }
    frames.send(cut, staged, timing);
  }

  private void addToFrame(Cut cut, int part) {
    int region = cut.region(part);
    Peer leader = leaderOf(region);
    frames.add(leader, part, newestCuts[region]);
    newestCuts[region] = cut.number;
    newestParts[region] = part;
  }

  void onReceipts(Address from, Receipts fromLog) {
    long nowNanos = loop.nowNanos();
    fromLog.points().forEach(point -> inquiries.onReceipt(point.topic(), nowNanos));
    acknowledge(from, fromLog.parts());
  }

  /** Takes {@link ReceiptRecords}, from the log or from a storage node. */
  void acknowledge(Address from, Slice records) {
    long nowNanos = loop.nowNanos();
    Cut cut = null;
    Peer timed = null;
    warm(records);
    for (receipts.reset(records); receipts.next(); ) {
      if (cut == null || cut.number != receipts.cut()) {
        cut = cuts.get(receipts.cut());
        timed = null;
      }
      if (receipts.region() >= 0 && overdue.get(receipts.region())) {
        Delay delay = delayOf(receipts.region(), nowNanos);
        delay.acknowledgedCut = Math.max(delay.acknowledgedCut, receipts.cut());
      }
      int part = cut == null ? -1 : partOf(cut, receipts.region());
      if (cut != null && part >= 0 && cut.isOpen(part)) {
        Peer leader = leaderOf(receipts.region());
        leader.acknowledged(cut.number, nowNanos);
        int topic = cluster.topicOf(receipts.region());
        noteProgress(topic, cut);
        if (!leader.equals(timed)) {
          timed = leader;
          waits.record(leader.address, topic, nowNanos - cut.nanos);
        }
        close(cut, part, null);
        if (cut.isDone()) {
          cuts.remove(cut.number);
          noteLast(cut, receipts.region(), from, nowNanos);
        } else {
          Objects.requireNonNull(cut.spread).onOpen(cut.openParts(), nowNanos);
        }
      }
    }
  }

  private void noteLast(Cut cut, int region, Address from, long nowNanos) {
    Phases.Spread spread = Objects.requireNonNull(cut.spread);
    Delay delay = delays[region];
    Address leader = leaderOf(region).address;
    if (delay != null && delay.resentCut >= cut.number) {
      spread.onLast(nowNanos, delay.resentForMove ? "move" : "resend");
    } else if (from.equals(leader)) {
      spread.onLast(nowNanos, "reply", leader);
    } else {
      spread.onLast(nowNanos, "receipt", leader, from);
    }
  }

  /**
   * Receipts name regions in no order. Each loop follows one more index for all of them, so that
   * the cache misses overlap. It takes them to be for their regions' newest parts, in one cut.
   */
  private void warm(Slice records) {
    int count = 0;
    for (receipts.reset(records); count < warmRegions.length && receipts.next(); ) {
      int region = receipts.region();
      warmRegions[count] = region;
      count += region >= 0 && region < newestParts.length ? 1 : 0;
    }
    Cut cut = count == 0 ? null : cuts.get(receipts.cut());
    long sum = 0;
    for (int index = 0; cut != null && index < count; index++) {
      int region = warmRegions[index];
      sum += openParts[region] + destinations.warm(region);
      warmRegions[index] = Math.min(newestParts[region], cut.parts() - 1);
    }
    warmed = sum + (cut == null ? 0 : cut.warm(warmRegions, count));
  }

  private void noteProgress(int topic, Cut cut) {
    if (topic >= acknowledgedCuts.length) {
      acknowledgedCuts = Arrays.copyOf(acknowledgedCuts, topic + 1);
    }
    acknowledgedCuts[topic] = Math.max(acknowledgedCuts[topic], cut.number);
    newestAcknowledgedCut = Math.max(newestAcknowledgedCut, cut.number);
  }

  /**
   * Whether other topics have got past this cut, and the region's has not. Then the part most
   * likely waits in the log, with all of that topic's, and sending them again only adds work.
   */
  private boolean topicLags(int region, Cut cut) {
    int topic = cluster.topicOf(region);
    long acknowledged = topic < acknowledgedCuts.length ? acknowledgedCuts[topic] : 0;
    return acknowledged <= cut.number && newestAcknowledgedCut > cut.number;
  }

  /** A receipt is nearly always for the region's newest part, which saves a search. */
  private int partOf(Cut cut, int region) {
    int likely = region >= 0 && region < newestParts.length ? newestParts[region] : cut.parts();
    return likely < cut.parts() && cut.region(likely) == region ? likely : cut.partOf(region);
  }

  private void close(Cut cut, int part, @Nullable String doubt) {
    int region = cut.region(part);
    Invariant.check(--openParts[region] >= 0, "a region counts its open parts");
    destinations.stalled[region] = false;
    destinations.hold(region, -cut.bytes(part));
    cut.close(part, doubt, onEnd);
  }

  void resize(int regions) {
    openParts = Arrays.copyOf(openParts, regions);
    newestCuts = Arrays.copyOf(newestCuts, regions);
    newestParts = Arrays.copyOf(newestParts, regions);
    delays = Arrays.copyOf(delays, regions);
    frames.resize(regions);
  }

  /**
   * Divides a split region's open parts between its children, and sends them. They keep their
   * numbers, so the marks that the children inherit skip those that the parent has stored.
   */
  void onSplit(int parent, RegionTree tree) {
    int[] children = tree.leavesUnder(parent).toArray();
    for (Cut cut : cuts.values()) {
      int part = cut.partOf(parent);
      if (part >= 0 && cut.isOpen(part)) {
        count(cut, parent, -1);
        cut.divide(part, tree);
        Arrays.stream(children).forEach(child -> count(cut, child, 1));
      }
    }
    Arrays.stream(children).forEach(this::resendSoon);
    // So that the next sweep finds the children's oldest parts.
    overdueCut = 0;
  }

  private void count(Cut cut, int region, int sign) {
    int part = cut.partOf(region);
    if (part >= 0) {
      openParts[region] += sign;
      destinations.hold(region, (long) sign * cut.bytes(part));
    }
  }

  /** Leaves a region alone for a moment, then sends again. */
  void pause(int region) {
    if (openParts[region] > 0 && !paused.get(region)) {
      paused.set(region);
      long restNanos = destinations.unansweredBytes(region) * REST_NANOS_PER_BYTE;
      if (restNanos > 2 * WriteMessage.RETRY_AFTER_WAIT.toNanos()) {
        loop.after(Duration.ofNanos(restNanos), () -> resendIfPaused(region));
        return;
      }
      if (waiting.isEmpty()) {
        loop.after(WriteMessage.RETRY_AFTER_WAIT, () -> resendAll(waiting));
      }
      waiting.set(region);
    }
  }

  private void resendIfPaused(int region) {
    if (paused.get(region)) {
      resendSoon(region);
    }
  }

  /** Sends to the region's new leader. */
  void onMove(int region) {
    moved.set(region, openParts[region] > 0);
    resendSoon(region);
  }

  /** Sends again at the end of this turn, so that many regions share their frames. */
  void resendSoon(int region) {
    if (openParts[region] > 0) {
      paused.set(region);
      if (due.isEmpty()) {
        arrangeResend();
      }
      due.set(region);
    }
  }

  /**
   * A resend looks at every open cut, however few its regions. During a failover news of leaders
   * comes at every turn, so resends wait for twice as long as the last took, and leave the loop
   * free.
   */
  private void arrangeResend() {
    long waitNanos = restUntilNanos - loop.nowNanos();
    if (waitNanos > 0) {
      loop.after(Duration.ofNanos(waitNanos), () -> resendAll(due));
    } else {
      loop.atTurnEnd(() -> resendAll(due));
    }
  }

  /**
   * Acts on the parts that have had no answer for too long. Returns the memory that this frees.
   *
   * @param shortOfMemory whether it is worth copying their rows, to let go of the writes' others
   */
  long sweep(long nowNanos, boolean shortOfMemory) {
    slowdown =
        Math.max(1, Math.round((double) (nowNanos - sweptNanos) / GatewayNode.SWEEP.toNanos()));
    sweptNanos = nowNanos;
    long freedBytes = 0;
    for (Peer peer : destinations.peers()) {
      peer.lagging = false;
      peer.stalledBytes = 0;
    }
    long resendNanos = settings.resendAfter().toNanos();
    List<Cut> overdueCuts = new ArrayList<>();
    for (Cut cut : cuts.values()) {
      long ageNanos = nowNanos - cut.nanos;
      if (ageNanos < resendNanos / 4) {
        break;
      }
      freedBytes += shortOfMemory ? cut.shrink() : 0;
      if (ageNanos >= resendNanos) {
        overdueCuts.add(cut);
        noteOverdue(cut);
      }
    }
    long[] numbers = overdueCuts.stream().mapToLong(cut -> cut.number).toArray();
    for (int region = overdue.nextSetBit(0); region >= 0; region = overdue.nextSetBit(region + 1)) {
      Delay delay = delayOf(region, nowNanos);
      int found = Arrays.binarySearch(numbers, delay.oldestCut);
      Cut oldest = findOldest(region, overdueCuts, found >= 0 ? found : -found - 1, nowNanos);
      if (oldest == null) {
        overdue.clear(region);
      } else {
        judgeOldest(oldest, region, delay, nowNanos);
      }
    }
    cuts.values().removeIf(Cut::isDone);
    inquiries.send(nowNanos);
    return freedBytes;
  }

  private void noteOverdue(Cut cut) {
    if (cut.number <= overdueCut) {
      return;
    }
    overdueCut = cut.number;
    for (int part = 0; part < cut.parts(); part++) {
      int region = cut.region(part);
      if (cut.isOpen(part) && !overdue.get(region)) {
        overdue.set(region);
        delayOf(region, cut.nanos).follow(cut);
      }
    }
  }

  /**
   * Returns the cut of a region's oldest open part, if that is overdue. On the way it ends those
   * that have had their time, and those whose receipts were lost: a region's parts commit in order.
   */
  private @Nullable Cut findOldest(int region, List<Cut> overdueCuts, int first, long nowNanos) {
    Delay delay = delayOf(region, nowNanos);
    for (int index = first; index < overdueCuts.size() && openParts[region] > 0; index++) {
      Cut cut = overdueCuts.get(index);
      int part = cut.partOf(region);
      if (part < 0 || !cut.isOpen(part)) {
        continue;
      }
      if (cut.number < delay.acknowledgedCut) {
        close(cut, part, null);
      } else if (leaderOf(region)
          .hasAged(cut, nowNanos - cut.nanos, settings.doubtAfter().toNanos())) {
        close(cut, part, "region " + region + " did not answer in time");
      } else {
        return cut;
      }
    }
    return null;
  }

  private void judgeOldest(Cut cut, int region, Delay delay, long nowNanos) {
    leaderOf(region).lagging = true;
    delay.follow(cut);
    long ageNanos = nowNanos - cut.nanos;
    destinations.stalled[region] = ageNanos >= settings.admissionDeadline().toNanos() / 2;
    if (destinations.stalled[region]) {
      Peer leader = leaderOf(region);
      long shareBytes = Admission.windowBytes(leader, settings) / Admission.REGION_SHARES;
      leader.stalledBytes += Math.max(0, destinations.unansweredBytes(region) - shareBytes);
    }
    if (network.busyWith(leaderOf(region).address)) {
      // The parts may still be on the wire.
      delay.resentNanos = nowNanos;
    }
    int doublings = topicLags(region, cut) ? MAX_DOUBLINGS : Math.min(delay.resends, MAX_DOUBLINGS);
    long patienceNanos =
        Math.max(1L << doublings, slowdown) * settings.resendAfter().toNanos()
            + destinations.unansweredBytes(region) * NANOS_PER_UNANSWERED_BYTE;
    long silentNanos = leaderOf(region).nanosWithoutProgressTo(cut, nowNanos);
    if (Math.min(silentNanos, nowNanos - delay.resentNanos) >= patienceNanos) {
      delay.resends++;
      if (leaderOf(region).hasReplied) {
        delay.resentNanos = nowNanos;
        inquire(region, cut, nowNanos);
      } else {
        resendSoon(region);
      }
    }
  }

  /** The answer for the newest part stands for all those between. */
  private void inquire(int region, Cut oldest, long nowNanos) {
    inquiries.add(leaderOf(region), region, oldest.number, nowNanos);
    if (newestCuts[region] > oldest.number) {
      inquiries.add(leaderOf(region), region, newestCuts[region], nowNanos);
    }
  }

  private Peer leaderOf(int region) {
    return Objects.requireNonNull(destinations.leader(region));
  }

  private Delay delayOf(int region, long sentNanos) {
    Delay delay = delays[region];
    if (delay == null) {
      delay = new Delay();
      delay.resentNanos = sentNanos;
      delays[region] = delay;
    }
    return delay;
  }

  private void resendAll(BitSet regions) {
    long nowNanos = loop.nowNanos();
    regions.and(paused);
    paused.andNot(regions);
    regions.stream()
        .forEach(
            region -> {
              newestCuts[region] = 0;
              delayOf(region, nowNanos).resentNanos = nowNanos;
              delayOf(region, nowNanos).resentForMove = moved.get(region);
              frames.doubtNumbers(region);
            });
    resends.add(regions.cardinality());
    for (Cut cut : cuts.values()) {
      for (int part = 0; part < cut.parts(); part++) {
        int region = cut.region(part);
        if (regions.get(region) && cut.isOpen(part)) {
          delayOf(region, nowNanos).resentCut = cut.number;
          addToFrame(cut, part);
        }
      }
      frames.resend(cut);
    }
    moved.andNot(regions);
    regions.clear();
    long endNanos = loop.nowNanos();
    restUntilNanos = endNanos + Math.min(MAX_REST_NANOS, 2 * (endNanos - nowNanos));
  }
}
