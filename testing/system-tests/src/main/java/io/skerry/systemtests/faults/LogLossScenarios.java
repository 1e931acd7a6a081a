package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.OUTAGE;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_5_S;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * A log node is dead, and a second one fails too, later or at once. Both hold topic 0, which the
 * controller itself needs.
 */
final class LogLossScenarios {
  private static final int ZONES = 3;
  private static final Duration BEFORE_RESTART = Duration.ofSeconds(5);
  private static final Duration BEFORE_SECOND_LOSS = Duration.ofSeconds(10);

  private final LocalCluster cluster;
  private final Recorder recorder;

  private enum Disk {
    GOOD,
    OLD,
    EMPTY
  }

  private interface Harm {
    void to(NodeProcess node) throws IOException, InterruptedException;
  }

  private record Two(NodeProcess dead, NodeProcess restarted) {}

  LogLossScenarios(LocalCluster cluster, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
  }

  List<Scenario> ofRestarts() {
    return List.of(
        new Scenario("dead-log-and-restart", RESUMES_IN_5_S, () -> besideDead(Disk.GOOD)),
        new Scenario("dead-log-and-roll-back", RESUMES_IN_5_S, () -> besideDead(Disk.OLD)),
        new Scenario("dead-log-and-wipe", RESUMES_IN_5_S, () -> besideDead(Disk.EMPTY)),
        new Scenario("two-logs-crash", RESUMES_IN_5_S, this::crashTwo),
        new Scenario("two-logs-and-lost-disk", RESUMES_IN_10_S, this::loseDiskOfOne),
        new Scenario("two-logs-and-old-disk", OUTAGE, () -> awaitTheDead(NodeProcess::rollBack)),
        new Scenario("two-logs-and-empty-disk", OUTAGE, () -> awaitTheDead(NodeProcess::wipe)),
        new Scenario("two-logs-and-reboot", OUTAGE, () -> awaitTheDead(Reboots::loseMarker)));
  }

  /** These need two log nodes for each zone. */
  List<Scenario> withSpares() {
    return List.of(
        new Scenario("lose-zone-and-restart-log", RESUMES_IN_10_S, this::loseZone),
        new Scenario("lose-two-logs", RESUMES_IN_10_S, this::loseTwo));
  }

  private void besideDead(Disk disk) throws IOException, InterruptedException {
    NodeProcess dead = cluster.topicLeader(0);
    dead.kill();
    Thread.sleep(BEFORE_RESTART);
    restart(cluster.topicLeader(0), disk);
    dead.start();
  }

  private void crashTwo() throws IOException, InterruptedException {
    Two two = killTwo();
    two.restarted.start();
    recorder.endure(Duration.ofSeconds(1));
    two.restarted.awaitReady();
    two.dead.start();
  }

  private void loseDiskOfOne() throws IOException, InterruptedException {
    Two two = killTwo();
    Reboots.loseMarker(two.restarted);
    two.restarted.start();
    cluster.client().open("POST", "/admin/nodes/" + two.dead.id() + "/lost-disk").close();
    recorder.endure(Duration.ofSeconds(1));
    two.restarted.awaitReady();
    two.dead.wipe();
    two.dead.start();
  }

  private void awaitTheDead(Harm harm) throws IOException, InterruptedException {
    Two two = killTwo();
    harm.to(two.restarted);
    int before = two.restarted.output().length();
    two.restarted.start();
    Await.until(
        two.restarted + " waits for " + two.dead,
        () -> two.restarted.output().substring(before).contains("lost-disk " + two.dead.id()));
    two.dead.start();
  }

  /** Topic 0's leader and a follower, of whose directory there is a copy from a second before. */
  private Two killTwo() throws IOException, InterruptedException {
    NodeProcess leader = cluster.topicLeader(0);
    NodeProcess follower =
        cluster.nodes("log").stream().filter(it -> !it.equals(leader)).findFirst().orElseThrow();
    follower.snapshot();
    Thread.sleep(Duration.ofSeconds(1));
    cluster.awaitHealthy();
    leader.sendKill();
    follower.kill();
    leader.kill();
    return new Two(leader, follower);
  }

  private void restart(NodeProcess node, Disk disk) throws IOException, InterruptedException {
    if (disk == Disk.OLD) {
      node.snapshot();
      Thread.sleep(Duration.ofSeconds(1));
    }
    node.kill();
    switch (disk) {
      case GOOD -> Reboots.loseMarker(node);
      case OLD -> node.rollBack();
      case EMPTY -> node.wipe();
    }
    node.start();
    recorder.endure(Duration.ofSeconds(1));
    node.awaitReady();
  }

  /** The two come back empty, and only once every topic has three copies without them. */
  private void loseTwo() throws IOException, InterruptedException {
    NodeProcess first = cluster.topicLeader(0);
    first.kill();
    Thread.sleep(BEFORE_SECOND_LOSS);
    NodeProcess second = cluster.topicLeader(0);
    second.kill();
    List<NodeProcess> lost = List.of(first, second);
    awaitReplacementOf(lost);
    for (NodeProcess node : lost) {
      node.wipe();
      node.start();
    }
  }

  /**
   * Freezes every third log and storage node, and the active controller, until their replicas have
   * been replaced. A new cluster has one replica of each topic among those.
   */
  private void loseZone() throws IOException, InterruptedException {
    List<NodeProcess> zone = new ArrayList<>(List.of(cluster.activeController()));
    for (String role : List.of("log", "storage")) {
      List<NodeProcess> nodes = cluster.nodes(role);
      IntStream.range(0, nodes.size())
          .filter(index -> index % ZONES == 0)
          .forEach(index -> zone.add(nodes.get(index)));
    }
    Set<String> ids = idsOf(zone);
    if (topics().valueStream().anyMatch(topic -> replicasAmong(topic, ids) > 1)) {
      throw new IOException("the replicas have moved, so this must run first on a new cluster");
    }
    for (NodeProcess node : zone) {
      node.freeze();
    }
    try {
      recorder.endure(BEFORE_RESTART);
      restart(cluster.topicLeader(0), Disk.GOOD);
      awaitReplacementOf(zone);
    } finally {
      for (NodeProcess node : zone) {
        node.thaw();
      }
    }
  }

  private void awaitReplacementOf(List<NodeProcess> lost) throws InterruptedException {
    Set<String> ids = idsOf(lost);
    Await.until(
        "every topic has three copies without " + ids,
        () ->
            topics()
                .valueStream()
                .allMatch(
                    topic -> topic.path("in_sync").size() == 3 && replicasAmong(topic, ids) == 0));
  }

  private JsonNode topics() throws IOException {
    return cluster.client().get("/admin/topics");
  }

  private static Set<String> idsOf(List<NodeProcess> nodes) {
    return nodes.stream().map(NodeProcess::id).collect(Collectors.toSet());
  }

  private static long replicasAmong(JsonNode topic, Set<String> ids) {
    return topic
        .path("replicas")
        .valueStream()
        .map(JsonNode::asString)
        .filter(ids::contains)
        .count();
  }
}
