package io.skerry.log.rollback;

import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.raft.Replica;
import io.skerry.log.state.Position;
import io.skerry.log.state.TopicState;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Sighting;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * What a topic's clients and the gateways have seen it commit. They expose a rollback that is too
 * short to have left a trace in the object store.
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

    Witness(long tick) {
      firstAskedTick = tick;
    }
  }

  private final Replica replica;
  private final Network.Channel<LogMessage> clients;
  private final Map<Address, Witness> unheard = new LinkedHashMap<>();
  private final Set<Address> heard = new HashSet<>();

  /** By region, those that the replica's state has not been seen to reach. */
  private final Map<Integer, Sighting> sightings = new TreeMap<>();

  /** The same for the entries that committed writes, by term. */
  private final Map<Long, Position> commits = new TreeMap<>();

  /** Whether the topic was yet to be born at the start, so that no gateway can know of it. */
  private boolean newborn;

  private long ticks;

  Witnesses(Replica replica, Network.Channel<LogMessage> clients) {
    this.clients = clients;
    this.replica = replica;
  }

  /** Forgets what it has heard, as at a start. */
  void restart() {
    unheard.clear();
    heard.clear();
    sightings.clear();
    commits.clear();
    newborn = replica.stored() == null;
  }

  /**
   * Once the replica serves, no further owner is asked. Those that have had their time are asked
   * ever more seldom, since a gateway that was paused or cut off never calls.
   */
  void tick(boolean gathering) {
    ticks++;
    if (gathering && ticks % PATIENCE_TICKS == 1) {
      summonEveryone();
    }
    unheard.forEach(
        (client, witness) -> {
          if (isAwaited(witness) || isDueAgain(witness)) {
            summon(client);
          }
        });
  }

  /** Asks a client, unless it has answered or was asked a moment ago. */
  void summon(Address client) {
    if (heard.contains(client)) {
      return;
    }
    Witness witness = unheard.computeIfAbsent(client, _ -> new Witness(ticks));
    if (ticks - witness.lastAskedTick >= TICKS_BETWEEN_SUMMONSES) {
      witness.lastAskedTick = ticks;
      clients.send(client, new LogMessage.Summons(replica.log().topic()));
    }
  }

  void onTestimony(Address client, LogMessage.Testimony testimony) {
    heard.add(client);
    unheard.remove(client);
    testimony.sightings().forEach(each -> sightings.merge(each.region(), each, Sighting::furthest));
    testimony.points().forEach(point -> onCommitSeen(new Position(point.term(), point.index())));
  }

  void onCommitSeen(Position commit) {
    commits.merge(commit.term(), commit, BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  /**
   * Whether each owner, each gateway and each client that has called has answered or had its time.
   */
  boolean allHeard() {
    summonEveryone();
    return unheard.values().stream().noneMatch(this::isAwaited);
  }

  /**
   * What the replica's state falls short of.
   *
   * @param baselineEpoch an operator has given up what the epochs up to this one had not flushed
   */
  Proof against(long baselineEpoch) {
    TopicState state = replica.log().state();
    StoredMembership stored = replica.stored();
    long forcedTerm = stored == null ? 0 : stored.forcedTerm();
    sightings
        .values()
        .removeIf(
            seen -> seen.epoch() <= baselineEpoch || !seen.isAheadOf(state.region(seen.region())));
    commits.values().removeIf(seen -> seen.term() < forcedTerm || state.lineage().holds(seen));
    return new Proof(List.copyOf(sightings.values()), List.copyOf(commits.values()));
  }

  private void summonEveryone() {
    List<Address> owners = replica.log().state().ownerAddresses();
    List<NodeInfo> gateways = newborn ? List.of() : replica.host().directory().gateways();
    Stream.concat(owners.stream(), gateways.stream().map(NodeInfo::address))
        .filter(address -> !unheard.containsKey(address))
        .forEach(this::summon);
  }

  private boolean isAwaited(Witness witness) {
    return ticks - witness.firstAskedTick < PATIENCE_TICKS;
  }

  private boolean isDueAgain(Witness witness) {
    long silentTicks = witness.lastAskedTick - witness.firstAskedTick;
    return ticks - witness.lastAskedTick >= Math.max(PATIENCE_TICKS, silentTicks / 4);
  }
}
