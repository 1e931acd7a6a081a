package io.skerry.log.service;

import io.skerry.base.env.Address;
import io.skerry.log.raft.Host;
import io.skerry.log.raft.Leader;
import io.skerry.log.raft.Replica;
import io.skerry.logclient.LogMessage;
import java.util.List;

/**
 * Tells a topic's owners how much they may have in flight while its disks are far from empty. An
 * admitted write can no longer be refused, so all of them must fit when admission stops.
 */
final class Headroom {
  private static final int TICKS_PER_NOTICE = 10;

  private final Replica replica;
  private final Clients clients;
  private final Leader leader;

  /** What the owners were last given between them, rounded down to a power of two. */
  private long toldBytes = Long.MAX_VALUE;

  private long shareBytes;
  private List<Integer> crowding = List.of();
  private int ticks;

  Headroom(Replica replica, Leader leader, Clients clients) {
    this.clients = clients;
    this.replica = replica;
    this.leader = leader;
  }

  void tick() {
    if (++ticks % TICKS_PER_NOTICE == 0) {
      toldBytes = Long.MAX_VALUE;
    }
    review();
  }

  /** Tells the owners at once if there is less than they know of. */
  void review() {
    Host host = replica.host();
    long bytes = host.store().room().forWritesInFlight(leader.spareBytesOnQuorum());
    if (bytes < toldBytes) {
      toldBytes = Long.highestOneBit(bytes);
      List<Address> owners = replica.log().state().ownerAddresses();
      // Those that append to the node's other topics fill the same disk.
      shareBytes = toldBytes / Math.max(1, Math.max(owners.size(), clients.appenders()));
      // Admission stops when the spare room is down to one reserve.
      long usableBytes = leader.spareBytesOnQuorum() - host.store().room().reserveBytes();
      // A look at every region's extents took a twentieth of a leader's loop.
      boolean anyMay = host.store().retainedBytes(replica.log().topic()) > usableBytes;
      crowding = anyMay ? replica.log().regionsOver(Math.max(0, usableBytes)) : List.of();
      owners.forEach(this::tell);
    }
  }

  void tell(Address owner) {
    if (toldBytes < Long.MAX_VALUE) {
      clients.send(owner, new LogMessage.Headroom(replica.log().topic(), shareBytes, crowding));
    }
  }
}
