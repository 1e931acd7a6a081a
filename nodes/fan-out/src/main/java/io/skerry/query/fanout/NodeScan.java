package io.skerry.query.fanout;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Address;
import io.skerry.promql.model.QueryException;
import io.skerry.query.ReadSettings;
import io.skerry.query.protocol.ReadMessage;
import io.skerry.query.protocol.SeriesStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A read's request to one node. Unless the read streams, nothing is passed on until the last page
 * is in, so a scan that breaks leaves no trace and all its regions can be asked for again. A
 * streamed chunk waits while another scan is inside a series, and counts only once it is passed on.
 */
final class NodeScan {
  /** Silence is counted in ticks, so that a gateway which itself stalled blames no node. */
  private static final int SILENT_TICKS_IF_MOVED = 3;

  private static final int SILENT_TICKS_UNTIL_COMPLAINT = 4;
  private static final int SILENT_TICKS_MAX = 12;
  private static final int SILENT_TICKS_IF_BEGUN = 40;

  /** A queued scan is asked after once a second, since there may be thousands. */
  private static final int QUEUED_REST_TICKS = 3;

  /** A node cannot answer until the task has arrived, on a link that may be slow and shared. */
  private static final int TASK_BYTES_PER_TICK = 64 << 10;

  private static final Duration FOLLOWERS_STORE_PATIENCE = Duration.ofSeconds(3);

  final Address node;
  private final Read read;
  private final ReadMessage.Open open;

  /** The regions that this scan still owes. */
  private final BitSet owed = new BitSet();

  /** Owed regions of which some points have been passed on, so they cannot be asked for again. */
  private final BitSet halfDelivered = new BitSet();

  private final List<Slice> undelivered = new ArrayList<>();
  private final List<Slice> chunkPieces = new ArrayList<>();
  private long chargedBytes;
  private long scanNanos;

  /** The run that page 0 came from. */
  private long run;

  private boolean nodeStops;

  /** Whether the node last said that work waits there for a core. */
  private boolean delayed;

  private boolean lastPageReceived;
  private int received;
  private int limit = ReadMessage.WINDOW_PAGES;
  private int ticksSincePage;
  private int silentTicks;
  private int restTicks;

  /** For how long the node has been free to send the next page, and has not. */
  private int fruitlessTicks;

  /** How much longer the node may be silent, until it is first heard from. */
  private int sendingTicks;

  /** The turn in which it was sent, until the node has answered or found the scan lengthy. */
  private Admission.@Nullable Turn turn;

  NodeScan(Read read, Address node, int[] regions, Admission.@Nullable Turn turn) {
    this.turn = turn;
    if (turn != null) {
      turn.onScanSent();
    }
    this.read = read;
    this.node = node;
    for (int region : regions) {
      owed.set(region);
    }
    long id = read.reader.loop.random().nextLong();
    open =
        new ReadMessage.Open(
            id,
            regions,
            read.request.fromFollowers(),
            read.request.task(),
            Optional.of(read.clientOfNextScan()),
            Optional.of(read.indexOf(regions)),
            read.request.cached(),
            read.request.sought(),
            read.request.streaming(),
            read.copiesBehind(regions),
            read.reader.settingsVersion.getAsLong());
    sendingTicks = open.task().length() / TASK_BYTES_PER_TICK;
    read.reader.register(id, this);
    read.reader.send(node, open);
  }

