package io.skerry.control;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Address;
import io.skerry.control.wire.Fact;
import java.util.ArrayList;
import java.util.Arrays;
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
  private final List<IntConsumer> splitListeners = new ArrayList<>();
  private final RegionTree tree;
  private @Nullable Address[] leaders;
  private @Nullable Address[] namedByController;
  private long[] epochs;
  private long[] confirmedEpochs;
  private final List<List<Address>> followers;
  private int unrouted;

  public RouteTable(int regions) {
    tree = new RegionTree(regions);
    unrouted = regions;
    leaders = new Address[regions];
    namedByController = new Address[regions];
    epochs = new long[regions];
    confirmedEpochs = new long[regions];
    followers = new ArrayList<>(Collections.nCopies(regions, List.of()));
  }

  /** Above the id of every region that has a route or owns partitions. */
  public int regions() {
    return leaders.length;
  }

  public RegionTree tree() {
    return tree;
  }

  /** The last known leader, which may be dead; null if it has had none, or is split. */
  public @Nullable Address leader(int region) {
    return region < leaders.length ? leaders[region] : null;
  }

  /** Each node that leads a region, once. */
  List<Address> leaders() {
    return Arrays.stream(leaders).filter(Objects::nonNull).distinct().toList();
  }

  public long epoch(int region) {
    return epochs[region];
  }

  /** False while the route rests on a {@link #hint} that is ahead of the controller's word. */
  public boolean confirmed(int region) {
    return tree.isSplit(region) || confirmedEpochs[region] >= epochs[region];
  }

  /** The leader that the controller last named, whatever hints have said; null if none. */
  public @Nullable Address namedByController(int region) {
    return namedByController[region];
  }

  /** The followers that have caught up. */
  public List<Address> followers(int region) {
    return region < leaders.length ? followers.get(region) : List.of();
  }

  /** Whether every region has a known leader. */
  public boolean complete() {
    return unrouted == 0;
  }

  /** Calls back with the region, at once, whenever its leader or epoch changes. */
  public void onChange(IntConsumer listener) {
    listeners.add(listener);
  }

  /** Calls back with the parent, at once, when the {@link #tree} gains a split. */
  public void onSplit(IntConsumer listener) {
    splitListeners.add(listener);
  }

  /**
   * Takes the word that a region is sealed, so that its children own its partitions. If an earlier
   * split is not known yet, this one is ignored, and is heard of again when the region is used.
   */
  public void split(int parent, int firstChild) {
    if (!tree.isLeaf(parent)) {
      return;
    }
    makeRoom(firstChild + 1);
    Address leader = leaders[parent];
    for (int child = firstChild; child <= firstChild + 1; child++) {
      if (leaders[child] == null && leader != null) {
        // Children start out on their parent's node.
        set(child, 0, leader);
      }
      unrouted += leaders[child] == null ? 1 : 0;
    }
    unrouted -= leader == null ? 1 : 0;
    leaders[parent] = null;
    tree.split(parent, firstChild);
    splitListeners.forEach(listener -> listener.accept(parent));
  }

  /** Takes in the finished splits. */
  void apply(RegionLayout layout) {
    for (int parent : layout.splits().parents()) {
      if (layout.isRetired(parent)) {
        split(parent, layout.firstChild(parent));
      }
    }
  }

  private void makeRoom(int region) {
    if (region >= leaders.length) {
      int length = region + 1 + region / 4;
      followers.addAll(Collections.nCopies(length - leaders.length, List.of()));
      leaders = Arrays.copyOf(leaders, length);
      namedByController = Arrays.copyOf(namedByController, length);
      epochs = Arrays.copyOf(epochs, length);
      confirmedEpochs = Arrays.copyOf(confirmedEpochs, length);
    }
  }

  /**
   * Takes a storage node's word that {@code leader} has, or is about to claim, this epoch. Until
   * the controller confirms an epoch, a later hint for it replaces an earlier one, since a leader
   * that was fenced may claim the region back. Returns whether the route changed.
   */
  public boolean hint(int region, long epoch, Address leader) {
    makeRoom(region);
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
        makeRoom(region);
        followers.set(region, route.followers().stream().map(this::address).toList());
        if (route.epoch() == Fact.Route.UNLED) {
          continue;
        }
        namedByController[region] = address(route.leader());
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
    if (tree.isSplit(region) || (epoch == epochs[region] && leader.equals(before))) {
      return false;
    }
    unrouted -= before == null && tree.isLeaf(region) ? 1 : 0;
    leaders[region] = leader;
    epochs[region] = epoch;
    listeners.forEach(listener -> listener.accept(region));
    return true;
  }
}
