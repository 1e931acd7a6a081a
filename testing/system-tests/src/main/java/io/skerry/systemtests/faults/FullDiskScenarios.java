package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.INVISIBLE_TO_WRITERS;
import static io.skerry.systemtests.history.Expectation.MEMORY_PRESSURE;
import static io.skerry.systemtests.history.Expectation.OUTAGE;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Load;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Log disks that fill up, and nodes that fail meanwhile. Room comes back only once every write has
 * its answer, so one that was let in and cannot be logged ends in doubt, and is not saved in time.
 */
final class FullDiskScenarios {
  /** The cluster's {@code --disk-reserve}. Admission stops below twice as much. */
  static final long RESERVE_BYTES = 4 << 20;

  /** What a log node holds for its restart, which no other program can take. */
  private static final long RESTART_ROOM_BYTES = RESERVE_BYTES * 9 / 16;

  /** One closed region refuses a whole request, and would hide another that is wrongly open. */
  private static final String SINGLE_LINES = "--series 2k --even --batch 1 --connections 96";

  private static final List<String> NO_DOUBT = List.of("204", "503");

  private record Pressure(String options, List<String> allowed) {}

  /** With the other clients these keep under 3 MiB in flight, so the reserve holds it all. */
  private static final Pressure BULK =
      new Pressure("--series 20k --shuffled --batch 400 --connections 48", NO_DOUBT);

  /** Several reserves in flight may leave writes in doubt, but may not cost the recovery. */
  private static final Pressure TOO_MUCH =
      new Pressure(
          "--series 20k --shuffled --batch 4000 --connections 96", List.of("204", "503", "504"));

  /** Long enough for an election or a failover, and for the writes that it might let in. */
  private static final Duration DOWNTIME = Duration.ofSeconds(4);

  /** A move's target gives up on the store after 6 s, and writers may then wait for 4 s. */
  private static final Duration PAST_A_MOVE = Duration.ofSeconds(11);

  private final LocalCluster cluster;
  private final SmallDisks disks;
  private final Recorder recorder;
  private final Random random;
  private final List<NodeProcess> logs;
  private List<NodeProcess> struck = List.of();

  /** Strikes, and returns what undoes it. */
  private interface Fault {
    Scenario.Action strike() throws IOException, InterruptedException;
  }

  FullDiskScenarios(LocalCluster cluster, SmallDisks disks, Recorder recorder, Random random) {
    this.cluster = cluster;
    this.disks = disks;
    this.recorder = recorder;
    this.random = random;
    this.logs = cluster.nodes("log");
  }

  List<Scenario> all() {
    List<Scenario> all = new ArrayList<>();
    all.add(new Scenario("store-away", INVISIBLE_TO_WRITERS, this::doWithoutStore));
    addBoth(all, "", () -> () -> {});
    addBoth(all, "-kill-log", () -> kill(List.of(logLeader())));
    addBoth(all, "-freeze-log", () -> freeze(logLeader()));
    addBoth(all, "-kill-storage", () -> kill(List.of(regionLeader())));
    addBoth(all, "-freeze-storage", () -> freeze(regionLeader()));
    addBoth(all, "-kill-all-log", () -> kill(logs));
    all.add(
        new Scenario("filling-kill-log", MEMORY_PRESSURE, () -> whileFilling(this::killLeader)));
    all.add(
        new Scenario(
            "filling-freeze-log", MEMORY_PRESSURE, () -> whileFilling(() -> freeze(logLeader()))));
    all.add(withoutGateway("crowded-kill-gateways", cluster.nodes("gateway")));
    all.add(withoutGateway("crowded-kill-everything", cluster.nodes()));
    all.add(new Scenario("overrun", OUTAGE, () -> overrun(() -> () -> {})));
    all.add(new Scenario("overrun-kill-log", OUTAGE, () -> overrun(this::killLeader)));
    all.add(new Scenario("overrun-kill-all-log", OUTAGE, () -> overrun(() -> kill(logs))));
    all.add(new Scenario("no-byte-left-one", RESUMES_IN_10_S, this::exhaustOne));
    all.add(new Scenario("no-byte-left-all", OUTAGE, this::exhaustAll));
    return all;
  }

