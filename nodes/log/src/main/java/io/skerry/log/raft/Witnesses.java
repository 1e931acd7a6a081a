package io.skerry.log.raft;

import io.skerry.base.env.Address;
import io.skerry.log.state.ProgressNote;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Sighting;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a topic's clients have seen it commit. They expose a rollback that is too short to have left
 * a trace in the object store.
 *
 * <p>A rollback restarts every replica, so each client is asked once for each start. A follower
 * asks too, so that it has its answers by the time it is elected.
 */
final class Witnesses {
  /** A client that is silent for this long may be dead, and the topic goes on without it. */
  private static final int PATIENCE_TICKS = 10;

  private static final int TICKS_BETWEEN_SUMMONSES = 3;

  private static final class Witness {
    final long firstAskedTick;
    long lastAskedTick = -TICKS_BETWEEN_SUMMONSES;
    boolean heard;

    Witness(long tick) {
      firstAskedTick = tick;
    }
  }

  private final Replica replica;
  private final Map<Address, Witness> witnesses = new LinkedHashMap<>();

  /** By region, those that the replica's state has not been seen to reach. */
  private final Map<Integer, Sighting> sightings = new TreeMap<>();

  private long ticks;

  Witnesses(Replica replica) {
    this.replica = replica;
  }

  /** Forgets what it has heard, as at a start. */
  void restart() {
    witnesses.clear();
    sightings.clear();
  }

  /** Once the replica serves, only clients that call are asked. */
  void tick(boolean gathering) {
    ticks++;
    if (!gathering) {
      return;
    } else if (ticks % PATIENCE_TICKS == 1) {
      summonOwners();
    }
    witnesses.forEach(
        (client, witness) -> {
          if (isAwaited(witness)) {
            summon(client);
          }
        });
  }

  /** Asks a client, unless it has answered or was asked a moment ago. */
  void summon(Address client) {
    Witness witness = witnesses.computeIfAbsent(client, _ -> new Witness(ticks));
    if (!witness.heard && ticks - witness.lastAskedTick >= TICKS_BETWEEN_SUMMONSES) {
      witness.lastAskedTick = ticks;
      replica.host().clients().send(client, new LogMessage.Summons(replica.log().topic()));
    }
  }

  void onTestimony(Address client, List<Sighting> seen) {
    witnesses.computeIfAbsent(client, _ -> new Witness(ticks)).heard = true;
    seen.forEach(each -> sightings.merge(each.region(), each, Sighting::furthest));
  }

  /** Whether each region's owner and each client that has called has answered or had its time. */
  boolean allHeard() {
    summonOwners();
    return witnesses.values().stream().noneMatch(this::isAwaited);
  }

  /**
   * What the replica's state falls short of.
   *
   * @param baselineEpoch an operator has given up what the epochs up to this one had not flushed
   */
  List<Sighting> against(long baselineEpoch) {
    sightings
        .values()
        .removeIf(
            seen ->
                seen.epoch() <= baselineEpoch
                    || !seen.isAheadOf(replica.log().state().region(seen.region())));
    return List.copyOf(sightings.values());
  }

  /** The proof as a note for the store, where it outlives both the witnesses and this replica. */
  static ProgressNote noteOf(List<Sighting> proof) {
    return new ProgressNote(
        proof.stream()
            .map(seen -> new ProgressNote.Region(seen.region(), seen.epoch(), seen.nextSequence()))
            .toList());
  }

  private void summonOwners() {
    for (Address owner : replica.log().state().ownerAddresses()) {
      if (!witnesses.containsKey(owner)) {
        summon(owner);
      }
    }
  }

  private boolean isAwaited(Witness witness) {
    return !witness.heard && ticks - witness.firstAskedTick < PATIENCE_TICKS;
  }
}
