package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.INVISIBLE;
import static io.skerry.systemtests.history.Expectation.OUTAGE;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The runbook's upgrades, rolling and by a full stop, of a cluster that an earlier release started.
 */
final class UpgradeScenarios {
  private final LocalCluster cluster;
  private final Recorder recorder;
  private final String earlier;
  private final String later;
  private final Duration mixed;

  /**
   * Takes the {@code bin/skerry} of both releases.
   *
   * @param mixed how long each step leaves the two releases side by side
   */
  UpgradeScenarios(
      LocalCluster cluster, Recorder recorder, String earlier, String later, Duration mixed) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.earlier = earlier;
    this.later = later;
    this.mixed = mixed;
  }

  /** In order: half way, back again, then all the way. */
  List<Scenario> all() {
    // The first of each role, so that every protocol has both releases at its ends.
    List<NodeProcess> first =
        Stream.of("log", "storage", "controller")
            .map(role -> cluster.nodes(role).getFirst())
            .toList();
    List<NodeProcess> gateway = cluster.nodes("gateway").subList(0, 1);
    return List.of(
        new Scenario("upgrade-half", INVISIBLE, () -> restart(first, later)),
        new Scenario("upgrade-half-gateway", RESUMES_IN_10_S, () -> restart(gateway, later)),
        new Scenario("upgrade-mixed-flush", INVISIBLE, this::flushWhileMixed),
        new Scenario("upgrade-mixed-kill", RESUMES_IN_10_S, () -> kill(first.get(1))),
        new Scenario("upgrade-rollback-gateway", RESUMES_IN_10_S, () -> restart(gateway, earlier)),
        new Scenario("upgrade-rollback", INVISIBLE, () -> restart(first.reversed(), earlier)),
        new Scenario("upgrade-log", INVISIBLE, () -> upgrade("log")),
        new Scenario("upgrade-storage", INVISIBLE, () -> upgrade("storage")),
        new Scenario("upgrade-controller", INVISIBLE, () -> upgrade("controller")),
        new Scenario("upgrade-gateway", RESUMES_IN_10_S, () -> upgrade("gateway")),
        new Scenario(
            "upgrade-finalize", INVISIBLE, () -> cluster.client().post("/admin/upgrade/finalize")),
        new Scenario("full-stop-upgrade", OUTAGE, this::stopAndUpgrade));
  }

  private void upgrade(String role) throws IOException, InterruptedException {
    restart(cluster.nodes(role), later);
  }

  static void restart(List<NodeProcess> nodes, String release)
      throws IOException, InterruptedException {
    for (NodeProcess node : nodes) {
      node.terminate();
      node.useRelease(release);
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
      node.useRelease(later);
      node.start();
    }
  }

  /** Has the upgraded storage node write files and manifests, which the others must then read. */
  private void flushWhileMixed() throws IOException, InterruptedException {
    NodeProcess upgraded = cluster.nodes("storage").getFirst();
    Await.until(
        "the upgraded node leads a region", () -> !cluster.regionsLedBy(upgraded).isEmpty());
    Thread.sleep(mixed);
    cluster.client().open("POST", "/admin/flush").close();
    Thread.sleep(mixed);
  }

  private void kill(NodeProcess upgraded) throws IOException, InterruptedException {
    upgraded.kill();
    recorder.endure(mixed);
    upgraded.start();
  }
}
