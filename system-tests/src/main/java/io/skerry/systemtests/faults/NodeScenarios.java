package io.skerry.systemtests.faults;

import static io.skerry.systemtests.faults.Scenario.Expectation.FROZEN_GATEWAY;
import static io.skerry.systemtests.faults.Scenario.Expectation.OUTAGE;
import static io.skerry.systemtests.faults.Scenario.Expectation.RESUMES_IN_10_S;

import io.skerry.systemtests.faults.Scenario.Expectation;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Faults of processes, their disks and the network. The victim always holds a leading role. */
final class NodeScenarios {
  private static final List<String> ROLES = List.of("storage", "log", "controller", "gateway");
  private static final Duration BRIEFLY = Duration.ofSeconds(1);

  /** Long enough for the others to give the victim up, and to go on without it. */
  private static final Duration UNTIL_REPLACED = Duration.ofSeconds(4);

  private final LocalCluster cluster;
  private final Random random;

  private interface Harm {
    void to(NodeProcess victim) throws IOException, InterruptedException;
  }

  NodeScenarios(LocalCluster cluster, Random random) {
    this.cluster = cluster;
    this.random = random;
  }

  List<Scenario> ofProcesses() {
    List<Scenario> all = new ArrayList<>();
    for (String role : ROLES) {
      Expectation frozen = role.equals("gateway") ? FROZEN_GATEWAY : RESUMES_IN_10_S;
      all.add(harming("kill", role, RESUMES_IN_10_S, node -> restart(node, _ -> {})));
      all.add(harming("freeze", role, frozen, NodeScenarios::freeze));
      all.add(harming("wipe", role, RESUMES_IN_10_S, node -> restart(node, NodeProcess::wipe)));
      all.add(harming("roll-back", role, RESUMES_IN_10_S, this::rollBack));
    }
    all.add(harming("lone-copy", "log", OUTAGE, this::leaveOneCopy));
    all.add(new Scenario("kill-all-log", OUTAGE, () -> restartTogether(cluster.nodes("log"))));
    all.add(new Scenario("kill-everything", OUTAGE, () -> restartTogether(cluster.nodes())));
    return all;
  }

  List<Scenario> ofNetwork(Partitions network) {
    List<Scenario> all = new ArrayList<>();
    for (String role : ROLES) {
      Expectation expectation = role.equals("gateway") ? OUTAGE : RESUMES_IN_10_S;
      all.add(cutting("isolate", role, expectation, network, n -> network.isolate(List.of(n))));
    }
    all.add(
        cutting(
            "mute",
            "log",
            RESUMES_IN_10_S,
            network,
            n -> network.cut(List.of(n), cluster.nodes())));
    all.add(
        cutting(
            "cut-from-log",
            "storage",
            RESUMES_IN_10_S,
            network,
            node -> network.cut(cluster.nodes("log"), List.of(node))));
    all.add(
        cutting(
            "minority-with",
            "storage",
            OUTAGE,
            network,
            node -> network.isolate(List.of(node, victim("log"), victim("gateway")))));
    return all;
  }

  private Scenario harming(String verb, String role, Expectation expectation, Harm harm) {
    return new Scenario(verb + "-" + role, expectation, () -> harm.to(victim(role)));
  }

  private Scenario cutting(
      String verb, String role, Expectation expectation, Partitions network, Harm cut) {
    return harming(
        verb,
        role,
        expectation,
        node -> {
          cut.to(node);
          Thread.sleep(UNTIL_REPLACED);
          network.heal();
        });
  }

  private NodeProcess victim(String role) throws IOException {
    return switch (role) {
      case "controller" -> cluster.activeController();
      case "log" -> cluster.topicLeader(0);
      case "storage" -> {
        var regions = cluster.client().get("/admin/regions");
        yield cluster.node(
            regions.path(random.nextInt(regions.size())).path("leader").asString(""));
      }
      default -> cluster.nodes(role).get(random.nextInt(cluster.nodes(role).size()));
    };
  }

  private static void freeze(NodeProcess node) throws IOException, InterruptedException {
    node.freeze();
    Thread.sleep(UNTIL_REPLACED);
    node.thaw();
  }

  private static void restart(NodeProcess node, Harm whileDown)
      throws IOException, InterruptedException {
    node.kill();
    whileDown.to(node);
    Thread.sleep(BRIEFLY);
    node.start();
  }

  private void rollBack(NodeProcess node) throws IOException, InterruptedException {
    node.snapshot();
    Thread.sleep(BRIEFLY);
    restart(node, NodeProcess::rollBack);
  }

  /**
   * Lets two replicas acknowledge writes that the third never saw, then wipes one of the two and
   * freezes the other. If the empty one and the stale one formed a majority, those writes were
   * lost.
   */
  private void leaveOneCopy(NodeProcess leader) throws IOException, InterruptedException {
    List<NodeProcess> others = new ArrayList<>(cluster.nodes("log"));
    others.remove(leader);
    NodeProcess stale = others.getFirst();
    NodeProcess holder = others.getLast();
    stale.freeze();
    Thread.sleep(UNTIL_REPLACED);
    holder.freeze();
    restart(leader, NodeProcess::wipe);
    stale.thaw();
    Thread.sleep(UNTIL_REPLACED.multipliedBy(2));
    holder.thaw();
  }

  private static void restartTogether(List<NodeProcess> nodes)
      throws IOException, InterruptedException {
    nodes.forEach(NodeProcess::sendKill);
    for (NodeProcess node : nodes) {
      node.kill();
    }
    for (NodeProcess node : nodes) {
      node.start();
    }
  }
}
