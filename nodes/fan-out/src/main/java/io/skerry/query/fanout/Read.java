package io.skerry.query.fanout;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.control.RegionTree;
import io.skerry.control.timing.Phases;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.query.ReadSettings;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadCost;
import io.skerry.query.protocol.ReadIndex;
import io.skerry.query.protocol.ReadMessage;
import io.skerry.query.protocol.SummaryUpdate;
import io.skerry.query.protocol.Turns;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One read in progress. At any moment each of its regions is in exactly one place: waiting for a
 * turn, ready to be asked for, resting before a retry, in one {@link NodeScan}, or answered. That
 * is what makes a region count once however it moves.
 */
public final class Read {
  /** A streaming read keeps few snapshots pinned, and each of them briefly. */
  private static final int STREAMING_SCANS_MAX = 16;

  /** A scan has several workers, so a second is needed only to hide the start of the next. */
  private static final int STREAMING_SCANS_PER_NODE = 2;

  private static final int STREAMING_SCAN_REGIONS_MAX = 32;
  private static final int OUTSTANDING_PAGES_MAX = 16;

  /** One for the consumer to work on, and one to follow it. */
  private static final int OUTSTANDING_PAGES_MIN = 2;

  /** Each repeats all the work so far. */
  private static final int STARTS_MAX = 4;

  static final int FEW_REGIONS = 8;
  private static final long REST_MILLIS_MAX = 200;
  private static final int REST_DOUBLINGS = 4;

  /**
   * The most patience that one attempt uses up, unless its node is known to have wasted more. Time
   * spent waiting for a slow client, or in a pause, is no reason to give up.
   */
  private static final long ATTEMPT_NANOS_MAX = ReadSettings.PATIENCE.toNanos() / 4;

  /** A replay ends by itself, so it gets about as long as a query's usual deadline. */
  static final Duration PATIENCE_WITH_REPLAY = Duration.ofSeconds(25);

  /** A region's failed attempts so far, the time of the last, and the patience they have used. */
  private record Trouble(int attempts, long lastNanos, long usedNanos, Optional<Address> hint) {}

  final ClusterReader reader;
  final ReadRequest request;
  final QueryBudget budget;
  final Turns<NodeScan> turns = new Turns<>();
  final ReadListener listener;
  final Places places;

  /** A stream's regions, by the node that is to be asked. Nodes take turns. */
  private final SequencedMap<Address, Deque<Integer>> ready = new LinkedHashMap<>();

  private final List<NodeScan> scans = new ArrayList<>();
  private final Map<Integer, Trouble> troubles = new HashMap<>();

  /** Those that have rested, and wait together for a turn to be asked for again. */
  private final List<Integer> rested = new ArrayList<>();

  /** The first round of {@link ReadIndexRounds} that began after this read. */
  private long round = ReadIndexRounds.NO_ROUND;

  /** Those that can have a part in the answer. */
  private int[] wanted = {};

  /** Of the outstanding bytes, those that the listener has been asked to set aside, and has not. */
  private long surplusBytes;

  /** Of the scans that have ended. */
  private ReadCost scansCost = ReadCost.NONE;

  /** How many of its scans are on nodes that are short of CPU, or were when they ended. */
  private int delayedScans;

  private final long arrivedNanos;
  private Phases.@Nullable Spread spread;
  private int nodesAsked;
  private boolean mostAreOnThisMachine;
  private int starts = 1;
  private int nodesSeen = 1;
  private int resting;
  private long outstandingBytes;
  private boolean over;

  Read(ClusterReader reader, ReadRequest request, QueryBudget budget, ReadListener listener) {
    this.reader = reader;
    this.request = request;
    this.budget = budget;
    this.listener = listener;
    arrivedNanos = reader.loop.nowNanos();
    places = new Places(reader, request, () -> listener.onWorking(true, 0), this::fail);
  }

  void start() {
    reader.streams += request.streaming() ? 1 : 0;
    if (request.regions().length > reader.formattedRegions / 2) {
      round = reader.confirmations.awaitRound(this::awaitFirstTurn);
    } else {
      awaitFirstTurn();
    }
  }

