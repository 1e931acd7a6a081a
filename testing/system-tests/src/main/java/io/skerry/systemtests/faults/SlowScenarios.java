package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.BYSTANDER;

import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import tools.jackson.databind.JsonNode;

/**
 * A node limps, and never for so long that it counts as down. No write may fail, and the node must
 * be named and lose its work, while no healthy node is set aside.
 */
final class SlowScenarios {
  private static final Duration STOPPED = Duration.ofMillis(640);
  private static final Duration RUNNING = Duration.ofMillis(60);
  private static final int LOSS_PERCENT = 10;
  private static final Duration UNTIL_SET_ASIDE = Duration.ofSeconds(10);
  private static final Duration AFTERWARDS = Duration.ofSeconds(5);
  private static final Duration GLANCE = Duration.ofMillis(200);

  private final LocalCluster cluster;
  private final Audit audit;
  private final NodeScenarios victims;

  SlowScenarios(LocalCluster cluster, Audit audit, Random random) {
    this.cluster = cluster;
    this.audit = audit;
    victims = new NodeScenarios(cluster, audit.recorder(), random);
  }

  List<Scenario> ofProcesses() {
    return List.of(
        new Scenario("stutter-storage", BYSTANDER, () -> stutter(victims.victim("storage"))),
        new Scenario("stutter-log", BYSTANDER, () -> stutter(victims.victim("log"))));
  }

  List<Scenario> ofNetwork(Partitions network) {
    return List.of(
        new Scenario("lossy-storage", BYSTANDER, () -> lose(network, victims.victim("storage"))),
        new Scenario("lossy-log", BYSTANDER, () -> lose(network, victims.victim("log"))));
  }

  private void stutter(NodeProcess node) throws Exception {
    AtomicBoolean over = new AtomicBoolean();
    Future<Boolean> limping =
        Background.call(
            () -> {
              while (!over.get()) {
                node.freeze();
                Thread.sleep(STOPPED);
                node.thaw();
                Thread.sleep(RUNNING);
              }
              return true;
            });
    try {
      audit.refusingNothing(() -> watch(node));
    } finally {
      over.set(true);
      limping.get();
    }
  }

  private void lose(Partitions network, NodeProcess node) throws Exception {
    network.lose(node, LOSS_PERCENT);
    try {
      audit.refusingNothing(() -> watch(node));
    } finally {
      network.heal();
    }
  }

  private void watch(NodeProcess node) throws IOException, InterruptedException {
    long began = System.nanoTime();
    while (!slowNodes().contains(node.id()) || leadsAnything(node)) {
      if (System.nanoTime() - began > UNTIL_SET_ASIDE.toNanos()) {
        throw new AssertionError(node + " was not set aside: " + slowNodes() + " are slow");
      }
      Thread.sleep(GLANCE);
    }
    System.out.printf("  %s was set aside in %.1f s%n", node, (System.nanoTime() - began) / 1e9);
    Thread.sleep(AFTERWARDS);
    if (!slowNodes().equals(List.of(node.id()))) {
      throw new AssertionError("only " + node + " is slow, but " + slowNodes() + " are set aside");
    }
  }

  private List<String> slowNodes() throws IOException {
    return cluster
        .client()
        .get("/admin/nodes")
        .valueStream()
        .filter(node -> node.path("state").asString("").equals("slow"))
        .map(node -> node.path("id").asString())
        .toList();
  }

  private boolean leadsAnything(NodeProcess node) throws IOException {
    JsonNode led =
        cluster.client().get(node.role().equals("log") ? "/admin/topics" : "/admin/regions");
    return led.valueStream().anyMatch(each -> each.path("leader").asString("").equals(node.id()));
  }
}
