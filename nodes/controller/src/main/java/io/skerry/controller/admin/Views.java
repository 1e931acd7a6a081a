package io.skerry.controller.admin;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Metrics;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.NodeView;
import io.skerry.control.admin.AdminReply.RegionView;
import io.skerry.control.admin.AdminReply.TopicView;
import io.skerry.control.admin.Problem;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.NodeStatus;
import io.skerry.control.wire.RegionReport;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Topics;
import io.skerry.controller.health.WaitBoard;
import io.skerry.controller.placement.Quarantine;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.splits.SplitPolicy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The cluster as operators see it, in answers and in metrics. */
public final class Views {
  private static final List<String> NODE_STATES =
      List.of("up", "recovering", "sick", "slow", "draining", "drained", "down", "standby");
  private static final int OUTAGES_TOLD = 3;
  private static final int HOT_KEYS_TOLD = 8;
  private static final int LOST_FILES_TOLD = 8;

  /** A new leader may take a second to say that it serves, and looks are a second apart. */
  private static final int HAND_OVER_TICKS = 3 * Ticks.PER_SECOND;

  private final ControllerContext around;
  private final Roster roster;
  private final RegionMap regions;
  private final WaitBoard waits;
  private final ZoneRisks zoneRisks;
  private final Set<Region> unserved = new HashSet<>();
  private final Set<Region> held = new HashSet<>();

  /** By region, what its leader's replay waits for in vain. */
  private final SortedMap<Integer, String> stuck = new TreeMap<>();

  private final BitSet blockedTopics = new BitSet();

  /** By topic, the tick until which it may merely be changing its leader. */
  private final Map<Integer, Long> excusedUntil = new HashMap<>();

