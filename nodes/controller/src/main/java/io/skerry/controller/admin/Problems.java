package io.skerry.controller.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.control.admin.AdminReply.NodeView;
import io.skerry.control.admin.AdminReply.RegionView;
import io.skerry.control.admin.AdminReply.TopicView;
import io.skerry.control.admin.Problem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Turns the cluster's state into what is blocked, why, and what to do. Each cause is told once: a
 * region whose topic has no quorum is not reported again, and neither is the dead node behind that.
 */
public final class Problems {
  private static final int MAX_NAMES = 8;

  /** A buffer this full makes writes wait. */
  private static final double FULL_SHARE = 0.9;

  private final Map<String, NodeView> nodes = new TreeMap<>();
  private final List<TopicView> topics;
  private final Set<String> lowOnDisk;
  private final Map<String, List<Integer>> slowedByNode;

  public Problems(List<NodeView> nodes, List<TopicView> topics) {
    this(nodes, topics, Set.of(), Map.of());
  }

  /** The same, with the live log nodes whose disks admit no new writes, and the slowed regions. */
  public Problems(
      List<NodeView> nodes,
      List<TopicView> topics,
      Set<String> lowOnDisk,
      Map<String, List<Integer>> slowedByNode) {
    this.slowedByNode = slowedByNode;
    nodes.forEach(node -> this.nodes.put(node.id(), node));
    this.topics = topics;
    this.lowOnDisk = lowOnDisk;
  }

  /** Every problem, the blocking ones first. */
  public List<Problem> all(List<RegionView> regions) {
    List<Problem> found = new ArrayList<>(ofBlockedTopics());
    addFullDisks(found);
    addRegions(regions, found);
    addSickNodes(found);
    addSickGateways(found);
    addSlowNodes(found);
    addFullBuffers(found);
    addThinTopics(found);
    addDownNodes(found);
    found.sort(Comparator.comparing(problem -> !problem.blocking()));
    return found;
  }

  /** One problem for each set of missing log nodes. */
  List<Problem> ofBlockedTopics() {
    return topics.stream()
        .filter(TopicView::blocked)
        .collect(groupingBy(topic -> names(downAmong(topic.replicas())), TreeMap::new, toList()))
        .values()
        .stream()
        .map(this::ofBlocked)
        .toList();
  }

  private Problem ofBlocked(List<TopicView> group) {
    TopicView first = group.getFirst();
    List<String> down = downAmong(first.replicas());
    String subject = named("log topic", group.stream().map(TopicView::id).toList());
    String what =
        (group.size() == topics.size()
                ? "All writes and reads"
                : "Writes and reads of the regions in " + subject)
            + " are blocked"
            + (first.id() == 0 ? ", and no region can move or fail over." : ".");
    String said = first.waiting().isEmpty() ? "" : " The replicas say: " + first.waiting() + ".";
    if (down.isEmpty()) {
      return new Problem(
          true,
          what,
          "No replica serves " + subject + "." + said,
          "An election takes a few seconds. If this lasts, see to what the replicas say, and check"
              + " the network between the log nodes.");
    }
    return new Problem(
        true,
        what,
        "The log has lost its quorum: %s down.%s"
            .formatted(
                named("log node", down) + (down.size() == 1 ? " is" : " are"),
                down.size() == 1 ? said : ""),
        "Start %s again, and writes resume by themselves. %s"
            .formatted(
                names(down),
                down.size() == 1
                    ? "If its disk is gone for good, run: skerry lost-disk " + down.getFirst()
                    : "If one disk is gone for good, start the other node and run skerry lost-disk."
                        + " If both are, follow \"Lost quorum\" in the runbook."));
  }

  static Problem ofLostManifest(int region, String cause) {
    return new Problem(
        true,
        "Writes and reads of region " + region + " are blocked.",
        "Its manifest is missing or damaged: " + cause + ".",
        "Put the object back, or follow \"Force a recovery\" in the runbook.");
  }

