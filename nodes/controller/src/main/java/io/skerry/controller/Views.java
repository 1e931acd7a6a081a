package io.skerry.controller;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.NodeView;
import io.skerry.control.admin.AdminReply.RegionView;
import io.skerry.control.admin.AdminReply.TopicView;
import io.skerry.control.wire.NodeStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The cluster as operators see it, in answers and in metrics. */
final class Views {
  private static final List<String> NODE_STATES =
      List.of("up", "recovering", "sick", "draining", "drained", "down", "standby");

  private final Surroundings around;
  private final Roster roster;
  private final RegionMap regions;
  private final Set<Region> unserved = new HashSet<>();

  Views(Surroundings around, Roster roster, RegionMap regions) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    unserved.addAll(regions.all());
  }

  void onChange(Region region) {
    if (region.served()) {
      unserved.remove(region);
    } else {
      unserved.add(region);
    }
  }

  Topics topics() {
    return new Topics(around.cluster(), roster);
  }

  AdminReply listRegions() {
    return new AdminReply.Regions(regions.all().stream().map(this::view).toList());
  }

  AdminReply listNodes() {
    Topics topics = topics();
    return new AdminReply.Nodes(roster.listed().map(node -> view(node, topics)).toList());
  }

  AdminReply listTopics() {
    Topics topics = topics();
    List<TopicView> views = IntStream.range(0, topics.count()).mapToObj(topics::view).toList();
    return new AdminReply.Topics(views);
  }

  /** Whether a node holds no region or replica. */
  static boolean empty(Member node, Topics topics) {
    return node.involved.isEmpty() && node.leads.isEmpty() && topics.replicasOn(node) == 0;
  }

  /** Sets the cluster's gauges, or zeroes them when this controller cannot speak for it. */
  void publishMetrics(Topics topics, boolean active) {
    int scale = active ? 1 : 0;
    Map<String, Integer> byState = new HashMap<>();
    roster.listed().forEach(node -> byState.merge(state(node, topics), scale, Integer::sum));
    for (String state : NODE_STATES) {
      around
          .metrics()
          .gauge("skerry_controller_nodes", "Nodes in each state", "state", state)
          .set(byState.getOrDefault(state, 0));
    }
    int leaderless = 0;
    int thin = 0;
    for (int topic = 0; topic < topics.count(); topic++) {
      leaderless += topics.leader(topic) == null ? scale : 0;
      thin += topics.inSync(topic).size() < ClusterSpec.REPLICAS ? scale : 0;
    }
    gauge("regions_without_leader", "Regions that no live node leads", scale * unserved.size());
    gauge("topics_without_leader", "Topics that no live log node leads", leaderless);
    gauge("topics_under_replicated", "Topics with fewer than three replicas in sync", thin);
  }

  private void gauge(String name, String help, int value) {
    around.metrics().gauge("skerry_controller_" + name, help).set(value);
  }

  private RegionView view(Region region) {
    String planned = region.placement.leader();
    String state;
    if (planned.isEmpty()) {
      state = "unassigned";
    } else if (region.moving()) {
      state = "moving";
    } else if (region.held) {
      state = "held";
    } else {
      state = region.atRest() ? "active" : "opening";
    }
    return new RegionView(
        region.id,
        (region.moving() || region.served()) && region.holder != null
            ? region.holder.id()
            : planned,
        region.placement.followers(),
        region.epoch,
        region.topic,
        state,
        region.bufferBytes,
        Math.max(0, region.bytesPerSecond),
        Quarantine.cause(region));
  }

  private NodeView view(Member node, Topics topics) {
    boolean log = node.role() == Role.LOG;
    NodeStatus.Storage storage = node.up() ? node.storage : NodeStatus.Storage.NOTHING;
    return new NodeView(
        node.id(),
        node.role().label(),
        state(node, topics),
        node.zone(),
        node.address().toString(),
        log ? topics.ledBy(node) : node.leads.size(),
        log ? topics.replicasOn(node) - topics.ledBy(node) : node.follows.size(),
        storage.bytesPerSecond(),
        storage.bufferBytes(),
        storage.bufferLimit(),
        node.up() ? node.health.cause() : "");
  }

  private String state(Member node, Topics topics) {
    if (roster.isSelf(node)) {
      return "up";
    } else if (node.down()) {
      return "down";
    } else if (node.evacuating()) {
      return empty(node, topics) ? "drained" : "draining";
    } else if (node.health.sick()) {
      return "sick";
    } else if (node.process == null || !node.process.ready) {
      return "recovering";
    }
    return node.role() == Role.CONTROLLER ? "standby" : "up";
  }
}
