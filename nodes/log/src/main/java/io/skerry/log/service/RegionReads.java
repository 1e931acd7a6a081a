package io.skerry.log.service;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.base.env.Metrics;
import io.skerry.log.raft.Leader;
import io.skerry.log.raft.Replica;
import io.skerry.log.store.LogStore;
import io.skerry.log.store.ReadPriority;
import io.skerry.log.store.RegionIndex;
import io.skerry.log.store.TopicLog;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.RegionState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A leader's answers about single regions, for readers that need the latest state or that tail.
 * Those that catch up use {@link Replays}.
 */
final class RegionReads {
  private static final int MAX_WAITING = 1 << 14;
  private static final int MAX_WAIT_TICKS = 100;

  /**
   * How long a read of a missing entry waits for its repair, before the client has to ask again.
   */
  private static final int REPAIR_TICKS = 4;

  private static final class Waiting {
    final Address client;
    final LogMessage.Read read;
    int ticksLeft;
    boolean awaitsRepair;

    Waiting(Address client, LogMessage.Read read) {
      this.client = client;
      this.read = read;
      ticksLeft =
          Math.clamp(Math.ceilDiv(read.waitMillis(), Replica.TICK_MILLIS), 0, MAX_WAIT_TICKS);
    }
  }

  private record Asker(Address client, long id) {}

  /** The reads that wait for the disk. Clients repeat slow ones, which must not add to its work. */
  private final Set<Asker> reading = new HashSet<>();

  private final Replica replica;
  private final Clients clients;
  private final Leader leader;
  private final TopicLog log;
  private final Metrics.Counter replayedBytes;
  private List<Waiting> waiting = new ArrayList<>();

  RegionReads(Replica replica, Leader leader, Clients clients) {
    this.clients = clients;
    this.replica = replica;
    this.leader = leader;
    log = replica.log();
    replayedBytes = Replays.replayedBytes(replica.host().context().metrics());
  }

  void onRead(Address client, LogMessage.Read read) {
    if (waiting.size() < MAX_WAITING) {
      answerOrWait(new Waiting(client, read));
    }
  }

  void tick() {
    waiting.removeIf(reader -> --reader.ticksLeft < -REPAIR_TICKS);
    waiting.forEach(reader -> reader.awaitsRepair = false);
    answerWaiting();
  }

  void answerWaiting() {
    if (!waiting.isEmpty()) {
      List<Waiting> readers = waiting;
      waiting = new ArrayList<>(readers.size());
      readers.forEach(this::answerOrWait);
    }
  }

  private void answerOrWait(Waiting reader) {
    LogMessage.Read read = reader.read;
    RegionState state = log.state().region(read.region());
    boolean flushed = read.fromSequence() <= state.checkpoint().sequence();
    boolean news =
        flushed
            || read.fromSequence() < state.nextSequence()
            || state.epoch() != read.knownEpoch()
            || state.checkpoint().version() != read.knownCheckpointVersion();
    if (!leader.established() || reader.awaitsRepair || (!news && reader.ticksLeft > 0)) {
      waiting.add(reader);
    } else if (flushed || read.maxBytes() <= 0 || read.fromSequence() >= state.nextSequence()) {
      answer(reader, state, Slice.EMPTY);
    } else {
      replay(reader, Objects.requireNonNull(log.region(read.region())), state);
    }
  }

  private void replay(Waiting reader, RegionIndex region, RegionState state) {
    Asker asker = new Asker(reader.client, reader.read.id());
    if (!reading.add(asker)) {
      return;
    }
    Consumer<Slice> onEntries =
        entries -> {
          reading.remove(asker);
          if (entries.length() > 0) {
            answer(reader, state, entries);
          } else if (!replica.closed()) {
            // A gap is never skipped: the reader waits until a peer has filled it, or for room in
            // the queue.
            reader.awaitsRepair = true;
            waiting.add(reader);
          }
        };
    long from = reader.read.fromSequence();
    int maxBytes = Math.min(reader.read.maxBytes(), Replays.MAX_PAGE_BYTES);
    LogStore store = replica.host().store();
    if (!store.read(
        ReadPriority.REPLAY, region, from, state.nextSequence() - 1, maxBytes, onEntries)) {
      onEntries.accept(Slice.EMPTY);
    }
  }

  private void answer(Waiting reader, RegionState state, Slice entries) {
    replayedBytes.add(entries.length());
    clients.send(
        reader.client, new LogMessage.Entries(log.topic(), reader.read.id(), state, entries));
  }

  void forEachWaiting(BiConsumer<Address, Long> action) {
    waiting.forEach(reader -> action.accept(reader.client, reader.read.id()));
  }
}
