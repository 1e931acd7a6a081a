package io.skerry.systemtests.faults;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** Other scenarios once more, with the same limits, while an operator deletes or splits. */
final class ChoreScenarios {
  private static final Set<String> FAULTS =
      Set.of(
          "moves",
          "kill-storage",
          "freeze-storage",
          "stutter-storage",
          "kill-log",
          "kill-controller",
          "kill-everything",
          "storm");
  private static final int MOST_SPLITS = 16;
  private static final int MAX_HEAD_START_MILLIS = 200;
  private static final Duration REST = Duration.ofMillis(100);

  private final LocalCluster cluster;
  private final Random random;
  private final Deletions deletions;

  /** One step of an operator's work. It returns whether it got anything done. */
  private interface Chore {
    boolean step() throws InterruptedException;
  }

  ChoreScenarios(LocalCluster cluster, Recorder recorder, Random random) {
    this.cluster = cluster;
    this.random = random;
    this.deletions = new Deletions(cluster, recorder.history());
  }

  /** Deletes go on during the splits too, since the children must carry them out. */
  List<Scenario> amid(List<Scenario> others) {
    List<Scenario> faults = others.stream().filter(s -> FAULTS.contains(s.name())).toList();
    List<Scenario> all = new ArrayList<>();
    for (Scenario fault : faults) {
      all.add(named("delete-", fault, () -> deleteAmid(fault.action())));
    }
    for (Scenario fault : faults) {
      all.add(named("split-", fault, () -> deleteAmid(() -> splitAmid(fault.action()))));
    }
    return all;
  }

  private static Scenario named(String prefix, Scenario fault, Scenario.Action action) {
    return new Scenario(prefix + fault.name(), fault.expectation(), action);
  }

  private void deleteAmid(Scenario.Action fault) throws Exception {
    repeatAmid(fault, "deletes", Integer.MAX_VALUE, deletions::round);
    deletions.checkAll();
    deletions.purge();
    deletions.checkAll();
  }

  private void splitAmid(Scenario.Action fault) throws Exception {
    Random own = new Random(random.nextLong());
    repeatAmid(fault, "splits", MOST_SPLITS, () -> split(own));
  }

  /** A split may fail, since its region may be moving or its leader dead. */
  private boolean split(Random own) {
    try {
      JsonNode regions = cluster.client().get("/admin/regions");
      int region = regions.path(own.nextInt(regions.size())).path("id").asInt();
      cluster.client().post("/admin/regions/" + region + "/split");
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  /** The chore goes on until the fault is over, and until it has succeeded once. */
  private void repeatAmid(Scenario.Action fault, String name, int most, Chore chore)
      throws Exception {
    AtomicBoolean over = new AtomicBoolean();
    AtomicInteger done = new AtomicInteger();
    Future<Boolean> working =
        Background.call(
            () -> {
              while (!over.get() && done.get() < most) {
                if (chore.step()) {
                  done.incrementAndGet();
                } else {
                  Thread.sleep(REST);
                }
              }
              return true;
            });
    try {
      Thread.sleep(random.nextInt(MAX_HEAD_START_MILLIS));
      fault.run();
      Await.until("one of the " + name + " is done", () -> done.get() > 0 || working.isDone());
    } finally {
      over.set(true);
    }
    working.get();
    System.out.printf("  %d %s%n", done.get(), name);
  }
}
