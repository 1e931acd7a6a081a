package io.skerry.log.service;

import io.skerry.base.env.Address;
import io.skerry.log.raft.Host;
import io.skerry.log.raft.Replica;
import io.skerry.log.store.TopicLog;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Owner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks owners to flush the regions that fill a replica's disk. Every replica speaks for its own
 * disk, unless it lags and so may not know of a flush.
 */
final class FlushRequests {
  private static final int TICKS_PER_REQUEST = 5;

  private final Replica replica;
  private final Clients clients;
  private final Host host;
  private final TopicLog log;
  private int ticksSinceRequest;
  private long askedHorizon;

  FlushRequests(Replica replica, Clients clients) {
    this.clients = clients;
    this.replica = replica;
    host = replica.host();
    log = replica.log();
  }

  void tick() {
    askOverdueRegions();
    giveTurns();
  }

  void onDurable() {
    if (askedHorizon < host.store().horizon()) {
      askOverdueRegions();
    }
  }

  private void askOverdueRegions() {
    long horizon = host.store().horizon();
    if (++ticksSinceRequest < TICKS_PER_REQUEST && horizon == askedHorizon) {
      return;
    }
    ticksSinceRequest = 0;
    askedHorizon = horizon;
    if (replica.upToDate()) {
      ask(host.store().pinnedBy(log.topic()));
      // The owner's buffer may hold the last good copy.
      ask(host.store().damagedRegions(log.topic()));
    }
  }

  /** A follower asks too, since its other topics may fill its journal faster than the leader's. */
  private void giveTurns() {
    if (replica.upToDate()) {
      ask(host.store().takeFlushTurns(log));
    }
  }

  private void ask(List<Integer> regions) {
    Map<Address, List<Integer>> byOwner = new LinkedHashMap<>();
    for (int region : regions) {
      Address owner = log.state().region(region).owner().address();
      byOwner.computeIfAbsent(owner, _ -> new ArrayList<>()).add(region);
    }
    byOwner.remove(Owner.NONE.address());
    byOwner.forEach(
        (owner, owned) -> {
          int[] ids = owned.stream().mapToInt(Integer::intValue).toArray();
          clients.send(owner, new LogMessage.FlushWanted(log.topic(), ids));
        });
  }
}