  private void awaitFirstTurn() {
    if (!over) {
      places.awaitFirstTurn(areFew(request.regions()), this::askFirst);
    }
  }

  private void askFirst(Admission.Turn turn) {
    wanted = reader.summaries.mayMatch(afterSplits(request.regions()), request.sought(), round);
    ask(wanted, turn);
  }

  boolean mayStartOver() {
    return listener.canStartOver() && starts < STARTS_MAX;
  }

  /** Chunks mix regions, so what one region has delivered cannot be taken back alone. */
  void startOver() {
    starts++;
    scans.forEach(NodeScan::discard);
    scans.clear();
    turns.clear();
    ready.clear();
    rested.clear();
    scansCost = ReadCost.NONE;
    reader.retries.add(wanted.length);
    listener.onStartOver();
    ask(wanted, null);
  }

  List<SummaryUpdate.Position> copiesBehind(int[] regions) {
    return reader.summaries.behind(regions, request.sought(), round);
  }

  ReadClient clientOfNextScan() {
    return troubles.isEmpty() ? request.client() : request.client().forRetries();
  }

  ReadIndex indexOf(int[] regions) {
    return reader.confirmations.since(round, regions);
  }

  private boolean areFew(int[] regions) {
    int few = Math.min(FEW_REGIONS, reader.routes.regions() / 2);
    return regions.length <= few && afterSplits(regions).length <= few;
  }

  /** Says that a chunk for which the listener returned false has been dealt with. */
  public void consumed(Slice chunk) {
    outstandingBytes -= chunk.length();
    budget.release(chunk.length());
    if (hasRoom()) {
      pullAll();
      dispatch(null);
    }
  }

  /**
   * Says that a surplus chunk has left memory. The listener charges it again as it takes it back.
   */
  public void setAside(int bytes) {
    surplusBytes -= bytes;
    budget.release(bytes);
    pullAll();
  }

  void pullAll() {
    scans.forEach(NodeScan::pull);
  }

  /** Stops the read on every node. The listener hears nothing more. */
  public void cancel() {
    end();
    scans.forEach(NodeScan::close);
    scans.clear();
    turns.clear();
  }

  private void end() {
    reader.streams -= request.streaming() && !over ? 1 : 0;
    over = true;
    places.leave();
  }

  /**
   * Streams share one allowance. A page that waits long is copied by the collector, in pauses that
   * hold up every request, and more pages ahead do not make a busy gateway faster.
   */
  private int shareOf(int allowance, int least) {
    return Math.max(least, allowance / Math.max(1, reader.streams));
  }

  boolean over() {
    return over;
  }

  boolean hasRoom() {
    return !request.streaming()
        || outstandingBytes
            < (long) shareOf(OUTSTANDING_PAGES_MAX, OUTSTANDING_PAGES_MIN)
                * reader.settings.pageBytes();
  }

  /**
   * A node that stops need not wait for the client, and nor need the one whose series is ahead of
   * it.
   */
  boolean hasRoomFor(NodeScan scan) {
    return hasRoom()
        || ((scan.nodeStops() || (turns.isHeldBy(scan) && someNodeStops()))
            && surplusBytes < (long) OUTSTANDING_PAGES_MAX * reader.settings.pageBytes());
  }

  private boolean someNodeStops() {
    return scans.stream().anyMatch(NodeScan::nodeStops);
  }

  /** Asks each node for all its regions at once, unless the read streams. */
  private void ask(int[] regions, Admission.@Nullable Turn turn) {
    if (request.streaming()) {
      makeReady(regions);
    } else {
      Map<Address, IntStream.Builder> byNode = route(regions);
      if (!over) {
        if (byNode.size() > nodesAsked) {
          nodesAsked = byNode.size();
          long here =
              byNode.keySet().stream().filter(node -> node.host().equals(reader.machine)).count();
          mostAreOnThisMachine = 2 * here > nodesAsked;
        }
        beginTiming(byNode.size());
        byNode.forEach(
            (node, ids) -> scans.add(new NodeScan(this, node, ids.build().toArray(), turn)));
      }
    }
    dispatch(turn);
  }

