package io.skerry.gateway;

import io.skerry.base.Invariant;
import io.skerry.base.env.Address;
import io.skerry.control.PeerClocks;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Where each region's rows go, and how many bytes of them are unanswered. A shuffled request
 * touches a region for each row, so this state is in flat arrays that stay in the processor's
 * cache.
 */
final class Destinations {
  private final PeerClocks witnesses;
  private final Map<Address, Peer> peers = new LinkedHashMap<>();

  /** Null until the region has had a leader. */
  private @Nullable Peer[] leaders = {};

  /** The bytes of admitted rows that are not acknowledged. They also count in the leader's. */
  private long[] unansweredBytes = {};

  /** Whether its oldest part is so old that more writes would likely end in doubt too. */
  boolean[] stalled = {};

  Destinations(PeerClocks witnesses) {
    this.witnesses = witnesses;
  }

  void resize(int regions) {
    leaders = Arrays.copyOf(leaders, regions);
    unansweredBytes = Arrays.copyOf(unansweredBytes, regions);
    stalled = Arrays.copyOf(stalled, regions);
  }

  int regions() {
    return leaders.length;
  }

  @Nullable Peer leader(int region) {
    return leaders[region];
  }

  long unansweredBytes(int region) {
    return unansweredBytes[region];
  }

  /** Reads what a receipt for the region will, and returns a sum that the caller must keep. */
  long warm(int region) {
    return unansweredBytes[region] + (stalled[region] ? 1 : 0) + (leaders[region] == null ? 1 : 0);
  }

  void hold(int region, long bytes) {
    unansweredBytes[region] += bytes;
    Peer leader = leaders[region];
    if (leader != null) {
      leader.unansweredBytes += bytes;
    }
  }

  /** Its leader is changing. If it is closed, it stays so until the next one has spoken for it. */
  void keepClosed(int region) {
    Peer leader = leaders[region];
    if (leader != null && (!leader.reachable || leader.closes(region))) {
      leader.unconfirm(region);
    }
  }

  Peer route(int region, Address address) {
    Peer next = peers.computeIfAbsent(address, _ -> new Peer(address, witnesses));
    Peer last = leaders[region];
    keepClosed(region);
    if (last == null || last.confirm(region)) {
      next.unconfirm(region);
    }
    if (last != null) {
      next.takeLimit(region, last);
      last.regions--;
      last.unansweredBytes -= unansweredBytes[region];
    }
    next.regions++;
    next.unansweredBytes += unansweredBytes[region];
    leaders[region] = next;
    return next;
  }

  /** Forgets a region that has been split, and holds nothing. */
  void retire(int region) {
    Invariant.check(
        unansweredBytes[region] == 0, "a split region's parts have gone to its children");
    Peer last = leaders[region];
    if (last != null) {
      last.confirm(region);
      last.regions--;
    }
    leaders[region] = null;
  }

  /** The node may come back as a new process, which leads nothing yet. */
  void disconnected(Peer peer) {
    peer.disconnected();
    forEachRegionOf(peer, this::keepClosed);
  }

  @SuppressWarnings("ReferenceEquality")
  void forEachRegionOf(Peer peer, IntConsumer action) {
    for (int region = 0; region < leaders.length; region++) {
      if (leaders[region] == peer) {
        action.accept(region);
      }
    }
  }

  /** How many nodes have been sent a frame since then. */
  int reachedSince(long nanos) {
    int nodes = 0;
    for (Peer peer : peers.values()) {
      nodes += peer.wasSentSince(nanos) ? 1 : 0;
    }
    return nodes;
  }

  @Nullable Peer peer(Address address) {
    return peers.get(address);
  }

  Collection<Peer> peers() {
    return peers.values();
  }
}