  void onMessage(ReadMessage message) {
    silentTicks = 0;
    sendingTicks = 0;
    restTicks =
        message instanceof ReadMessage.Working working && working.queued() ? QUEUED_REST_TICKS : 0;
    switch (message) {
      case ReadMessage.Page page when page.number() == received && isOurs(page.run()) -> {
        onPage(page);
        if (page.last() || page.refused().isEmpty()) {
          endTurn(page.delayMicros());
        }
      }
      case ReadMessage.Failed failed when isOurs(failed.run()) -> {
        if (failed.kind() == QueryException.Kind.UNAVAILABLE) {
          // Other reads have timeouts, and may rightly compute for long before their first page.
          abandon(failed.message(), read.request.streaming() ? fruitlessTicks : 0);
        } else {
          read.fail(new QueryException(failed.kind(), failed.message()));
        }
      }
      case ReadMessage.Working working -> {
        read.listener.onWorking(working.queued(), Math.max(0, working.scanNanos() - scanNanos));
        scanNanos = working.scanNanos();
        if (working.stopping()) {
          nodeStops = true;
          read.pullAll();
        }
        fruitlessTicks = working.queued() ? 0 : fruitlessTicks;
        noteDelay(working.delayMicros());
        if (working.queued() || working.lengthy()) {
          endTurn(working.delayMicros());
        } else if (turn != null) {
          turn.onScanPending(working.delayMicros());
        }
        if (working.queued()) {
          read.places.onQueuedByNode();
        } else if (working.storeSilentNanos() >= FOLLOWERS_STORE_PATIENCE.toNanos()
            && mayLeaveFollower()) {
          abandon("its object store does not answer", 0);
        }
        if (working.lengthy() && !working.onlyFetches()) {
          read.onFoundLong();
        }
      }
      default -> {}
    }
  }

  void onTick() {
    if (restTicks > 0) {
      restTicks--;
      return;
    }
    fruitlessTicks = received < limit ? fruitlessTicks + 1 : 0;
    int patience =
        !lossIsFatal() && silentTicks > 0 && routedElsewhere()
            ? SILENT_TICKS_IF_MOVED
            : halfDelivered.isEmpty() ? SILENT_TICKS_MAX + sendingTicks : SILENT_TICKS_IF_BEGUN;
    if (silentTicks >= SILENT_TICKS_UNTIL_COMPLAINT + sendingTicks) {
      read.reader.onSilence.run();
    }
    if (++silentTicks > patience) {
      abandon("it does not answer", 0);
    } else if (ticksSincePage++ > 0) {
      read.reader.send(
          node,
          received == 0
              ? open.repeat()
              : new ReadMessage.Pull(open.scan(), run, received, limit, true));
    }
  }

  void onDisconnect(Address peer) {
    if (peer.equals(node) && halfDelivered.isEmpty()) {
      read.reader.onSilence.run();
      abandon("the connection broke", 0);
    }
  }

  /** Lets the node send more, if the read has room for it. */
  void pull() {
    if (received > 0
        && !lastPageReceived
        && read.hasRoomFor(this)
        && limit < received + ReadMessage.WINDOW_PAGES
        && !read.turns.isWaiting(this)) {
      limit = received + ReadMessage.WINDOW_PAGES;
      read.reader.send(node, new ReadMessage.Pull(open.scan(), run, received, limit, false));
    }
  }

  void close() {
    read.reader.forget(open.scan());
    read.reader.send(node, new ReadMessage.Close(open.scan()));
  }

  /** Ends the scan, and drops what it has not passed on. */
  void discard() {
    close();
    noteDelay(0);
    read.turns.drop(this);
    read.budget.release(chargedBytes);
    if (turn != null) {
      turn.onScanFailed();
    }
  }

  boolean nodeStops() {
    return nodeStops;
  }

  private void noteDelay(long micros) {
    if (AdmissionWindow.isDelay(micros) != delayed) {
      delayed = !delayed;
      read.countDelayed(delayed ? 1 : -1);
    }
  }

  private boolean lossIsFatal() {
    return !halfDelivered.isEmpty() && !read.mayStartOver();
  }

  private void endTurn(long delayMicros) {
    Admission.Turn ended = turn;
    turn = null;
    if (ended != null) {
      ended.onScanAnswered(delayMicros);
    }
  }

  private boolean isOurs(long otherRun) {
    return received == 0 || otherRun == run;
  }

