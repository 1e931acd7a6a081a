package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.history.Promise;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** One node has a wrong flag, a wrong clock or a twin. Afterwards everything is read. */
final class RogueScenarios {
  private static final Duration A_WHILE = Duration.ofSeconds(3);

  /** Longer than retention takes to advance its cutoff. */
  private static final Duration UNTIL_EXPIRY = Duration.ofSeconds(20);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final NodeScenarios nodes;

  RogueScenarios(LocalCluster cluster, Recorder recorder, Random random) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.nodes = new NodeScenarios(cluster, recorder, random);
  }

  List<Scenario> all() {
    List<Scenario> all = new ArrayList<>();
    for (String role : List.of("storage", "log", "controller")) {
      all.add(new Scenario("twin-" + role, RESUMES_IN_10_S, () -> twin(nodes.victim(role))));
    }
    all.add(new Scenario("wrong-flags", RESUMES_IN_10_S, this::wrongFlags));
    all.add(new Scenario("wrong-clock-storage", RESUMES_IN_10_S, () -> wrongClock("storage")));
    all.add(
        new Scenario("wrong-clock-controller", RESUMES_IN_10_S, () -> wrongClock("controller")));
    return all;
  }

  /** A paused node is started again elsewhere, and then wakes. */
  private void twin(NodeProcess node) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(node.command());
    set(command, "--dir", node.dir() + "-twin-" + node.pid());
    set(command, "--listen", "127.0.0.1:" + Programs.freePort());
    set(command, "--peer-listen", "127.0.0.1:" + Programs.freePort());
    StoreClient twinClient =
        new StoreClient(
            List.of(URI.create("http://" + command.get(command.indexOf("--listen") + 1))), null);
    node.freeze();
    try (var twin = Programs.start(cluster.dataDir().resolve(node.id() + "-twin.log"), command)) {
      Await.until(
          "the twin is ready",
          () -> {
            twin.checkAlive();
            twinClient.open("GET", "/ready").close();
            return true;
          });
      recorder.endure(A_WHILE);
      node.thaw();
      Await.until("the replaced " + node + " has exited", () -> !node.isAlive());
      recorder.endure(A_WHILE);
    } finally {
      node.kill();
      node.start();
    }
    recorder.readAll(Promise.NO_NODE_DESTROYS, cluster.client());
  }

  /** The recorded points are two hours old. A node may refuse to start with such flags. */
  private void wrongFlags() throws IOException, InterruptedException {
    NodeProcess node = nodes.victim("storage");
    List<String> hasty = new ArrayList<>(node.command());
    set(hasty, "--flush-age", "1s");
    set(hasty, "--deletion-delay", "1s");
    List<String> forgetful = new ArrayList<>(hasty);
    forgetful.add("--retention=1m");
    for (List<String> command : List.of(forgetful, hasty)) {
      node.kill();
      node.startInstead(command);
      Await.until(node + " leads or has exited", () -> !node.isAlive() || leadsSome(node));
      flushFor(A_WHILE);
    }
    restartAndReadAll(node);
  }

  /** Retention is set to a little more than the age of the load's late data, with no grace. */
  private void wrongClock(String role) throws IOException, InterruptedException {
    NodeProcess node = nodes.victim(role);
    cluster.client().post("/admin/retention?period=5h&grace=1s&confirm=true");
    List<String> command = new ArrayList<>(NodeProcess.TEN_YEARS_AHEAD);
    command.addAll(node.command());
    node.kill();
    node.startInstead(command);
    cluster.awaitHealthy();
    if (!node.output().contains(Year.now(ZoneOffset.UTC).plusYears(10) + "-")) {
      throw new IOException("the clock of " + node + " is not wrong: is libfaketime installed?");
    }
    if (role.equals("storage")) {
      Await.until(node + " leads", () -> leadsSome(node));
    } else if (!cluster.activeController().equals(node)) {
      NodeProcess other = cluster.activeController();
      other.kill();
      Await.until(node + " is active", () -> cluster.activeController().equals(node));
      other.start();
    }
    flushFor(UNTIL_EXPIRY);
    restartAndReadAll(node);
    Await.until(
        "points are kept for good again",
        () -> cluster.client().post("/admin/retention?period=forever").isObject());
  }

  /** The load's moves go to the node that leads the fewest regions. */
  private boolean leadsSome(NodeProcess node) throws IOException {
    return cluster.regionsLedBy(node).size() > 2;
  }

  /** Flushes bring merges, which is where points are dropped for good. */
  private void flushFor(Duration time) throws InterruptedException {
    long endNanos = System.nanoTime() + time.toNanos();
    Await.until(
        "the flushes are done",
        () -> {
          cluster.client().open("POST", "/admin/flush").close();
          Thread.sleep(Duration.ofSeconds(1));
          return System.nanoTime() > endNanos;
        });
  }

  private void restartAndReadAll(NodeProcess node) throws IOException, InterruptedException {
    node.kill();
    node.start();
    recorder.readAll(Promise.NO_NODE_DESTROYS, cluster.client());
  }

  private static void set(List<String> command, String option, String value) {
    command.set(command.indexOf(option) + 1, value);
  }
}
