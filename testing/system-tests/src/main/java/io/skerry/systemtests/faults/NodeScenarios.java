package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.INVISIBLE;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Event;
import io.skerry.systemtests.history.Expectation;
import io.skerry.systemtests.history.History;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Faults of processes, their disks and the network. The victim always holds a leading role. */
final class NodeScenarios {
  private static final List<String> ROLES = List.of("storage", "log", "controller", "gateway");
  private static final Duration BRIEFLY = Duration.ofSeconds(1);

  /** Long enough for the others to give the victim up, and to go on without it. */
  private static final Duration UNTIL_REPLACED = Duration.ofSeconds(3);

  /** Only a gateway that is away for longer than the limit shows whether it stops the others. */
  private static final Duration PAST_THE_LIMIT = Duration.ofSeconds(12);

  private static final int SMALLEST_DATA_FILE = 1024;

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Random random;

  private interface Harm {
    void to(NodeProcess victim) throws IOException, InterruptedException;
  }

  NodeScenarios(LocalCluster cluster, Recorder recorder, Random random) {
    this.recorder = recorder;
    this.cluster = cluster;
    this.random = random;
  }

  List<Scenario> ofProcesses() {
    List<Scenario> all = new ArrayList<>();
    for (String role : ROLES) {
      all.add(harming("kill", role, RESUMES_IN_10_S, node -> restart(node, _ -> {})));
      all.add(harming("freeze", role, RESUMES_IN_10_S, this::freeze));
      all.add(harming("wipe", role, RESUMES_IN_10_S, node -> restart(node, NodeProcess::wipe)));
      all.add(harming("roll-back", role, RESUMES_IN_10_S, this::rollBack));
    }
    all.add(new Scenario("kill-all-controllers", RESUMES_IN_10_S, this::doWithoutControllers));
    for (String role : List.of("storage", "log")) {
      all.add(harming("terminate", role, INVISIBLE, NodeScenarios::terminate));
      all.add(harming("corrupt", role, RESUMES_IN_10_S, node -> restart(node, this::corrupt)));
    }
    return all;
  }

  List<Scenario> ofNetwork(Partitions network) {
    List<Scenario> all = new ArrayList<>();
    for (String role : ROLES) {
      all.add(cutting("isolate", role, network, n -> network.isolate(List.of(n))));
    }
    all.add(cutting("mute", "log", network, n -> network.cut(List.of(n), cluster.nodes())));
    all.add(
        cutting(
            "deafen",
            "gateway",
            network,
            node -> network.cut(cluster.nodes("storage"), List.of(node))));
    all.add(
        cutting(
            "cut-from-log",
            "storage",
            network,
            node -> network.cut(cluster.nodes("log"), List.of(node))));
    all.add(
        cutting(
            "cut-from-gateways",
            "storage",
            network,
            node -> network.cut(cluster.nodes("gateway"), List.of(node))));
    all.add(
        harming(
            "minority-with",
            "storage",
            RESUMES_IN_10_S,
            node -> {
              NodeProcess gateway = victim("gateway");
              cutOff(gateway, network, _ -> network.isolate(List.of(node, victim("log"), gateway)));
            }));
    for (int one = 0; one < ROLES.size(); one++) {
      for (String other : ROLES.subList(one, ROLES.size())) {
        all.addAll(cuttingOneLink(ROLES.get(one), other, network));
      }
    }
    return all;
  }

  /** Named as in {@code link-log-to-storage} for one way, and with {@code and} for both. */
  private List<Scenario> cuttingOneLink(String one, String other, Partitions network) {
    if (one.equals("gateway")) {
      return List.of();
    }
    List<Scenario> all = new ArrayList<>();
    all.add(cuttingOneLink(one, other, true, network));
    all.add(cuttingOneLink(one, other, false, network));
    if (!one.equals(other)) {
      all.add(cuttingOneLink(other, one, false, network));
    }
    return all;
  }

  private Scenario cuttingOneLink(String from, String to, boolean bothWays, Partitions network) {
    return harming(
        "link-" + from + (bothWays ? "-and" : "-to"),
        to,
        RESUMES_IN_10_S,
        receiver -> {
          List<NodeProcess> senders =
              from.equals(to)
                  ? cluster.nodes(from).stream().filter(n -> !n.equals(receiver)).limit(1).toList()
                  : List.of(victim(from));
          network.cut(senders, List.of(receiver));
          if (bothWays) {
            network.cut(List.of(receiver), senders);
          }
          // A writer may succeed over other links, so only a cut that outlasts the limit shows one
          // that is stuck.
          Thread.sleep(Duration.ofSeconds(9));
          recorder.endure(UNTIL_REPLACED);
          network.heal();
        });
  }

  private Scenario harming(String verb, String role, Expectation expectation, Harm harm) {
    return new Scenario(verb + "-" + role, expectation, () -> harm.to(victim(role)));
  }

  private Scenario cutting(String verb, String role, Partitions network, Harm cut) {
    return harming(verb, role, RESUMES_IN_10_S, node -> cutOff(node, network, cut));
  }

  private void cutOff(NodeProcess node, Partitions network, Harm cut)
      throws IOException, InterruptedException {
    takeAway(node, cut, _ -> network.heal(), /* frozen= */ false);
  }

  NodeProcess victim(String role) throws IOException {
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

  private void freeze(NodeProcess node) throws IOException, InterruptedException {
    takeAway(node, NodeProcess::freeze, NodeProcess::thaw, /* frozen= */ true);
  }

  private void takeAway(NodeProcess node, Harm begin, Harm end, boolean frozen)
      throws IOException, InterruptedException {
    if (!node.role().equals("gateway")) {
      begin.to(node);
      recorder.endure(UNTIL_REPLACED);
      end.to(node);
      return;
    }
    History history = recorder.history();
    for (Duration time : List.of(UNTIL_REPLACED.multipliedBy(frozen ? 1 : 2), PAST_THE_LIMIT)) {
      long since = history.now();
      begin.to(node);
      Thread.sleep(time);
      end.to(node);
      history.add(new Event.Away(node.url(), since, history.now(), frozen));
      cluster.awaitHealthy();
      recorder.awaitWrites();
    }
  }

  private void restart(NodeProcess node, Harm whileDown) throws IOException, InterruptedException {
    node.kill();
    whileDown.to(node);
    recorder.endure(BRIEFLY);
    node.start();
  }

  private void doWithoutControllers() throws IOException, InterruptedException {
    for (NodeProcess controller : cluster.nodes("controller")) {
      controller.kill();
    }
    recorder.endure(UNTIL_REPLACED);
    for (NodeProcess controller : cluster.nodes("controller")) {
      controller.start();
    }
  }

  /** SIGTERM makes a node hand its work over before it stops. */
  private static void terminate(NodeProcess node) throws IOException, InterruptedException {
    node.terminate();
    node.start();
  }

  private void rollBack(NodeProcess node) throws IOException, InterruptedException {
    node.snapshot();
    Thread.sleep(BRIEFLY);
    restart(node, NodeProcess::rollBack);
  }

  /** Overwrites a few bytes near the start of each of the node's files. */
  private void corrupt(NodeProcess node) throws IOException {
    try (Stream<Path> paths = Files.walk(node.dir())) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
          if (file.size() > SMALLEST_DATA_FILE) {
            ByteBuffer noise = ByteBuffer.allocate(Long.BYTES).putLong(0, random.nextLong());
            file.write(noise, random.nextLong(Math.min(file.size(), 1 << 20) - Long.BYTES));
          }
        }
      }
    }
  }
}
