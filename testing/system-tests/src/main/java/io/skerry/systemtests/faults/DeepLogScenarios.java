package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.BYSTANDER;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Nodes fail once each of many regions has thousands of tiny entries that only the log holds. No
 * write may be refused while they are replayed, and reads must go on.
 */
final class DeepLogScenarios {
  private static final int ZONES = 3;
  private static final Duration DEEPENING = Duration.ofMinutes(2);
  private static final Duration DOWN = Duration.ofSeconds(12);

  private final LocalCluster cluster;
  private final Audit audit;
  private final Recorder recorder;

  DeepLogScenarios(LocalCluster cluster, Audit audit) {
    this.cluster = cluster;
    this.audit = audit;
    recorder = audit.recorder();
  }

  List<Scenario> all() {
    return List.of(
        scenario("deepen", this::deepen),
        scenario("deep-kill-third-of-storage", () -> killForAWhile(zoneOf("storage", 0))),
        scenario("deep-kill-log", () -> killForAWhile(List.of(cluster.topicLeader(0)))),
        scenario("deep-freeze-zone", this::freezeZone),
        scenario("deep-wipe-log-and-kill-storage", this::replayBesideRebuilding));
  }

  private Scenario scenario(String name, Scenario.Action action) {
    return new Scenario(name, BYSTANDER, () -> audit.refusingNothing(action));
  }

  private void deepen() throws IOException, InterruptedException {
    Thread.sleep(DEEPENING);
    double retained =
        cluster
            .client()
            .get("/admin/topics")
            .valueStream()
            .mapToDouble(topic -> topic.path("retained_bytes").asDouble())
            .sum();
    System.out.printf("  the log holds %.0f MB%n", retained / 1e6);
  }

  private void killForAWhile(List<NodeProcess> nodes) throws IOException, InterruptedException {
    nodes.forEach(NodeProcess::sendKill);
    recorder.endure(DOWN);
    OutageScenarios.restartTogether(nodes);
  }

  /** Takes the log leader, a third of the storage nodes and the active controller. */
  private void freezeZone() throws IOException, InterruptedException {
    List<NodeProcess> zone = new ArrayList<>(zoneOf("storage", 1));
    zone.add(cluster.topicLeader(0));
    zone.add(cluster.activeController());
    for (NodeProcess node : zone) {
      node.freeze();
    }
    try {
      recorder.endure(DOWN);
    } finally {
      for (NodeProcess node : zone) {
        node.thaw();
      }
    }
  }

  /** Replays may ask any replica, and one of them now lacks the entries that it is fetching. */
  private void replayBesideRebuilding() throws IOException, InterruptedException {
    NodeProcess log = cluster.topicLeader(0);
    log.kill();
    log.wipe();
    log.start();
    Thread.sleep(Duration.ofSeconds(2));
    killForAWhile(zoneOf("storage", 2));
  }

  private List<NodeProcess> zoneOf(String role, int zone) {
    List<NodeProcess> nodes = cluster.nodes(role);
    return IntStream.range(0, nodes.size())
        .filter(index -> index % ZONES == zone)
        .mapToObj(nodes::get)
        .toList();
  }
}