  static Problem ofLostFile(String name) {
    return new Problem(
        true,
        "Reads that need the file " + name + " fail.",
        "The object store has lost or damaged it.",
        "Put it back. A store of backups has it under the same key.");
  }

  static Problem ofStoppedFollowers(List<String> nodes, int count) {
    return new Problem(
        false,
        "%d of the followers on %s have stopped, so their reads go to the leaders, and failovers to them need the object store."
            .formatted(count, named("storage node", nodes)),
        "Their tables of series do not fit beside those of the regions that are led there.",
        "Raise --write-buffer, or add storage nodes.");
  }

  static Problem ofStuckReplays(List<Integer> regions, String firstCause) {
    return new Problem(
        true,
        "Writes and reads of " + named("region", regions) + " are blocked.",
        "Region %d cannot replay its unflushed writes: %s."
            .formatted(regions.getFirst(), firstCause),
        "Put the object or a sound log disk back, or follow \"Force a recovery\" in the runbook.");
  }

  static Problem ofNameKeptApart(String name) {
    return new Problem(
        false,
        "Some points are stored as the metric %s, and not under the name before the colons."
            .formatted(name),
        "Another measurement and field already give that name and the"
            + " same labels. The two would overwrite each other.",
        "Rename one of the two at its sender. The selector {__name__=~\".+::.+\"} finds"
            + " all such series.");
  }

  static Problem ofUnstartedTopic(int topic, List<String> down) {
    return new Problem(
        false,
        "Splits wait for the new log topic " + topic + ".",
        "It cannot start without " + named("log node", down) + ".",
        "Start %s again, even on an empty directory. See \"Lost quorum\" in the runbook."
            .formatted(names(down)));
  }

  static Problem ofStorelessLogNodes(List<String> nodes) {
    return new Problem(
        false,
        "The object store is failing for " + named("log node", nodes) + ".",
        "Calls have failed or hung for seconds. A log node needs the store to start, to take a"
            + " replica, and to replace a peer.",
        "Mend the store, or the nodes' network or credentials. Their logs have the error.");
  }

  static Problem ofLogsAside(String node, List<String> logs) {
    return new Problem(
        false,
        "Log node " + node + " keeps points that retention and earlier purges do not reach.",
        "It has set aside " + names(logs) + ", of a history that its topic gave up.",
        "Export what you need with skerry unflushed --aside, and delete data/aside-* in its"
            + " directory.");
  }

  /** Whether a topic serves, but has no quorum of disks that admit new writes. */
  private boolean outOfRoom(TopicView topic) {
    long low = topic.replicas().stream().filter(lowOnDisk::contains).count();
    return !topic.blocked()
        && low > 0
        && 2 * (low + downAmong(topic.replicas()).size()) >= topic.replicas().size();
  }

  private void addFullDisks(List<Problem> found) {
    List<TopicView> full = select(topics, this::outOfRoom, topic -> topic);
    if (full.isEmpty()) {
      return;
    }
    List<String> replicas =
        full.stream().flatMap(topic -> topic.replicas().stream()).distinct().sorted().toList();
    List<String> low = select(replicas, lowOnDisk::contains, id -> id);
    List<String> down = downAmong(replicas);
    found.add(
        new Problem(
            true,
            (full.size() == topics.size()
                    ? "All writes"
                    : "Writes to the regions in "
                        + named("log topic", full.stream().map(TopicView::id).toList()))
                + " wait or are refused.",
            "On %s the disk has under two --disk-reserves free, or finishes no write%s."
                .formatted(
                    named("log node", low),
                    down.isEmpty() ? "" : ", and " + names(down) + " cannot be heard"),
            "Free space on %s%s. Flushes free the log's own share, if the object store is well."
                .formatted(
                    names(low), down.isEmpty() ? "" : ", or start " + names(down) + " again")));
  }

