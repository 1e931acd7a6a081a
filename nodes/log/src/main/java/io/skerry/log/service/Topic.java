package io.skerry.log.service;

import io.skerry.base.env.Address;
import io.skerry.base.env.Metrics;
import io.skerry.log.members.Directory;
import io.skerry.log.raft.Host;
import io.skerry.log.raft.Replica;
import io.skerry.log.rollback.MarkTurns;
import io.skerry.log.rollback.RollbackGuard;
import io.skerry.log.store.TopicLog;
import io.skerry.logclient.LogMessage;
import org.jspecify.annotations.Nullable;

/** One replica, with the guard that judges its log and the service that it gives to clients. */
public final class Topic {
  private final Replica replica;
  private final Clients clients;
  private final RollbackGuard guard;
  private final FlushRequests flushRequests;
  private final Metrics.Counter fenced;

  /** Starts the replica. */
  public Topic(Host host, TopicLog log, Clients clients, MarkTurns markTurns) {
    this.clients = clients;
    fenced =
        host.context()
            .metrics()
            .counter("skerry_log_fenced_total", "Appends and checkpoints refused for their epoch");
    replica = new Replica(host, log);
    guard = new RollbackGuard(replica, clients, markTurns);
    flushRequests = new FlushRequests(replica, clients);
    replica.start(guard, leader -> new Requests(this, leader));
  }

  public Replica replica() {
    return replica;
  }

  Clients clients() {
    return clients;
  }

  /** Counts what a leader has refused for its epoch. */
  Metrics.Counter fenced() {
    return fenced;
  }

  public void tick() {
    replica.tick();
    flushRequests.tick();
  }

  public void onDurable() {
    flushRequests.onDurable();
    replica.onDurable();
  }

  public void onTestimony(Address client, LogMessage.Testimony seen) {
    guard.onTestimony(client, seen);
  }

  public void onRequest(Address client, LogMessage.Request request) {
    guard.onRequest(client, request);
    Requests requests = requests();
    if (requests != null) {
      requests.onRequest(client, request);
    } else {
      redirect(client, request.id());
    }
  }

  /** Null unless this replica serves clients. */
  @Nullable Requests requests() {
    return replica.service() instanceof Requests requests && guard.reached() && replica.fitToServe()
        ? requests
        : null;
  }

  void redirect(Address client, long id) {
    Directory directory = replica.host().directory();
    clients.send(
        client,
        new LogMessage.Redirect(
            replica.log().topic(),
            id,
            replica.followed().map(directory::addressOf),
            directory.addressesOf(replica.membership().members())));
  }

  void tellOwners(LogMessage notice) {
    replica.log().state().ownerAddresses().forEach(owner -> clients.send(owner, notice));
  }
}