  /** Only once, since the store may be as slow for every node. */
  private boolean mayLeaveFollower() {
    return read.request.fromFollowers()
        && halfDelivered.isEmpty()
        && owed.stream().anyMatch(read::hasYetToAskLeader);
  }

  private boolean routedElsewhere() {
    return owed.stream().anyMatch(region -> !node.equals(read.reader.routes.leader(region)));
  }

  private void onPage(ReadMessage.Page page) {
    run = page.run();
    received++;
    lastPageReceived = page.last();
    ticksSincePage = 0;
    fruitlessTicks = 0;
    try {
      read.budget.reserve(page.bytes().length());
    } catch (QueryException overBudget) {
      read.fail(overBudget);
      return;
    }
    chargedBytes += page.bytes().length();
    chunkPieces.add(page.bytes());
    noteDelay(page.delayMicros());
    page.cost().ifPresent(read::addCost);
    page.refused().forEach(refusal -> owed.clear(refusal.region()));
    if (!page.refused().isEmpty()) {
      retry(page.refused());
    }
    page.chunkEnd().ifPresent(this::onChunk);
    if (read.over()) {
      return;
    }
    if (!page.last()) {
      pull();
      return;
    }
    if (page.number() == 0) {
      read.reader.forget(open.scan());
    } else {
      close();
    }
    read.turns.add(
        this,
        false,
        () -> {
          undelivered.forEach(read::deliver);
          read.onScanEnd(this);
        });
  }

  private void retry(List<ReadMessage.Refusal> refusals) {
    boolean replays = refusals.stream().anyMatch(each -> each.leader().equals(Optional.of(node)));
    read.retryRefused(
        refusals.stream().flatMap(this::toAskNext).toList(),
        "storage node " + node + (replays ? " is still replaying its log" : " does not lead it"),
        Duration.ZERO,
        replays ? Read.PATIENCE_WITH_REPLAY : ReadSettings.PATIENCE);
  }

  /** Children start out on their parent's node. */
  private Stream<ReadMessage.Refusal> toAskNext(ReadMessage.Refusal refusal) {
    int child = refusal.firstChild();
    return child == RegionLayout.UNSPLIT
        ? Stream.of(refusal)
        : Stream.of(child, child + 1).map(id -> new ReadMessage.Refusal(id, Optional.of(node)));
  }

  private void onChunk(ReadMessage.Progress progress) {
    Slice chunk = joinPieces();
    if (read.request.streaming()) {
      boolean keepsTurn = read.request.splitsSeries() && SeriesStream.endsInsideSeries(chunk);
      read.turns.add(this, keepsTurn, () -> pass(chunk, progress));
    } else {
      undelivered.add(chunk);
    }
  }

  private Slice joinPieces() {
    Slice chunk = chunkPieces.getFirst();
    if (chunkPieces.size() > 1) {
      var joined = new ByteWriter(chunkPieces.stream().mapToInt(Slice::length).sum());
      chunkPieces.forEach(joined::write);
      chunk = joined.slice();
    }
    chunkPieces.clear();
    return chunk;
  }

  private void pass(Slice chunk, ReadMessage.Progress progress) {
    for (int region : progress.finished()) {
      owed.clear(region);
      halfDelivered.clear(region);
    }
    progress.unfinished().ifPresent(halfDelivered::set);
    chargedBytes -= chunk.length();
    read.deliver(chunk);
    if (!read.over()) {
      pull();
    }
  }

  private void abandon(String reason, int wastedTicks) {
    String cause = "storage node " + node + ": " + reason;
    if (lossIsFatal()) {
      read.fail(
          new QueryException(
              QueryException.Kind.UNAVAILABLE,
              "region " + halfDelivered.nextSetBit(0) + " was cut short: " + cause));
    } else if (!halfDelivered.isEmpty()) {
      read.startOver();
    } else {
      discard();
      read.retry(
          owed.stream().boxed().toList(), cause, ClusterReader.TICK.multipliedBy(wastedTicks));
      read.onScanEnd(this);
    }
  }
}