  private void addRegions(List<RegionView> regions, List<Problem> found) {
    List<Integer> leaderless =
        select(
            regions,
            region -> List.of("unassigned", "opening").contains(region.state()),
            RegionView::id);
    if (!leaderless.isEmpty()) {
      boolean anyUp =
          nodes.values().stream()
              .anyMatch(node -> node.role().equals("storage") && node.state().equals("up"));
      found.add(
          new Problem(
              true,
              "Writes and reads of " + named("region", leaderless) + " wait for a leader.",
              anyUp
                  ? "No storage node has finished opening them."
                  : "No storage node is up and well.",
              anyUp
                  ? "A failover takes a few seconds. If this lasts, check the object store and the"
                      + " leaders' logs."
                  : "Start or undrain a storage node, or mend the object store."));
    }
    List<RegionView> held =
        select(regions, region -> region.state().equals("held"), region -> region);
    if (!held.isEmpty()) {
      found.add(
          new Problem(
              true,
              "Reads of "
                  + named("region", held.stream().map(RegionView::id).toList())
                  + " fail. Writes are only logged.",
              "Region %d is held, since %s."
                  .formatted(held.getFirst().id(), held.getFirst().reason()),
              "It is tried again by itself. If it stays held, see why in the logs of those nodes,"
                  + " and give them more heap."));
    }
  }

  private void addSickNodes(List<Problem> found) {
    List<NodeView> sick = sick("storage");
    if (!sick.isEmpty()) {
      found.add(
          new Problem(
              false,
              "The object store is failing for "
                  + named("node", sick.stream().map(NodeView::id).toList())
                  + ".",
              "%s says: %s. Nothing is uploaded from there, so writes stop once the disks are full."
                  .formatted(sick.getFirst().id(), sick.getFirst().reason()),
              "Mend the store, or the nodes' network or credentials. Regions move by themselves to"
                  + " any node that is well."));
    }
  }

  private void addSickGateways(List<Problem> found) {
    List<NodeView> sick = sick("gateway");
    if (!sick.isEmpty()) {
      found.add(
          new Problem(
              true,
              "Writes and reads through "
                  + named("gateway", sick.stream().map(NodeView::id).toList())
                  + " fail for some regions.",
              "%s is sick: %s.".formatted(sick.getFirst().id(), sick.getFirst().reason()),
              "Mend the network between them. Meanwhile a sick gateway is not ready, if another is"
                  + " well."));
    }
  }

  private List<NodeView> sick(String role) {
    return select(
        nodes.values(),
        node -> node.role().equals(role) && node.state().equals("sick"),
        node -> node);
  }

  private void addSlowNodes(List<Problem> found) {
    List<NodeView> slow = select(nodes.values(), node -> node.state().equals("slow"), node -> node);
    if (slow.isEmpty()) {
      return;
    }
    List<String> leading = select(slow, node -> node.leads() > 0, NodeView::id);
    found.add(
        new Problem(
            false,
            "The cluster has set aside slow "
                + named("node", slow.stream().map(NodeView::id).toList())
                + (leading.isEmpty() ? "." : ", but writes still wait for " + names(leading) + "."),
            "%s is slow: %s.".formatted(slow.getFirst().id(), slow.getFirst().reason()),
            "Check the machine's network, disk and CPU limits. A node gets work again once it has"
                + " kept up for a while. Drain it if that keeps failing."));
  }

  private void addFullBuffers(List<Problem> found) {
    if (!slowedByNode.isEmpty()) {
      List<Integer> hot = slowedByNode.values().stream().flatMap(List::stream).sorted().toList();
      found.add(
          new Problem(
              false,
              "Writes to hot " + named("region", hot) + " may be slowed or refused.",
              "Points come faster than they can be flushed or replayed on "
                  + names(List.copyOf(slowedByNode.keySet()))
                  + ", so the heaviest senders are held back.",
              "If this lasts, slow those senders, use a quieter node, or raise --write-buffer or"
                  + " --spill."));
    }
    List<String> full =
        select(
            nodes.values(),
            node ->
                node.bufferBytes() > FULL_SHARE * node.bufferLimit()
                    && slowedByNode.getOrDefault(node.id(), List.of()).size() != 1,
            NodeView::id);
    if (!full.isEmpty()) {
      found.add(
          new Problem(
              true,
              "Writes to " + named("storage node", full) + " wait or are refused.",
              "The write buffer is full, since flushes do not keep up.",
              "Check the object store. If it is well, add storage nodes."));
    }
  }

