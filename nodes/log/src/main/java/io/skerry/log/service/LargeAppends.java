package io.skerry.log.service;

import io.skerry.base.env.Address;
import io.skerry.log.raft.Host;
import io.skerry.log.raft.Replica;
import io.skerry.log.raft.Service;
import io.skerry.log.raft.Silence;
import io.skerry.log.store.TopicLog;
import io.skerry.logclient.LogMessage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A leader's care for appends that take much memory and much time. It takes only as many as the
 * node has room for, and keeps clients from sending again what has not been lost.
 */
final class LargeAppends {
  private static final int TICKS_PER_NOTICE = 2;

  /** Once they have crossed, entries are given the time to be synced at 8 MB/s. */
  private static final int SYNCED_BYTES_PER_TICK = 800_000;

  private final Replica replica;
  private final Clients clients;
  private final Requests requests;
  private final Host host;
  private final TopicLog log;

  /** The clients whose large appends were dropped, each with the size of its last. */
  private final Map<Address, Integer> waiting = new LinkedHashMap<>();

  private long committedBefore;
  private long lastIndexBefore;

  /** For how long nothing has been committed, and nothing has been crossing to a follower. */
  private int stillTicks;

  private long ticks;

  LargeAppends(Replica replica, Requests requests, Clients clients) {
    this.clients = clients;
    this.replica = replica;
    this.requests = requests;
    host = replica.host();
    log = replica.log();
  }

  /** Whether an append of this size is large, and must wait for others to be committed. */
  boolean mustWait(int bytes) {
    if (bytes <= host.settings().heapShareBytes() / 32) {
      return false;
    }
    long ledBytes =
        host.replicas()
            .get()
            .map(Replica::service)
            .filter(Objects::nonNull)
            .mapToLong(Service::uncommitted)
            .sum();
    long share = host.settings().heapShareBytes();
    long unsettledBytes = host.store().unsettledBytes();
    return host.store().backlogged()
        || (unsettledBytes + bytes > 2 * share && unsettledBytes > share)
        || host.store().overcommitted()
        || requests.uncommitted() >= host.settings().tailBytes()
        || (ledBytes + bytes > share && ledBytes > share / 8);
  }

  /** The client sends it again when the notices end. */
  void holdOff(Address client, int bytes) {
    waiting.put(client, bytes);
  }

  void tick() {
    if (++ticks % TICKS_PER_NOTICE != 0) {
      return;
    }
    long uncommitted = requests.uncommitted();
    boolean crossing =
        uncommitted > 0 && replica.peers().stream().anyMatch(peer -> Silence.busyWith(host, peer));
    boolean moved = crossing || uncommitted == 0 || log.committed() > committedBefore;
    stillTicks = moved ? 0 : stillTicks + TICKS_PER_NOTICE;

    waiting.values().removeIf(bytes -> !mustWait(bytes));
    Set<Address> told = new LinkedHashSet<>(waiting.keySet());
    if (crossing || uncommitted > (stillTicks + 1L) * SYNCED_BYTES_PER_TICK) {
      requests.forEachClientUpTo(lastIndexBefore, told::add);
    }
    told.forEach(client -> clients.send(client, new LogMessage.Holding(log.topic())));
    committedBefore = log.committed();
    lastIndexBefore = log.lastIndex();
  }
}
