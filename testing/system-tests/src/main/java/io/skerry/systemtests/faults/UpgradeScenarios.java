package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.INVISIBLE;
import static io.skerry.systemtests.history.Expectation.OUTAGE;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * The runbook's upgrades, rolling and by a full stop, of a cluster that an earlier release started.
 */
final class UpgradeScenarios {
  /** A large cluster is mixed for long enough that its new nodes flush, and that one fails. */
  private static final Duration MIXED = Duration.ofSeconds(10);

  private final LocalCluster cluster;
  private final Recorder recorder;

  UpgradeScenarios(LocalCluster cluster, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
  }

  List<Scenario> all() {
    List<NodeProcess> storage = cluster.nodes("storage");
    return List.of(
        new Scenario("upgrade-log", INVISIBLE, () -> upgrade(cluster.nodes("log"))),
        new Scenario("upgrade-first-storage", INVISIBLE, () -> upgrade(storage.subList(0, 1))),
        new Scenario("upgrade-mixed-flush", INVISIBLE, this::flushWhileMixed),
        new Scenario("upgrade-mixed-kill", RESUMES_IN_10_S, () -> kill(storage.getFirst())),
        new Scenario(
            "upgrade-other-storage", INVISIBLE, () -> upgrade(storage.subList(1, storage.size()))),
        new Scenario("upgrade-controller", INVISIBLE, () -> upgrade(cluster.nodes("controller"))),
        new Scenario("upgrade-gateway", RESUMES_IN_10_S, () -> upgrade(cluster.nodes("gateway"))),
        new Scenario("full-stop-upgrade", OUTAGE, this::stopAndUpgrade));
  }

  private static void upgrade(List<NodeProcess> nodes) throws IOException, InterruptedException {
    for (NodeProcess node : nodes) {
      node.terminate();
      node.useThisRelease();
      node.start();
      node.awaitReady();
    }
  }

  private void stopAndUpgrade() throws IOException, InterruptedException {
    for (String role : List.of("gateway", "controller", "storage", "log")) {
      cluster.nodes(role).forEach(NodeProcess::sendTerminate);
      for (NodeProcess node : cluster.nodes(role)) {
        node.terminate();
      }
    }
    for (NodeProcess node : cluster.nodes()) {
      node.useThisRelease();
      node.start();
    }
  }

  private void flushWhileMixed() throws IOException, InterruptedException {
    Thread.sleep(MIXED);
    cluster.client().open("POST", "/admin/flush").close();
    Thread.sleep(MIXED);
  }

  private void kill(NodeProcess upgraded) throws IOException, InterruptedException {
    upgraded.kill();
    recorder.endure(MIXED);
    upgraded.start();
  }
}
