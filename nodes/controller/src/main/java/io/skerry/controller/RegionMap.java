package io.skerry.controller;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.control.wire.Delta;
import io.skerry.control.wire.Fact;
import io.skerry.control.wire.RegionOrder;
import io.skerry.control.wire.RegionReport;
import io.skerry.controller.state.Change.Placement;
import io.skerry.controller.state.ControlState;
import io.skerry.controller.state.StateWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Every region's placement, indexed by node, and the set of regions that need another look. All
 * work on regions starts from that set, so a region where nothing happens costs nothing.
 */
final class RegionMap {
  private final Roster roster;
  private final StateWriter writer;
  private final Dispatcher dispatcher;
  private final Runnable onDirty;
  private final List<Region> regions = new ArrayList<>();
  private final Set<Region> dirty = new LinkedHashSet<>();

  RegionMap(
      ClusterSpec cluster,
      ControlState state,
      Roster roster,
      StateWriter writer,
      Dispatcher dispatcher,
      Runnable onDirty) {
    this.roster = roster;
    this.writer = writer;
    this.dispatcher = dispatcher;
    this.onDirty = onDirty;
    for (int id = 0; id < cluster.regions(); id++) {
      regions.add(new Region(id, cluster.topicOf(id)));
    }
    for (Placement placement : state.placements()) {
      Region region = get(placement.region());
      plan(region, placement);
      commit(region, placement);
    }
  }

  Region get(int id) {
    return regions.get(id);
  }

  List<Region> all() {
    return regions;
  }

  /** Decides on a placement. Nodes hear of it only once it is committed. */
  void place(Region region, Placement placement, Runnable onCommitted) {
    plan(region, placement);
    region.uncommitted++;
    writer.write(
        placement,
        () -> {
          region.uncommitted--;
          commit(region, placement);
          touch(region);
          onCommitted.run();
        });
  }

  void place(Region region, Placement placement) {
    place(region, placement, () -> {});
  }

  void touch(Region region) {
    dirty.add(region);
    onDirty.run();
  }

  void touchAll(Collection<Integer> ids) {
    ids.forEach(id -> touch(get(id)));
  }

  List<Region> takeDirty() {
    List<Region> taken = List.copyOf(dirty);
    taken.forEach(dirty::remove);
    return taken;
  }

  /** Takes in a storage node's changed reports. */
  void onReports(Member member, Member.Incarnation process, Delta delta) {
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
    region.observe(member, report);
    touch(region);
  }

  private void plan(Region region, Placement placement) {
    Placement before = region.placement;
    if (!before.leader().isEmpty() && !before.destination().equals(placement.destination())) {
      Member from = roster.get(before.destination());
      long rate = rateOf(region, from);
      from.bytesPerSecond = Math.max(0, from.bytesPerSecond - rate);
      roster.get(placement.destination()).expectTraffic(rate);
    }
    index(region, before, -1);
    index(region, placement, 1);
    region.placement = placement;
  }

  /** The region's write rate, or else the mean of its node's regions. */
  static long rateOf(Region region, Member leader) {
    return region.bytesPerSecond >= 0
        ? region.bytesPerSecond
        : leader.bytesPerSecond / Math.max(1, leader.leads.size());
  }

  private void index(Region region, Placement placement, int sign) {
    if (placement.leader().isEmpty()) {
      return;
    }
    Member destination = roster.get(placement.destination());
    toggle(destination.leads, region, sign);
    int before = destination.leadsByTopic[region.topic];
    destination.leadsByTopic[region.topic] += sign;
    destination.topicsLed += Integer.signum(before + sign) - Integer.signum(before);
    placement.followers().forEach(id -> toggle(roster.get(id).follows, region, sign));
    if (placement.move().isPresent()) {
      destination.movesIn += sign;
      roster.get(placement.leader()).movesOut += sign;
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
