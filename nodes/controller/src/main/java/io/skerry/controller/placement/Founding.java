package io.skerry.controller.placement;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.controller.cluster.HomeZones;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.placement.MoveQueue.Step;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first placement. Nobody says how many storage nodes a cluster will have, so it waits for a
 * lull in their arrival, and for a while afterwards gives latecomers an even share.
 */
public final class Founding {
  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
  private static final int OPEN_TICKS = 120 * Ticks.PER_SECOND;

  /** All at once, a large cluster would keep the loop busy for so long that a standby steps in. */
  private static final int PLACED_PER_TICK = 2_000;

  private final ControllerContext around;
  private final Roster roster;
  private final RegionMap regions;
  private final MoveQueue queue;
  private final List<Member> first = new ArrayList<>();
  private final List<Region> toPlace = new ArrayList<>();
  private int next;
  private boolean placed;
  private long openUntil;
  private int founders;

  public Founding(ControllerContext around, Roster roster, RegionMap regions, MoveQueue queue) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.queue = queue;
    placed = allPlaced();
  }

  /** The children of a split that is under way are the splitter's to place. */
  private boolean allPlaced() {
    RegionLayout layout = regions.layout();
    return regions.all().stream()
        .filter(region -> region.placement.leader().isEmpty())
        .allMatch(
            region ->
                region.id < layout.idLimit()
                    && layout.parent(region.id).stream().anyMatch(layout::isLive));
  }

  /** The lull that ends the arrival of storage nodes: 0.5 s, rising to 10 s for a large cluster. */
  static long lullTicks(ClusterSpec cluster) {
    return Math.min(5 + cluster.regions() / 200, 10 * Ticks.PER_SECOND);
  }

  public boolean placed() {
    return placed;
  }

  public void tick() {
    if (!placed && !first.isEmpty()) {
      placeSome();
      return;
    }
    if (!placed) {
      // Until the settings are read, a region that a split has retired looks like one to place.
      if (!regions.layoutLoaded()) {
        return;
      }
      placed = allPlaced();
    }
    if (placed && around.ticks().now() >= openUntil) {
      return;
    }
    List<Member> nodes = roster.usable(Role.STORAGE);
    if (nodes.isEmpty()
        || around.liveness().ticksSinceStorageArrived() < lullTicks(around.cluster())) {
      return;
    }
    if (!placed) {
      first.addAll(nodes);
      toPlace.addAll(regions.all());
      first.sort(
          Comparator.comparing(Member::zone)
              .thenComparingInt(node -> node.id().length())
              .thenComparing(Member::id));
      LOG.info("placing {} regions on {} storage nodes", regions.all().size(), first.size());
      placeSome();
    } else if (roster.withRole(Role.STORAGE).size() > founders && queue.isEmpty()) {
      welcome(nodes);
    }
  }

  /** Gives each node one run of consecutive regions, which lie in as few topics as can be. */
  private void placeSome() {
    int count = toPlace.size();
    for (int end = Math.min(count, next + PLACED_PER_TICK); next < end; next++) {
      Region region = toPlace.get(next);
      if (region.placement.leader().isEmpty() && !region.retired) {
        Member node = first.get((int) ((long) next * first.size() / count));
        regions.place(region, region.placement.ledBy(node.id()));
      }
    }
    placed = next == count;
    founders = first.size();
    openUntil = around.ticks().now() + OPEN_TICKS;
  }

  private void welcome(List<Member> nodes) {
    if (around.settings().balance() && nodes.stream().anyMatch(node -> node.load > 0)) {
      // There is load to go by now, which is the balancer's business.
      openUntil = 0;
    } else if (nodes.stream().allMatch(this::allAtRest)) {
      queue.addAll(evenCounts(nodes), Integer.MAX_VALUE);
      if (queue.isEmpty()) {
        founders = roster.withRole(Role.STORAGE).size();
      }
    }
  }

  private boolean allAtRest(Member node) {
    return node.leads.stream().allMatch(id -> regions.get(id).atRest());
  }

  private List<Step> evenCounts(List<Member> nodes) {
    List<Member> fullestFirst = new ArrayList<>(nodes);
    fullestFirst.sort(Comparator.comparingInt(node -> -node.leads.size()));
    int total = nodes.stream().mapToInt(node -> node.leads.size()).sum();
    HomeZones homes = new HomeZones(roster, around.cluster());
    Map<String, Deque<Region>> spareByHome = new TreeMap<>();
    // A node once for each region that it lacks.
    List<Member> takers = new ArrayList<>();
    for (int rank = 0; rank < nodes.size(); rank++) {
      Member node = fullestFirst.get(rank);
      int share = total / nodes.size() + (rank < total % nodes.size() ? 1 : 0);
      node.leads.stream()
          .map(regions::get)
          .sorted(Comparator.comparing(region -> !homes.isHome(region.topic, node)))
          .skip(share)
          .forEach(
              region ->
                  spareByHome
                      .computeIfAbsent(homes.of(region.topic), _ -> new ArrayDeque<>())
                      .add(region));
      takers.addAll(Collections.nCopies(Math.max(0, share - node.leads.size()), node));
    }
    List<Step> steps = new ArrayList<>();
    Deque<Member> unserved = new ArrayDeque<>();
    for (Member node : takers) {
      Deque<Region> spare = spareByHome.get(node.zone());
      if (spare == null || spare.isEmpty()) {
        unserved.add(node);
      } else {
        steps.add(step(spare.remove(), node));
      }
    }
    spareByHome.values().stream()
        .flatMap(Deque::stream)
        .forEach(region -> steps.add(step(region, unserved.remove())));
    return steps;
  }

  private Step step(Region region, Member to) {
    return new Step(region, roster.get(region.placement.leader()), to);
  }
}
