package io.skerry.query.fanout;

import io.skerry.base.Invariant;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.control.RegionTree;
import io.skerry.control.RouteTable;
import io.skerry.logclient.Log;
import io.skerry.query.protocol.ReadIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Asks the log where every region stands, for the reads of many regions. Otherwise each storage
 * node would ask each log node. One round runs at a time, and serves all the reads that came before
 * it began. Those then go to each node in one packet, and wake it once.
 *
 * <p>It only saves work: a storage node asks the log itself about any region that a round missed.
 */
final class ReadIndexRounds {
  /** For a read that has waited for no round, and so can use none. */
  static final long NO_ROUND = Long.MAX_VALUE;

  /** A topic that takes longer is left out of this round, and of the next until it answers. */
  private static final Duration PATIENCE = Duration.ofMillis(250);

  // What is kept for each region, side by side.
  private static final int ROUND = 0;
  private static final int EPOCH = 1;
  private static final int SEQUENCE = 2;
  private static final int ROUTINE_AFTER = 3;
  private static final int STRIDE = 4;

  private final Loop loop;
  private final ClusterSpec cluster;
  private final RegionTree tree;
  private final Log.Confirmer log;

  private final Map<Integer, int[]> regionsByTopic = new TreeMap<>();
  private final BitSet unansweredTopics = new BitSet();

  private long[] byRegion = {};
  private List<Runnable> waiting = new ArrayList<>();
  private long roundsBegun;

  private boolean busy;

  ReadIndexRounds(NodeContext context, RouteTable routes, Log.Confirmer log) {
    loop = context.loop();
    cluster = context.cluster();
    tree = routes.tree();
    this.log = log;

    routes.onSplit(_ -> regionsByTopic.clear());
  }

  /** Returns the number of the next round, and calls back later, when that is over. */
  long awaitRound(Runnable onDone) {

    waiting.add(onDone);
    beginSoon();
    return roundsBegun + 1;
  }

  /** What the log has said of the regions in that round or a later one. */
  ReadIndex since(long round, int[] regions) {
    if (round == NO_ROUND) {
      return ReadIndex.NONE;
    }
    var index = new ReadIndex(new long[regions.length], new long[regions.length]);
    for (int i = 0; i < regions.length; i++) {
      int at = regions[i] * STRIDE;
      if (answeredSince(round, at)) {
        index.epochs()[i] = byRegion[at + EPOCH];
        index.sequences()[i] = byRegion[at + SEQUENCE];
      }
    }
    return index;
  }

  /** Whether the log has said, since that round began, that an epoch goes on with no new key. */
  boolean showsOnlyRoutineAfter(long round, int region, long epoch, long sequence) {
    int at = region * STRIDE;
    return answeredSince(round, at)
        && byRegion[at + EPOCH] == epoch
        && byRegion[at + ROUTINE_AFTER] <= sequence;
  }

  private boolean answeredSince(long round, int at) {
    return at < byRegion.length && byRegion[at + ROUND] >= round;
  }

  private void beginSoon() {
    if (!busy && !waiting.isEmpty()) {
      busy = true;
      loop.atTurnEnd(() -> new Round().begin());
    }
  }

  private void listRegions() {
    Map<Integer, IntStream.Builder> listed = new TreeMap<>();
    int[] leaves = IntStream.range(0, cluster.regions()).flatMap(tree::leavesUnder).toArray();
    for (int region : leaves) {
      listed.computeIfAbsent(cluster.topicOf(region), _ -> IntStream.builder()).add(region);
    }
    listed.forEach((topic, regions) -> regionsByTopic.put(topic, regions.build().toArray()));
    byRegion = Arrays.copyOf(byRegion, (Arrays.stream(leaves).max().orElseThrow() + 1) * STRIDE);
  }

  private final class Round {
    private final long number = ++roundsBegun;
    private final List<Runnable> served = waiting;
    private final Loop.Timer deadline = loop.after(PATIENCE, this::end);
    private int awaitedTopics;
    private boolean over;

    void begin() {

      waiting = new ArrayList<>();
      if (regionsByTopic.isEmpty()) {
        listRegions();
      }
      regionsByTopic.forEach(this::ask);
      if (awaitedTopics == 0) {
        end();
      }
    }

    private void ask(int topic, int[] regions) {
      if (!unansweredTopics.get(topic)) {
        unansweredTopics.set(topic);
        awaitedTopics++;
        log.confirm(regions, answer -> onAnswer(topic, regions, answer));
      }
    }

    private void onAnswer(int topic, int[] regions, Log.Confirmation answer) {
      unansweredTopics.clear(topic);
      for (int i = 0; i < regions.length; i++) {
        int at = regions[i] * STRIDE;
        byRegion[at + ROUND] = number;
        byRegion[at + EPOCH] = answer.epochs()[i];
        byRegion[at + SEQUENCE] = answer.nextSequences()[i] - 1;
        byRegion[at + ROUTINE_AFTER] = answer.routineAfter()[i];
      }
      if (--awaitedTopics == 0 && !over) {
        end();
      }
    }

    private void end() {
      Invariant.check(busy && number == roundsBegun, "one round runs at a time");
      over = true;
      deadline.cancel();
      served.forEach(Runnable::run);
      busy = false;
      beginSoon();
    }
  }
}