  private void beginTiming(int nodes) {
    if (spread == null && nodes > 0) {
      boolean fleet = wanted.length > reader.formattedRegions / 2;
      var timing = fleet ? reader.fleetReads : nodes > 1 ? reader.wideReads : reader.narrowReads;
      long nowNanos = reader.loop.nowNanos();
      timing.turn().recordNanos(nowNanos - arrivedNanos);
      spread = timing.nodes().begin(nowNanos, nodes);
    }
  }

  private void time(Phases.Spread spread, Address ended) {
    int open = scans.size() + resting + (rested.isEmpty() ? 0 : 1);
    if (open > 0) {
      spread.onOpen(open, reader.loop.nowNanos());
    } else {
      spread.onLast(reader.loop.nowNanos(), troubles.isEmpty() ? "node" : "retry", ended);
    }
  }

  private void makeReady(int[] regions) {
    route(regions)
        .forEach(
            (node, ids) ->
                ids.build().forEach(ready.computeIfAbsent(node, _ -> new ArrayDeque<>())::add));
  }

  /** Groups regions by the node to ask, and has those that have none rest. */
  private Map<Address, IntStream.Builder> route(int[] regions) {
    Map<Address, IntStream.Builder> byNode = new LinkedHashMap<>();
    List<Integer> unrouted = new ArrayList<>();
    for (int region : afterSplits(regions)) {
      Address node = choose(region);
      if (node == null) {
        unrouted.add(region);
      } else {
        byNode.computeIfAbsent(node, _ -> IntStream.builder()).add(region);
      }
    }
    retry(unrouted, "it has no leader yet", Duration.ZERO);
    return byNode;
  }

  /** Replaces each region that has been split with those of its descendants that the read needs. */
  private int[] afterSplits(int[] regions) {
    RegionTree tree = reader.routes.tree();
    IntStream ids = Arrays.stream(regions);
    if (Arrays.stream(regions).noneMatch(tree::isSplit)) {
      return regions;
    }
    BitSet owners = new BitSet();
    Arrays.stream(request.partitions()).map(tree::regionOf).forEach(owners::set);
    return ids.flatMap(
            region ->
                tree.isSplit(region)
                    ? tree.leavesUnder(region).filter(leaf -> owners.isEmpty() || owners.get(leaf))
                    : IntStream.of(region))
        .toArray();
  }

  /** Asks for as many of a stream's regions as it has room for, and ends a read that is done. */
  private void dispatch(Admission.@Nullable Turn turn) {
    nodesSeen = Math.max(nodesSeen, ready.size());
    int scansMax = Math.min(shareOf(STREAMING_SCANS_MAX, 1), STREAMING_SCANS_PER_NODE * nodesSeen);
    while (!over && !ready.isEmpty() && hasRoom() && scans.size() < scansMax) {
      Map.Entry<Address, Deque<Integer>> next = ready.pollFirstEntry();
      Deque<Integer> queued = next.getValue();
      List<Integer> asked = new ArrayList<>();
      List<Integer> moved = new ArrayList<>();
      while (!queued.isEmpty() && asked.size() < STREAMING_SCAN_REGIONS_MAX) {
        int region = queued.remove();
        (next.getKey().equals(choose(region)) ? asked : moved).add(region);
      }
      if (!queued.isEmpty()) {
        ready.put(next.getKey(), queued);
      }
      if (!asked.isEmpty()) {
        scans.add(new NodeScan(this, next.getKey(), toArray(asked), turn));
      }
      makeReady(toArray(moved));
    }
    if (!over && scans.isEmpty() && ready.isEmpty() && resting == 0 && rested.isEmpty()) {
      end();
      listener.onCost(scansCost.then(ReadCost.queued(places.waitedNanos())));
      listener.onComplete();
    }
  }

  void deliver(Slice chunk) {
    if (over || chunk.length() == 0) {
      return;
    }
    boolean surplus = !hasRoom() && someNodeStops();
    if (surplus ? listener.onSurplus(chunk) : listener.onChunk(chunk)) {
      budget.release(chunk.length());
    } else {
      outstandingBytes += chunk.length();
      surplusBytes += surplus ? chunk.length() : 0;
    }
  }

  void addCost(ReadCost ofScan) {
    scansCost = scansCost.beside(ofScan);
  }