  private void addBoth(List<Scenario> all, String suffix, Fault fault) {
    all.add(new Scenario("filled" + suffix, MEMORY_PRESSURE, () -> onceFilled(fault)));
    all.add(
        new Scenario(
            "crowded" + suffix, MEMORY_PRESSURE, () -> onceCrowded(fault, List.of("503"))));
  }

  private Scenario withoutGateway(String name, List<NodeProcess> victims) {
    List<String> allowed = List.of("503", "broken", "unreachable");
    return new Scenario(name, OUTAGE, () -> onceCrowded(() -> kill(victims), allowed));
  }

  /** While the disks have room, writers must not notice, whatever becomes of the moves. */
  private void doWithoutStore() throws IOException, InterruptedException {
    Path store = cluster.dataDir().resolve("store");
    Path away = Files.move(store, store.resolveSibling("store-away"));
    try {
      recorder.endure(PAST_A_MOVE);
    } finally {
      Files.move(away, store);
    }
  }

  private void onceFilled(Fault fault) throws Exception {
    withoutStore(BULK, this::awaitStandstill, fault);
  }

  /** Strikes with writes in flight, just before admission stops. */
  private void whileFilling(Fault fault) throws Exception {
    withoutStore(BULK, _ -> awaitLessRoomThan(3 * RESERVE_BYTES), fault);
  }

  private void overrun(Fault fault) throws Exception {
    withoutStore(TOO_MUCH, _ -> awaitLessRoomThan(2 * RESERVE_BYTES), fault);
  }

  private interface Moment {
    void await(Load bulk) throws InterruptedException;
  }

  /** Takes the object store away, so that nothing is flushed and the log fills its own disks. */
  private void withoutStore(Pressure pressure, Moment moment, Fault fault) throws Exception {
    Path store = cluster.dataDir().resolve("store");
    Path away = Files.move(store, store.resolveSibling("store-away"));
    Load bulk = flood(pressure.options);
    Load single = flood(SINGLE_LINES);
    Scenario.Action cure = () -> {};
    try {
      moment.await(bulk);
      cure = fault.strike();
      Thread.sleep(DOWNTIME);
      awaitLessRoomThan(2 * RESERVE_BYTES);
      awaitEveryAnswer(List.of(bulk, single));
    } finally {
      List.of(bulk, single).forEach(Load::stop);
      Files.move(away, store);
      cure.run();
    }
    awaitRecovery();
    bulk.finishWithOnly("bulk writers", pressure.allowed);
    single.finishWithOnly("single lines", pressure.allowed);
  }

  /** Waits until no write is in flight, which a node's failure could rightly leave in doubt. */
  private void awaitStandstill(Load bulk) throws InterruptedException {
    awaitLessRoomThan(2 * RESERVE_BYTES);
    Await.until(
        "every write is refused",
        () -> {
          long taken = bulk.answered("204");
          recorder.awaitAnswers();
          return bulk.answered("503") > 0 && bulk.answered("204") == taken;
        });
  }

  /** A node that is down keeps its room, which is of no use to a quorum. */
  private void awaitLessRoomThan(long bytes) throws InterruptedException {
    Await.until(
        "no two working log nodes have " + bytes + " bytes free",
        () ->
            logs.stream().filter(n -> !struck.contains(n) && disks.freeBytes(n) >= bytes).count()
                < 2);
  }

