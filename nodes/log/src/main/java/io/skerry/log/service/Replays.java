package io.skerry.log.service;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.base.env.Metrics;
import io.skerry.log.raft.Host;
import io.skerry.log.raft.Replica;
import io.skerry.log.store.LogStore;
import io.skerry.log.store.ReadPriority;
import io.skerry.log.store.RegionIndex;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.LogMessage.Unserved.Cause;
import io.skerry.logclient.RegionState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Serves committed entries to storage nodes from any of a node's replicas, leading or not. Each
 * client has one round of reads in the queue at most, and always hears why it has no entries.
 */
public final class Replays {
  static final int MAX_PAGE_BYTES = 8 << 20;

  private record Queued(Replica replica, LogMessage.Read read) {}

  /** A client's reads that came together. No more join them after the next tick. */
  private static final class Round {
    final SequencedMap<Long, Queued> reads = new LinkedHashMap<>();
    boolean open = true;
  }

  private final Map<Address, Round> queued = new LinkedHashMap<>();
  private final Clients clients;
  private final Metrics.Counter replayedBytes;

  public Replays(Metrics metrics, Clients clients) {
    this.clients = clients;
    replayedBytes = replayedBytes(metrics);
  }

  static Metrics.Counter replayedBytes(Metrics metrics) {
    return metrics.counter("skerry_log_replayed_bytes_total", "Entry bytes sent to readers");
  }

  /** Takes a read that is marked as a replay. */
  public void onRead(Replica replica, Address client, LogMessage.Read read) {
    RegionState state = replica.log().state().region(read.region());
    RegionIndex region = replica.log().region(read.region());
    long from = read.fromSequence();
    Queued asked = new Queued(replica, read);
    Round earlier = queued.get(client);
    // A replica that a forced recovery left out may hold other entries, but only of lower epochs.
    if (region == null
        || read.maxBytes() <= 0
        || !replica.upToDate()
        || state.epoch() < read.knownEpoch()) {
      tell(client, asked, Cause.BEHIND);
    } else if (from <= state.checkpoint().sequence()
        || (from >= state.nextSequence() && state.epoch() > read.knownEpoch())) {
      answer(client, asked, state, Slice.EMPTY);
    } else if (from >= state.nextSequence() || from <= region.floor()) {
      tell(client, asked, Cause.BEHIND);
    } else if (earlier != null && earlier.reads.containsKey(read.id())) {
      return;
    } else if (earlier == null
        || (earlier.open && earlier.reads.size() < LogMessage.Read.ROUND_MAX)) {
      enqueue(client, asked, region, state);
    } else {
      tell(client, asked, Cause.FULL);
    }
  }

  /** To be called ten times a second. A disk that hangs reports nothing, so others are asked. */
  public void tick(LogStore store) {
    queued.values().forEach(round -> round.open = false);
    if (store.readsMoving()) {
      queued.forEach(
          (client, round) -> tell(client, round.reads.lastEntry().getValue(), Cause.QUEUED));
    }
  }

  private void enqueue(Address client, Queued asked, RegionIndex region, RegionState state) {
    long from = asked.read.fromSequence();
    queued.computeIfAbsent(client, _ -> new Round()).reads.put(asked.read.id(), asked);
    boolean taken =
        asked
            .replica
            .host()
            .store()
            .read(
                ReadPriority.REPLAY,
                region,
                from,
                state.nextSequence() - 1,
                Math.min(asked.read.maxBytes(), MAX_PAGE_BYTES),
                entries -> {
                  dequeue(client, asked);
                  if (entries.length() > 0) {
                    answer(client, asked, state, entries);
                  } else if (from <= region.floor()) {
                    tell(client, asked, Cause.BEHIND);
                  } else {
                    watchForForcedRecovery(asked.replica);
                    tell(client, asked, Cause.GAP, region.gapEnd(from, state.nextSequence() - 1));
                  }
                });
    if (!taken) {
      dequeue(client, asked);
      tell(client, asked, Cause.FULL);
    }
  }

  private void dequeue(Address client, Queued asked) {
    Round round = Objects.requireNonNull(queued.get(client));
    round.reads.remove(asked.read.id());
    if (round.reads.isEmpty()) {
      queued.remove(client);
    }
  }

  private void answer(Address client, Queued asked, RegionState state, Slice entries) {
    replayedBytes.add(entries.length());
    var page = new LogMessage.Entries(asked.read.topic(), asked.read.id(), state, entries);
    clients.send(client, page);
  }

  /** A replay of an entry that is lost everywhere waits for one, and only the store tells of it. */
  private static void watchForForcedRecovery(Replica replica) {
    if (!replica.backfill().lost().isEmpty()) {
      replica.host().directory().refresh();
    }
  }

  private void tell(Address client, Queued asked, Cause cause) {
    tell(client, asked, cause, 0);
  }

  private void tell(Address client, Queued asked, Cause cause, long lacksThrough) {
    Host host = asked.replica.host();
    var replicas = host.directory().addressesOf(asked.replica.membership().members());
    clients.send(
        client,
        new LogMessage.Unserved(
            asked.read.topic(), asked.read.id(), cause, replicas, lacksThrough));
  }
}