  void countDelayed(int change) {
    delayedScans += change;
  }

  /** Comes again while a scan lasts. One slow node does not speak for the cluster. */
  void onFoundLong() {
    if (2 * delayedScans > nodesAsked || (mostAreOnThisMachine && reader.admission.isStarved())) {
      places.onCrowdsMostNodes();
    }
  }

  void onScanEnd(NodeScan scan) {
    scans.remove(scan);
    if (spread != null && !over) {
      time(spread, scan.node);
    }
    dispatch(null);
  }

  /**
   * Takes back regions for which nothing has been delivered.
   *
   * @param wasted how long the attempt is known to have been kept waiting, which counts in full
   */
  void retry(List<Integer> regions, String cause, Duration wasted) {
    retryRefused(
        regions.stream().map(region -> new ReadMessage.Refusal(region, Optional.empty())).toList(),
        cause,
        wasted,
        ReadSettings.PATIENCE);
  }

  void retryRefused(
      List<ReadMessage.Refusal> refusals, String cause, Duration wasted, Duration patience) {
    if (over || refusals.isEmpty()) {
      return;
    }
    long now = reader.loop.nowNanos();
    long restMillis = REST_MILLIS_MAX;
    for (ReadMessage.Refusal refusal : refusals) {
      Trouble before =
          troubles.getOrDefault(refusal.region(), new Trouble(0, now, 0, Optional.empty()));
      long usedNanos =
          before.usedNanos
              + Math.max(wasted.toNanos(), Math.min(now - before.lastNanos, ATTEMPT_NANOS_MAX));
      if (usedNanos > patience.toNanos()) {
        fail(
            new QueryException(
                QueryException.Kind.UNAVAILABLE,
                "region " + refusal.region() + " cannot be read: " + cause));
        return;
      }
      troubles.put(
          refusal.region(), new Trouble(before.attempts + 1, now, usedNanos, refusal.leader()));
      // Resting for a quarter of the wait so far, a read ends soon after a failover does.
      long doubledMillis = 1L << Math.min(before.attempts, REST_DOUBLINGS);
      restMillis = Math.min(restMillis, Math.max(doubledMillis, usedNanos / 4_000_000));
    }
    reader.retries.add(refusals.size());
    resting++;
    int start = starts;
    reader.loop.after(
        Duration.ofMillis(restMillis),
        () -> {
          resting--;
          onRested(
              start == starts
                  ? refusals.stream().map(ReadMessage.Refusal::region).toList()
                  : List.of());
        });
  }

  /** A stream has few scans by itself, and must not be refused once it has begun. */
  private void onRested(List<Integer> regions) {
    boolean awaitsTurn = !rested.isEmpty();
    rested.addAll(regions);
    if (over || awaitsTurn) {
      return;
    }
    if (request.streaming()) {
      askAgain(null);
    } else {
      places.awaitRetryTurn(areFew(toArray(rested)), this::askAgain);
    }
  }

  private void askAgain(Admission.@Nullable Turn turn) {
    int[] regions = toArray(rested);
    rested.clear();
    ask(regions, turn);
  }

  private static int[] toArray(List<Integer> regions) {
    return regions.stream().mapToInt(Integer::intValue).toArray();
  }

  void fail(QueryException failure) {
    if (!over) {
      cancel();
      listener.onFailure(failure);
    }
  }

  boolean hasYetToAskLeader(int region) {
    Trouble trouble = troubles.get(region);
    return (trouble == null ? 0 : trouble.attempts) < reader.routes.followers(region).size();
  }

  /** Hints can go round in a circle, so every third attempt goes by the route table instead. */
  private @Nullable Address choose(int region) {
    Trouble trouble = troubles.isEmpty() ? null : troubles.get(region);
    int attempts = trouble == null ? 0 : trouble.attempts;
    if (request.fromFollowers()) {
      List<Address> followers = reader.routes.followers(region);
      int turn = attempts % (followers.size() + 1);
      if (turn < followers.size()) {
        return followers.get(turn);
      }
    } else if (trouble != null && trouble.hint.isPresent() && attempts % 3 != 0) {
      return trouble.hint.get();
    }
    return reader.routes.leader(region);
  }
}
