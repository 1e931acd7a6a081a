package io.skerry.controller.cluster;

import io.skerry.base.Invariant;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.control.wire.Delta;
import io.skerry.control.wire.Fact;
import io.skerry.control.wire.RegionOrder;
import io.skerry.control.wire.RegionReport;
import io.skerry.controller.state.Change;
import io.skerry.controller.state.Change.Placement;
import io.skerry.controller.state.ControlState;
import io.skerry.controller.state.StateWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Every region's placement, indexed by node, and the set of regions that need another look. All
 * work on regions starts from that set, so a region where nothing happens costs nothing.
 */
public final class RegionMap {
  private final ClusterSpec cluster;
  private final Roster roster;
  private final StateWriter writer;
  private final Dispatcher dispatcher;
  private final Runnable onDirty;
  private final List<Region> regions = new ArrayList<>();
  private final Map<Integer, Region> live = new TreeMap<>();
  private final Set<Region> dirty = new LinkedHashSet<>();
  private RegionLayout layout;
  private boolean layoutLoaded;

  public RegionMap(
      RegionLayout layout,
      ControlState state,
      Roster roster,
      StateWriter writer,
      Dispatcher dispatcher,
      Runnable onDirty) {
    cluster = layout.cluster();
    this.layout = layout;
    this.roster = roster;
    this.writer = writer;
    this.dispatcher = dispatcher;
    this.onDirty = onDirty;
    addUpTo(layout.idLimit() - 1);
    for (Placement placement : state.placements()) {
      Region region = get(placement.region());
      if (!region.retired) {
        plan(region, placement);
        commit(region, placement);
      }
    }
    for (Change.Home home : state.homes()) {
      Region region = get(home.region());
      Member node = roster.find(home.node());
      if (node != null && !region.retired) {
        region.home = node;
        node.away.add(region.id);
      }
    }
  }

  /** Placements and reports may name a region before this controller has read of its split. */
  public Region get(int id) {
    addUpTo(id);
    return regions.get(id);
  }

  /** Those that are not retired, by id. */
  public Collection<Region> all() {
    return live.values();
  }

  /** Outdated until it is {@link #layoutLoaded}. */
  public RegionLayout layout() {
    return layout;
  }

  /** Whether the layout is from settings that were read since this controller took over. */
  public boolean layoutLoaded() {
    return layoutLoaded;
  }

  public void onLayoutLoaded() {
    layoutLoaded = true;
  }

  /** Adds the regions that splits have begun, and lets go of those that they have finished with. */
  public void adopt(RegionLayout next) {
    layout = next;
    addUpTo(next.idLimit() - 1);
    live.values().stream()
        .filter(region -> next.isRetired(region.id))
        .toList()
        .forEach(this::retire);
  }

  private void addUpTo(int last) {
    for (int id = regions.size(); id <= last; id++) {
      Region region = new Region(id, cluster.topicOf(id));
      region.retired = id == cluster.controlRegion() || layout.isRetired(id);
      regions.add(region);
      if (!region.retired) {
        live.put(id, region);
      }
    }
  }

  private void retire(Region region) {
    live.remove(region.id);
    index(region, region.placement, -1);
    region.placement = Placement.none(region.id);
    commit(region, region.placement);
    if (region.caretaker != null) {
      dispatcher.order(region.caretaker, new RegionOrder.Drop(region.id));
    }
    forgetHome(region);
    region.retired = true;
    region.holder = null;
    region.held = false;
    touch(region);
  }

  /** Decides on a placement. Nodes hear of it only once it is committed. */
  public void place(Region region, Placement placement, Runnable onCommitted) {
    plan(region, placement);
    region.uncommitted++;
    writer.write(
        placement,
        () -> {
          region.uncommitted--;
          if (!region.retired) {
            commit(region, placement);
          }
          Invariant.check(
              region.retired || region.uncommitted > 0 || placement.equals(region.placement),
              "the last placement to be committed is the last that was decided");
          touch(region);
          onCommitted.run();
        });
  }

  public void place(Region region, Placement placement) {
    place(region, placement, () -> {});
  }

  /** The region goes back to this node once that is up again, unless it has a home already. */
  public void keepHome(Region region, Member node) {
    if (region.home == null) {
      region.home = node;
      node.away.add(region.id);
      writer.write(new Change.Home(region.id, node.id()), () -> {});
    }
  }

