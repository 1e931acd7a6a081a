package io.skerry.control;

import io.skerry.base.env.Address;
import io.skerry.control.wire.Fact;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway believes each region is. It is only ever a hint, since the node that is asked
 * checks with the log. Used on the loop only; look-ups are array reads.
 */
public final class RouteTable {
  private final Map<Integer, Address> peers = new HashMap<>();
  private final List<IntConsumer> listeners = new ArrayList<>();
  private final @Nullable Address[] leaders;
  private final long[] epochs;
  private final long[] confirmedEpochs;
  private final List<List<Address>> followers;
  private int routed;

  public RouteTable(int regions) {
    leaders = new Address[regions];
    epochs = new long[regions];
    confirmedEpochs = new long[regions];
    followers = new ArrayList<>(Collections.nCopies(regions, List.of()));
  }

  public int regions() {
    return leaders.length;
  }

  /** The last known leader, which may be dead; null until the region has had one. */
  public @Nullable Address leader(int region) {
    return leaders[region];
  }

  public long epoch(int region) {
    return epochs[region];
  }

  /** The followers that have caught up. */
  public List<Address> followers(int region) {
    return followers.get(region);
  }

  /** Whether every region has a known leader. */
  public boolean complete() {
    return routed == leaders.length;
  }

  /** Calls back with the region, at once, whenever its leader or epoch changes. */
  public void onChange(IntConsumer listener) {
    listeners.add(listener);
  }

  /**
   * Takes a storage node's word that {@code leader} has, or is about to claim, this epoch. Until
   * the controller confirms an epoch, a later hint for it replaces an earlier one, since a leader
   * that was fenced may claim the region back. Returns whether the route changed.
   */
  public boolean hint(int region, long epoch, Address leader) {
    return epoch > confirmedEpochs[region] && epoch >= epochs[region] && set(region, epoch, leader);
  }

  void apply(List<Fact> facts) {
    for (Fact fact : facts) {
      if (fact instanceof Fact.Peer peer) {
        peers.put(peer.number(), peer.address());
      }
    }
    for (Fact fact : facts) {
      if (fact instanceof Fact.Route route) {
        int region = route.region();
        followers.set(region, route.followers().stream().map(this::address).toList());
        if (route.epoch() >= epochs[region]) {
          confirmedEpochs[region] = route.epoch();
          set(region, route.epoch(), address(route.leader()));
        }
      }
    }
  }

  private Address address(int peer) {
    return Objects.requireNonNull(peers.get(peer), "a route names an unknown node");
  }

  private boolean set(int region, long epoch, Address leader) {
    Address before = leaders[region];
    if (epoch == epochs[region] && leader.equals(before)) {
      return false;
    }
    routed += before == null ? 1 : 0;
    leaders[region] = leader;
    epochs[region] = epoch;
    listeners.forEach(listener -> listener.accept(region));
    return true;
  }
}
