package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.INVISIBLE;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_2_S;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Faults in the middle of moves. A step of a move lasts too short a time to aim at from outside, so
 * many regions move, a few milliseconds apart, and the fault finds each at a different step.
 */
final class MoveScenarios {
  private static final Duration LEADER_FREEZE = Duration.ofSeconds(15);
  private static final Duration DOWNTIME = Duration.ofSeconds(2);
  private static final int MAX_STAGGER_MICROS = 6_000;
  private static final String FENCE_COUNTER = "skerry_log_fenced_total";

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Random random;

  private record Route(NodeProcess source, NodeProcess target, List<Integer> regions) {
    Route reversed() {
      return new Route(/* source= */ target, /* target= */ source, regions);
    }
  }

  private interface Victim {
    NodeProcess on(Route route) throws IOException;
  }

  MoveScenarios(LocalCluster cluster, Recorder recorder, Random random) {
    this.recorder = recorder;
    this.cluster = cluster;
    this.random = random;
  }

  List<Scenario> all() {
    return List.of(
        new Scenario("moves", INVISIBLE, this::moveToAndFro),
        new Scenario("move-freeze-leader", RESUMES_IN_2_S, this::freezeLeader),
        new Scenario("move-freeze-target", RESUMES_IN_10_S, this::freezeTarget),
        killing("move-kill-leader", Route::source),
        killing("move-kill-target", Route::target),
        killing("move-kill-controller", _ -> cluster.activeController()),
        killing("move-kill-topic-leader", _ -> cluster.topicLeader(0)));
  }

  private void moveToAndFro() throws Exception {
    Route route = chooseRoute();
    for (int round = 0; round < 5; round++) {
      awaitEnd(startMoves(route));
      cluster.client().open("POST", "/admin/flush").close();
      awaitEnd(startMoves(route.reversed()));
    }
  }

  private void freezeLeader() throws Exception {
    double fencedBefore = fenced();
    freeze(Route::source, LEADER_FREEZE);
    Thread.sleep(DOWNTIME);
    double hits = fenced() - fencedBefore;
    System.out.printf("  the log fenced %.0f requests%n", hits);
    if (hits <= 0) {
      throw new AssertionError("the woken leader never hit the log's fence");
    }
  }

  private void freezeTarget() throws Exception {
    freeze(Route::target, DOWNTIME.multipliedBy(2));
  }

  private void freeze(Victim choice, Duration time) throws Exception {
    Route route = chooseRoute();
    NodeProcess victim = choice.on(route);
    List<Future<Double>> moves = startMoves(route);
    victim.freeze();
    reportProgress(moves);
    recorder.endure(time);
    victim.thaw();
    awaitEnd(moves);
  }

  private Scenario killing(String name, Victim choice) {
    return new Scenario(
        name,
        RESUMES_IN_10_S,
        () -> {
          Route route = chooseRoute();
          NodeProcess victim = choice.on(route);
          List<Future<Double>> moves = startMoves(route);
          reportProgress(moves);
          victim.kill();
          recorder.endure(DOWNTIME);
          victim.start();
          awaitEnd(moves);
        });
  }

  /** Goes from the storage node that leads the most regions to the one that leads the fewest. */
  private Route chooseRoute() throws IOException {
    Map<String, Long> led =
        cluster
            .client()
            .get("/admin/regions")
            .valueStream()
            .collect(
                Collectors.groupingBy(r -> r.path("leader").asString(""), Collectors.counting()));
    List<NodeProcess> nodes = new ArrayList<>(cluster.nodes("storage"));
    nodes.sort(Comparator.comparing(node -> led.getOrDefault(node.id(), 0L)));
    List<Integer> regions = cluster.regionsLedBy(nodes.getLast());
    return new Route(nodes.getLast(), nodes.getFirst(), regions.subList(0, regions.size() * 3 / 4));
  }

  private List<Future<Double>> startMoves(Route route) {
    List<Future<Double>> moves = new ArrayList<>();
    for (int region : route.regions) {
      moves.add(Background.call(() -> cluster.move(region, route.target)));
      LockSupport.parkNanos(1000L * random.nextInt(MAX_STAGGER_MICROS));
    }
    return moves;
  }

  private static void reportProgress(List<Future<Double>> moves) {
    long underWay = moves.stream().filter(move -> !move.isDone()).count();
    System.out.printf("  %d of %d moves were under way%n", underWay, moves.size());
  }

  /** A move may fail, since others move regions too and nodes die. It may not hang. */
  private static void awaitEnd(List<Future<Double>> moves) throws InterruptedException {
    Await.until("every move has ended", () -> moves.stream().allMatch(Future::isDone));
  }

  private double fenced() throws IOException {
    double total = 0;
    for (NodeProcess node : cluster.nodes("log")) {
      total += node.metric(FENCE_COUNTER);
    }
    return total;
  }
}