  public void forgetHome(Region region) {
    if (region.home != null) {
      region.home.away.remove(region.id);
      region.home = null;
      writer.write(new Change.Home(region.id, ""), () -> {});
    }
  }

  public void touch(Region region) {
    dirty.add(region);
    onDirty.run();
  }

  public void touchAll(Collection<Integer> ids) {
    ids.forEach(id -> touch(get(id)));
  }

  public List<Region> takeDirty(int limit) {
    List<Region> taken = dirty.stream().limit(limit).toList();
    taken.forEach(dirty::remove);
    return taken;
  }

  /** Takes in a storage node's changed reports. */
  public void onReports(Member member, Member.Incarnation process, Delta delta) {
    if (delta.base() == 0) {
      for (int id : List.copyOf(process.reports.keySet())) {
        onReport(member, process, RegionReport.of(id, RegionReport.Phase.CLOSED, 0));
      }
    }
    for (Fact fact : delta.facts()) {
      if (fact instanceof RegionReport report) {
        onReport(member, process, report);
      }
    }
    process.reportsVersion = delta.version();
  }

  private void onReport(Member member, Member.Incarnation process, RegionReport report) {
    if (report.blank()) {
      process.reports.remove(report.region());
    } else {
      process.reports.put(report.region(), report);
    }
    Region region = get(report.region());
    if (!region.retired) {
      region.observe(member, report);
      touch(region);
    }
  }

  private void plan(Region region, Placement placement) {
    Invariant.check(placement.region() == region.id, "a placement is given to its own region");
    Placement before = region.placement;
    if (!before.leader().isEmpty() && !before.destination().equals(placement.destination())) {
      Member from = roster.get(before.destination());
      long rate =
          from.process == null && region.bytesPerSecond < 0 ? meanLoad() : loadOf(region, from);
      from.load = Math.max(0, from.load - rate);
      roster.get(placement.destination()).expectTraffic(rate);
    }
    index(region, before, -1);
    index(region, placement, 1);
    region.placement = placement;
  }

  /**
   * A controller knows nothing of the load of a node that died with its predecessor. If those
   * regions weighed nothing, the few lightest nodes would be given them all.
   */
  private long meanLoad() {
    long load = 0;
    int led = 0;
    for (Member node : roster.withRole(Role.STORAGE)) {
      if (node.up()) {
        load += node.load;
        led += node.leads.size();
      }
    }
    return load / Math.max(1, led);
  }

  /** The region's load, or else the mean of its node's regions. */
  public static long loadOf(Region region, Member leader) {
    return region.bytesPerSecond >= 0
        ? region.load()
        : leader.load / Math.max(1, leader.leads.size());
  }

  private void index(Region region, Placement placement, int sign) {
    if (placement.leader().isEmpty()) {
      return;
    }
    Member destination = roster.get(placement.destination());
    toggle(destination.leads, region, sign);
    destination.countLead(region.topic, sign);
    placement.followers().forEach(id -> toggle(roster.get(id).follows, region, sign));
    if (placement.move().isPresent()) {
      Member leader = roster.get(placement.leader());
      destination.movesIn += sign;
      leader.movesOut += sign;
      Invariant.check(
          destination.movesIn >= 0 && leader.movesOut >= 0, "no more moves end than have begun");
    }
  }

  private static void toggle(Set<Integer> set, Region region, int sign) {
    if (sign > 0) {
      set.add(region.id);
    } else {
      set.remove(region.id);
    }
  }

  private void commit(Region region, Placement placement) {
    List<String> now = nodesOf(placement);
    for (String id : nodesOf(region.committed)) {
      if (!now.contains(id)) {
        roster.get(id).involved.remove(region.id);
        dispatcher.order(roster.get(id), new RegionOrder.Drop(region.id));
      }
    }
    now.forEach(id -> roster.get(id).involved.add(region.id));
    region.committed = placement;
  }

  private static List<String> nodesOf(Placement placement) {
    List<String> nodes = new ArrayList<>(placement.followers());
    if (!placement.leader().isEmpty()) {
      nodes.add(placement.leader());
      nodes.add(placement.destination());
    }
    return nodes;
  }
}