  public Views(ControllerContext around, Roster roster, RegionMap regions, WaitBoard waits) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.waits = waits;
    zoneRisks = new ZoneRisks(roster);
    unserved.addAll(regions.all());
  }

  public void onChange(Region region) {
    if (region.held) {
      held.add(region);
    } else {
      held.remove(region);
    }
    if (region.served() || region.retired) {
      unserved.remove(region);
    } else {
      unserved.add(region);
    }
    RegionReport report = region.holder == null ? null : region.holder.report(region.id);
    if (report != null && report.isStuck() && region.served() && !region.retired) {
      stuck.put(region.id, report.cause());
    } else {
      stuck.remove(region.id);
    }
  }

  public Topics topics() {
    long now = around.ticks().now();
    Topics topics =
        new Topics(
            regions.layout(),
            roster,
            this::inUse,
            blockedTopics::get,
            topic -> !blockedTopics.get(topic) && now < excusedUntil.getOrDefault(topic, 0L));
    topics
        .ids()
        .filter(id -> topics.serves(id) || topics.ledUnheard(id))
        .forEach(id -> excusedUntil.put(id, now + HAND_OVER_TICKS));
    return topics;
  }

  private boolean inUse(int topic) {
    ClusterSpec cluster = around.cluster();
    int added = topic - cluster.topics();
    int first = cluster.firstAddedRegion() + added * ClusterSpec.REGIONS_PER_TOPIC;
    // Only placements are durable: a new controller knows no epoch that no node reports.
    return added < 0
        || (first < regions.layout().idLimit() && !awaitsSeal(first) && !parentServes(first))
        || regions.all().stream()
            .anyMatch(
                region ->
                    region.topic == topic
                        && !region.placement.leader().isEmpty()
                        && !parentServes(region.id));
  }

  /**
   * Whether the region is a child that has never been led, so that its parent still serves. A new
   * controller knows of children before it has read the layout that names their parents.
   */
  private boolean awaitsSeal(int id) {
    RegionLayout layout = regions.layout();
    return (id >= layout.idLimit() || layout.parent(id).stream().anyMatch(layout::isLive))
        && regions.get(id).epoch == 0;
  }

  private boolean parentServes(int id) {
    RegionLayout layout = regions.layout();
    return id < layout.idLimit()
        && layout.parent(id).stream()
            .anyMatch(parent -> layout.isLive(parent) && regions.get(parent).unsealed);
  }

  AdminReply listRegions() {
    Topics topics = topics();
    return new AdminReply.Regions(
        regions.all().stream().map(region -> view(region, topics)).toList());
  }

  AdminReply listNodes() {
    return new AdminReply.Nodes(nodeViews(topics()));
  }

  AdminReply listTopics() {
    return new AdminReply.Topics(topicViews(topics()));
  }

  private StoreBacklog backlog() {
    return new StoreBacklog(
        Stream.of(Role.STORAGE, Role.LOG)
            .flatMap(role -> roster.withRole(role).stream())
            .filter(Member::up)
            .toList());
  }

  AdminReply listProblems() {
    Topics topics = topics();
    List<RegionView> suspects =
        regions.all().stream()
            .filter(region -> region.held || unserved.contains(region))
            .map(region -> view(region, topics))
            .toList();
    Set<String> lowOnDisk =
        roster.withRole(Role.LOG).stream()
            .filter(node -> node.up() && node.lowOnDisk)
            .map(Member::id)
            .collect(toSet());
    Map<String, List<Integer>> slowed = new TreeMap<>();
    roster.withRole(Role.STORAGE).stream()
        .filter(node -> node.up() && !node.storage.slowedRegions().isEmpty())
        .forEach(node -> slowed.put(node.id(), node.storage.slowedRegions()));
    List<Problem> problems =
        new ArrayList<>(
            new Problems(nodeViews(topics), topicViews(topics), lowOnDisk, slowed).all(suspects));
    backlog().problem().ifPresent(problems::add);
    roster.withRole(Role.LOG).stream()
        .filter(node -> !node.logsAside.isEmpty())
        .forEach(node -> problems.add(Problems.ofLogsAside(node.id(), node.logsAside)));
    List<String> storeless =
        roster.withRole(Role.LOG).stream()
            .filter(node -> node.up() && node.storeless)
            .map(Member::id)
            .toList();
    if (!storeless.isEmpty()) {
      problems.add(Problems.ofStorelessLogNodes(storeless));
    }
    regions.all().stream()
        .filter(SplitPolicy::hasHotKey)
        .limit(HOT_KEYS_TOLD)
        .map(SplitPolicy::hotKeyProblem)
        .forEach(problems::add);
    topics
        .ids()
        .filter(topic -> !topics.awaitedFounders(topic).isEmpty())
        .mapToObj(topic -> Problems.ofUnstartedTopic(topic, topics.awaitedFounders(topic)))
        .forEach(problems::add);
    roster.withRole(Role.STORAGE).stream()
        .map(node -> node.storage.nameKeptApart())
        .filter(name -> !name.isEmpty())
        .findFirst()
        .map(Problems::ofNameKeptApart)
        .ifPresent(problems::add);
    List<Member> storage = roster.withRole(Role.STORAGE).stream().filter(Member::up).toList();
    storage.stream()
        .map(node -> node.storage.lostFile())
        .filter(name -> !name.isEmpty())
        .distinct()
        .limit(LOST_FILES_TOLD)
        .map(Problems::ofLostFile)
        .forEach(problems::add);
    List<Member> crowded =
        storage.stream().filter(node -> node.storage.followersWithoutRoom() > 0).toList();
    if (!crowded.isEmpty()) {
      problems.add(
          Problems.ofStoppedFollowers(
              crowded.stream().map(Member::id).toList(),
              crowded.stream().mapToInt(node -> node.storage.followersWithoutRoom()).sum()));
    }
    new TableRoom(roster.usable(Role.STORAGE)).problem().ifPresent(problems::add);
    problems.addAll(new PartitionFit(around.cluster().partitionBy(), storage).problems());
    around.storeAccess().problem().ifPresent(problems::add);
    awaitingStore().ifPresent(problems::add);
    firstDamage().ifPresent(problems::add);
    stuckReplays().ifPresent(problems::add);
    problems.addAll(zoneRisks.problems(topics));
    around.certificates().problem().ifPresent(problems::add);
    problems.sort(Comparator.comparing(problem -> !problem.blocking()));
    return new AdminReply.Problems(problems);
  }

  /** Tells the gateways of blocked topics and regions, so that their errors name the true cause. */
  public void announceOutage(Topics topics) {
    topics.ids().forEach(topic -> blockedTopics.set(topic, topics.blocked(topic)));
    List<Problem> problems = new ArrayList<>();
    if (topics.anyBlocked()) {
      List<NodeView> logNodes =
          roster.withRole(Role.LOG).stream().map(node -> view(node, topics, 0, false)).toList();
      problems.addAll(new Problems(logNodes, topicViews(topics)).ofBlockedTopics());
    }
    firstDamage().ifPresent(problems::add);
    stuckReplays().ifPresent(problems::add);
    if (!problems.isEmpty()) {
      var outage =
          new ControlMessage.Outage(
              problems.stream().limit(OUTAGES_TOLD).map(Problem::text).collect(joining(" ")),
              topics.ids().allMatch(topics::blocked));
      roster.withRole(Role.GATEWAY).stream()
          .filter(Member::up)
          .forEach(gateway -> around.link().send(gateway.address(), outage));
    }
  }

  private Optional<Problem> firstDamage() {
    return unserved.stream()
        .filter(region -> !region.placement.leader().isEmpty())
        .flatMap(
            region -> Stream.ofNullable(roster.get(region.placement.leader()).report(region.id)))
        .filter(RegionReport::showsDamage)
        .min(Comparator.comparingInt(RegionReport::region))
        .map(report -> Problems.ofLostManifest(report.region(), report.cause()));
  }

  private static Optional<RegionReport> awaitingReport(Region region) {
    return Optional.ofNullable(region.holder)
        .filter(Member::up)
        .map(holder -> holder.report(region.id))
        .filter(RegionReport::awaitsStore);
  }

  private Optional<Problem> awaitingStore() {
    List<RegionReport> waiting =
        unserved.stream()
            .flatMap(region -> awaitingReport(region).stream())
            .sorted(Comparator.comparingInt(RegionReport::region))
            .toList();
    return waiting.stream()
        .findFirst()
        .map(
            first ->
                new Problem(
                    true,
                    "%d of the regions, such as region %d, take writes but cannot be read."
                        .formatted(waiting.size(), first.region()),
                    "Their new leaders cannot load their manifests: " + first.cause() + ".",
                    "Mend the object store, or start the node that led them on its own"
                        + " directory."));
  }

  private Optional<Problem> stuckReplays() {
    return Optional.ofNullable(stuck.firstEntry())
        .map(first -> Problems.ofStuckReplays(List.copyOf(stuck.keySet()), first.getValue()));
  }

  private List<NodeView> nodeViews(Topics topics) {
    Map<String, Integer> leads = new HashMap<>();
    // Member.leads counts a region at its destination from the start of a move. Operators must see
    // it where the list of regions has it.
    for (Member node : roster.withRole(Role.STORAGE)) {
      node.leads.forEach(id -> leads.merge(leaderOf(regions.get(id)), 1, Integer::sum));
    }
    boolean outage = topics.anyBlocked();
    return roster
        .listed()
        .map(node -> view(node, topics, leads.getOrDefault(node.id(), 0), outage))
        .toList();
  }

  private List<TopicView> topicViews(Topics topics) {
    return topics.ids().mapToObj(topic -> topics.view(topic, waits.topicMicros(topic))).toList();
  }

  /** Whether a node is known to hold no region or replica. */
  boolean empty(Member node, Topics topics) {
    return node.holdsNoRegion() && topics.heldBy(node) == 0 && knowsWhatItHolds(node, topics);
  }

  /** A log node may be in a topic that this controller has yet to read of, or to hear from. */
  boolean knowsWhatItHolds(Member node, Topics topics) {
    return node.role() != Role.LOG || (regions.layoutLoaded() && topics.allHeard());
  }

  /** Sets the cluster's gauges, or zeroes them when this controller cannot speak for it. */
  public void publishMetrics(Topics topics, boolean active) {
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
    for (int topic : topics.ids().toArray()) {
      leaderless += topics.leader(topic) == null ? scale : 0;
      thin +=
          !topics.starting(topic) && topics.inSync(topic).size() < ClusterSpec.REPLICAS ? scale : 0;
    }
    gauge(
        "skerry_controller_regions_without_leader",
        "Regions that no live node leads",
        scale * unserved.size());
    gauge(
        "skerry_controller_regions_held",
        "Regions that are suspected of killing leaders",
        scale * held.size());
    gauge(
        "skerry_controller_topics_without_leader",
        "Topics that no live log node leads",
        leaderless);
    gauge(
        "skerry_controller_topics_under_replicated",
        "Topics with fewer than three replicas in sync",
        thin);
    around
        .metrics()
        .gauge(
            "skerry_store_outage_seconds_left",
            "How long writes would last without the object store; +Inf on a standby")
        .set(active ? backlog().secondsLeft() : Double.POSITIVE_INFINITY);
    around
        .metrics()
        .gauge(
            "skerry_controller_tables_fill_ratio",
            "How full the fullest node's tables of series would be if another node died")
        .set(scale * new TableRoom(roster.usable(Role.STORAGE)).fillAfterDeath());
    zoneRisks.publish(around.metrics(), topics, active);
    publishWaits(topics, scale);
  }

  private void publishWaits(Topics topics, int scale) {
    Metrics metrics = around.metrics();
    for (Role role : List.of(Role.STORAGE, Role.LOG)) {
      for (Member node : roster.withRole(role)) {
        metrics
            .gauge("skerry_controller_node_wait_seconds", "Writes' mean wait", "node", node.id())
            .set((double) (scale * waitMicros(node, topics)) / 1e6);
        metrics
            .gauge("skerry_controller_node_slow", "1 if it is set aside", "node", node.id())
            .set(node.up() && node.pace.slow() ? scale : 0);
      }
    }
    for (int topic = 0; topic < topics.count(); topic++) {
      metrics
          .gauge(
              "skerry_controller_topic_wait_seconds",
              "Writes' mean wait",
              "topic",
              Integer.toString(topic))
          .set((double) (scale * waits.topicMicros(topic)) / 1e6);
    }
  }

  private void gauge(String name, String help, int value) {
    around.metrics().gauge(name, help).set(value);
  }

  private static String leaderOf(Region region) {
    return (region.moving() || region.served()) && region.holder != null
        ? region.holder.id()
        : region.placement.leader();
  }

  private RegionView view(Region region, Topics topics) {
    boolean blocked = topics.blocked(region.topic);
    String state;
    if (blocked || stuck.containsKey(region.id)) {
      state = "blocked";
    } else if (awaitsSeal(region.id)) {
      state = "splitting";
    } else if (region.placement.leader().isEmpty()) {
      state = "unassigned";
    } else if (region.served()
        && !region.held
        && regions.layout().firstChild(region.id) != RegionLayout.UNSPLIT) {
      state = "splitting";
    } else if (region.moving()) {
      state = "moving";
    } else if (region.held) {
      state = "held";
    } else if (awaitingReport(region).isPresent()) {
      state = "logging";
    } else {
      state = region.atRest() ? "active" : "opening";
    }
    return new RegionView(
        region.id,
        leaderOf(region),
        region.placement.followers(),
        region.epoch,
        region.topic,
        state,
        region.bufferBytes,
        blocked || !region.served() ? 0 : Math.max(0, region.bytesPerSecond),
        blocked
            ? "its log topic commits nothing"
            : stuck.getOrDefault(region.id, Quarantine.cause(region)));
  }

  private NodeView view(Member node, Topics topics, int regionsLed, boolean outage) {
    boolean log = node.role() == Role.LOG;
    NodeStatus.Storage storage = node.up() ? node.storage : NodeStatus.Storage.NOTHING;
    return new NodeView(
        node.id(),
        node.role().label(),
        state(node, topics),
        node.zone(),
        node.address().toString(),
        log ? topics.ledBy(node) : regionsLed,
        log ? topics.heldBy(node) - topics.ledBy(node) : node.follows.size(),
        outage
            ? Math.min(storage.bytesPerSecond(), unblockedRate(node, topics))
            : storage.bytesPerSecond(),
        storage.bufferBytes(),
        storage.bufferLimit(),
        node.up()
            ? reasonOf(node)
            : node.down() && node.evacuating() && empty(node, topics) ? "drained" : "",
        waitMicros(node, topics));
  }

  private static String reasonOf(Member node) {
    if (!node.cutOffCause.isEmpty()) {
      return node.cutOffCause;
    } else if (node.share.isReduced() && node.ailment().isEmpty()) {
      return "it held up wide reads, and gets %d%% of a node's load"
          .formatted(Math.round(100 * node.share.fraction()));
    }
    return node.health.sick() ? node.health.cause() : node.pace.evidence();
  }

  private long waitMicros(Member node, Topics topics) {
    return node.role() != Role.LOG
        ? waits.micros(node)
        : topics
            .ids()
            .filter(topic -> node.equals(topics.leader(topic)))
            .mapToLong(waits::topicMicros)
            .max()
            .orElse(0);
  }

  /** A node's own figure is smoothed, and would go on showing writes that have stopped. */
  private long unblockedRate(Member node, Topics topics) {
    return node.leads.stream()
        .map(regions::get)
        .filter(region -> !topics.blocked(region.topic))
        .mapToLong(region -> RegionMap.loadOf(region, node))
        .sum();
  }

  private String state(Member node, Topics topics) {
    if (roster.isSelf(node)) {
      return "up";
    } else if (node.down()) {
      return "down";
    } else if (node.evacuating()) {
      return empty(node, topics) ? "drained" : "draining";
    } else if (node.health.sick() || !node.cutOffCause.isEmpty()) {
      return "sick";
    } else if (node.pace.slow()) {
      return "slow";
    } else if (node.process == null || !node.process.ready) {
      return "recovering";
    }
    return node.role() == Role.CONTROLLER ? "standby" : "up";
  }
}