  /**
   * Another program takes so much that even an empty log is short of room. The store is there, so
   * regions move and fail over and nodes restart. Through all that, no write may be let in.
   */
  private void onceCrowded(Fault fault, List<String> allowed) throws Exception {
    Load single;
    try {
      Await.until("the disks are crowded", this::crowdFurther);
      Await.until("writes are refused", () -> cluster.write("crowded n=1").statusCode() == 503);
      single = flood(SINGLE_LINES);
      try {
        Scenario.Action cure = fault.strike();
        Thread.sleep(DOWNTIME);
        cure.run();
        cluster.awaitHealthy();
        awaitEveryAnswer(List.of(single));
      } finally {
        single.stop();
      }
    } finally {
      freeAll();
    }
    awaitRecovery();
    single.finishWithOnly("single lines", allowed);
  }

  /** Takes room as fast as the log gives it up, and always leaves more than the reserve. */
  private boolean crowdFurther() {
    long goal = SmallDisks.SIZE_BYTES - RESTART_ROOM_BYTES - RESERVE_BYTES * 15 / 8;
    for (NodeProcess node : logs) {
      long spare = disks.freeBytes(node) - RESERVE_BYTES * 3 / 2;
      disks.fill(node, Math.min(spare, goal - disks.filledBytes(node)));
    }
    return logs.stream().allMatch(node -> disks.filledBytes(node) >= goal);
  }

  private void exhaustOne() throws Exception {
    NodeProcess victim = logLeader();
    try {
      exhaust(List.of(victim));
      recorder.endure(Duration.ZERO);
    } finally {
      freeAll();
    }
  }

  /** No reserve is left for writes in flight, so they may end in doubt. A node restarts too. */
  private void exhaustAll() throws Exception {
    NodeProcess victim = logLeader();
    try {
      exhaust(logs);
      victim.kill();
      victim.start();
      exhaust(logs);
    } finally {
      freeAll();
    }
    awaitRecovery();
  }

  /** Takes every byte, and for a while every byte that the log gives up. */
  private void exhaust(List<NodeProcess> nodes) throws InterruptedException {
    long end = System.nanoTime() + DOWNTIME.toNanos();
    Await.until(
        "no byte is left",
        () -> {
          nodes.forEach(node -> disks.fill(node, disks.freeBytes(node)));
          return System.nanoTime() > end
              && nodes.stream().allMatch(node -> disks.freeBytes(node) == 0);
        });
  }

  private void freeAll() throws IOException {
    for (NodeProcess node : logs) {
      disks.free(node);
    }
  }

  private void awaitEveryAnswer(List<Load> floods) throws Exception {
    floods.forEach(Load::stop);
    recorder.awaitAnswers();
    for (Load flood : floods) {
      flood.finish();
    }
    System.out.printf(
        "  KiB free: %s; down: %s%n",
        logs.stream().map(node -> disks.freeBytes(node) >> 10).toList(), struck);
  }

  private void awaitRecovery() throws InterruptedException {
    long start = System.nanoTime();
    recorder.awaitWrites();
    System.out.printf("  writes resumed after %.1f s%n", (System.nanoTime() - start) / 1e9);
    cluster.awaitHealthy();
  }

  private Load flood(String options) throws IOException {
    return Load.flood(cluster, options + " --seed " + random.nextInt(Integer.MAX_VALUE));
  }

  private NodeProcess logLeader() throws IOException {
    return cluster.topicLeader(random.nextInt(cluster.client().get("/admin/topics").size()));
  }

  private NodeProcess regionLeader() throws IOException {
    return cluster.regionLeader(random.nextInt(cluster.client().get("/admin/regions").size()));
  }

  private Scenario.Action killLeader() throws IOException, InterruptedException {
    return kill(List.of(logLeader()));
  }

  private Scenario.Action kill(List<NodeProcess> victims) throws InterruptedException {
    struck = victims;
    victims.forEach(NodeProcess::sendKill);
    for (NodeProcess victim : victims) {
      victim.kill();
    }
    return () -> {
      struck = List.of();
      for (NodeProcess victim : victims) {
        victim.start();
      }
    };
  }

  private Scenario.Action freeze(NodeProcess victim) throws IOException, InterruptedException {
    struck = List.of(victim);
    victim.freeze();
    return () -> {
      struck = List.of();
      victim.thaw();
    };
  }
}