  private void addThinTopics(List<Problem> found) {
    List<TopicView> thin =
        select(
            topics,
            topic ->
                !topic.blocked()
                    && !topic.starting()
                    && !outOfRoom(topic)
                    && !topic.leader().isEmpty()
                    && topic.inSync().size() < ClusterSpec.REPLICAS,
            topic -> topic);
    if (!thin.isEmpty()) {
      List<String> lagging =
          thin.stream()
              .flatMap(
                  topic -> topic.replicas().stream().filter(id -> !topic.inSync().contains(id)))
              .distinct()
              .sorted()
              .toList();
      List<String> down = downAmong(lagging);
      found.add(
          new Problem(
              false,
              "One more failure could stop writes to "
                  + named("log topic", thin.stream().map(TopicView::id).toList())
                  + ".",
              "Fewer than three replicas are in sync"
                  + (lagging.isEmpty() ? "." : ", for want of " + names(lagging) + "."),
              down.isEmpty()
                  ? "Wait for the replicas to catch up before you restart another log node."
                  : "Start "
                      + names(down)
                      + " again. Otherwise a spare log node takes over; add one if there is"
                      + " none."));
    }
  }

  private void addDownNodes(List<Problem> found) {
    List<String> replicas =
        topics.stream()
            .filter(this::isToldOfWhenShort)
            .flatMap(topic -> topic.replicas().stream())
            .distinct()
            .toList();
    List<String> drained =
        select(nodes.values(), node -> node.reason().equals("drained"), NodeView::id);
    if (!drained.isEmpty()) {
      found.add(
          new Problem(
              false,
              "The cluster still lists %s, which %s drained and stopped."
                  .formatted(named("node", drained), drained.size() == 1 ? "was" : "were"),
              "Purges wait for each listed node, since its disk may hold data.",
              "If a node will not return, take it off the list with POST /admin/nodes/%s/forget."
                  .formatted(drained.size() == 1 ? drained.getFirst() : "ID")));
    }
    List<String> down =
        select(
            nodes.values(),
            node ->
                node.state().equals("down")
                    && !replicas.contains(node.id())
                    && !drained.contains(node.id()),
            NodeView::id);
    if (!down.isEmpty()) {
      boolean one = down.size() == 1;
      found.add(
          new Problem(
              false,
              "The cluster runs without " + named("node", down) + ".",
              "The controller cannot hear from, or the cluster cannot reach, " + names(down) + ".",
              "Start %s again. If %s is gone for good, take it off the list with POST /admin/nodes/%s/forget."
                  .formatted(names(down), one ? "it" : "one", one ? down.getFirst() : "ID")));
    }
  }

  /** No problem names a topic that only awaits its next leader. */
  private boolean isToldOfWhenShort(TopicView topic) {
    return topic.blocked() || !topic.leader().isEmpty() || downAmong(topic.replicas()).size() > 1;
  }

  /** A founder that has never joined is not listed, and counts as down. */
  private List<String> downAmong(List<String> ids) {
    return ids.stream()
        .filter(
            id -> Stream.ofNullable(nodes.get(id)).allMatch(node -> node.state().equals("down")))
        .sorted()
        .toList();
  }

  private static <T, R> List<R> select(
      Collection<T> all, Predicate<T> wanted, Function<T, R> part) {
    return all.stream().filter(wanted).map(part).toList();
  }

  /** Such as "region 3" or "regions 3, 4". */
  static String named(String noun, List<?> ids) {
    return noun + (ids.size() == 1 ? " " : "s ") + names(ids);
  }

  private static String names(List<?> ids) {
    String first = ids.stream().limit(MAX_NAMES).map(String::valueOf).collect(joining(", "));
    return ids.size() > MAX_NAMES ? first + " and " + (ids.size() - MAX_NAMES) + " more" : first;
  }
}
