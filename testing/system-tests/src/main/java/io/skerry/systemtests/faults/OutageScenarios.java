package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.MEMORY_PRESSURE;
import static io.skerry.systemtests.history.Expectation.OUTAGE;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.bench.check.Verdict;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;

/** Faults under which a cluster has to stop taking writes, and then recover unaided. */
final class OutageScenarios {
  private static final Duration A_WHILE = Duration.ofSeconds(4);

  /** Longer than a gateway may hold a write. */
  private static final Duration TOO_LONG = Duration.ofSeconds(31);

  private final LocalCluster cluster;

  OutageScenarios(LocalCluster cluster) {
    this.cluster = cluster;
  }

  List<Scenario> all() {
    return List.of(
        new Scenario("lone-copy", OUTAGE, this::leaveOneCopy),
        new Scenario("lone-copy-restart", OUTAGE, this::restartWithOneCopy),
        new Scenario("kill-all-log", OUTAGE, () -> restartTogether(cluster.nodes("log"))),
        new Scenario("kill-everything", OUTAGE, () -> restartTogether(cluster.nodes())),
        new Scenario("fill-memory", MEMORY_PRESSURE, this::fillMemory));
  }

  /**
   * Lets two replicas acknowledge writes that the third never saw, then wipes one of the two and
   * freezes the other. If the empty one and the stale one formed a majority, those writes were
   * lost.
   */
  private void leaveOneCopy() throws IOException, InterruptedException {
    NodeProcess wiped = cluster.topicLeader(0);
    List<NodeProcess> others = new ArrayList<>(cluster.nodes("log"));
    others.remove(wiped);
    NodeProcess stale = others.getFirst();
    NodeProcess holder = others.getLast();
    stale.freeze();
    Thread.sleep(A_WHILE);
    holder.freeze();
    wiped.kill();
    wiped.wipe();
    wiped.start();
    stale.thaw();
    Thread.sleep(TOO_LONG);
    holder.thaw();
  }

  /** As above, but all three start together, so that any of them may win the election. */
  private void restartWithOneCopy() throws IOException, InterruptedException {
    NodeProcess wiped = cluster.topicLeader(0);
    List<NodeProcess> logs = cluster.nodes("log");
    logs.get((logs.indexOf(wiped) + 1) % logs.size()).kill();
    Thread.sleep(A_WHILE.dividedBy(2));
    logs.forEach(NodeProcess::sendKill);
    wiped.kill();
    wiped.wipe();
    restartTogether(logs);
  }

  static void restartTogether(List<NodeProcess> nodes) throws IOException, InterruptedException {
    nodes.forEach(NodeProcess::sendKill);
    for (NodeProcess node : nodes) {
      node.kill();
    }
    for (NodeProcess node : nodes) {
      node.start();
    }
  }

  /** With the default of {@code --spill}, refusals would take hours. */
  private boolean hasLargeSpill() throws IOException {
    return cluster.nodes("storage").getFirst().metric("skerry_storage_spilled_bytes") > 16 << 20;
  }

  /** Takes the object store away, so that nothing can be uploaded, and writes until refused. */
  private void fillMemory() throws Exception {
    Path store = cluster.dataDir().resolve("store").toRealPath();
    Path away = store.resolveSibling("store-away");
    Bench flood = cluster.bench("--series 50k --shuffled --no-retry --no-flush --duration 1h");
    Files.move(store, away);
    Future<Report> flooding = Background.call(flood::write);
    try {
      Await.until(
          "writes are refused",
          () -> flood.tally().statuses().containsKey("503") || hasLargeSpill());
      Thread.sleep(A_WHILE);
    } finally {
      flood.stop();
      Files.move(away, store);
    }
    Report report = flooding.get();
    Verdict verdict = flood.check();
    System.out.printf("  the flood got %s; %s%n", report.statuses(), verdict.text());
    if (!verdict.passed() || !Set.of("204", "503").containsAll(report.statuses().keySet())) {
      throw new AssertionError("memory pressure left a trace or a doubt: " + report.firstErrors());
    }
  }
}
