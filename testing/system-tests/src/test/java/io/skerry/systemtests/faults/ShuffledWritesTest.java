package io.skerry.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Minio;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@link ShuffledSender}s write through faults, to nodes whose tables of series outgrow their room.
 * Every point must come back bit for bit. {@code -Dskerry.seed=N} runs another history.
 */
class ShuffledWritesTest {
  private static final String SHAPE =
      "--small --storage 2 --gateways 2 --controllers 1 --regions 6 --auto-split off"
          + " --write-buffer 2MiB --replica-label replica --replica-interval 1m";
  private static final int REQUESTS_PER_FAULT = 60;

  @FunctionalInterface
  private interface Fault {
    void cause() throws Exception;
  }

  @TempDir Path dir;
  private final long seed = Long.getLong("skerry.seed", 1);
  private final Random random = new Random(seed);
  private final List<ShuffledSender> senders = new ArrayList<>();

  @Test
  void everyPointOutlastsFaultsAndARestore() throws Exception {
    Installed.require("minio", "curl");
    addSenders(/* revise= */ true);
    try (Minio minio = Minio.start(dir);
        var cluster =
            LocalCluster.startWith(
                minio.skerry(),
                dir,
                SHAPE + " --store s3://bucket/a --s3-endpoint " + minio.url())) {
      cluster.nodes().forEach(node -> node.useRelease(minio.skerry()));
      writeThrough(cluster, List.of(() -> delete(cluster), () -> purge(cluster)));
      String server = Long.toString(minio.server().process().pid());
      writeThrough(
          cluster,
          List.of(
              () -> Programs.run("kill", "-STOP", server),
              () -> Programs.run("kill", "-CONT", server)));
      writeThrough(cluster, faults(cluster));
      Programs.run(
          minio.skerry(),
          "backup",
          "--url=" + cluster.url(),
          "--to=" + dir.resolve("backup"),
          "--s3-endpoint=" + minio.url());
    }
    String store = "--store=" + dir.resolve("restored-store");
    Programs.run(
        Programs.skerry(),
        "restore",
        "--from=" + dir.resolve("backup"),
        store,
        "--accept-unknown-erasures");
    try (var restored =
        LocalCluster.start(dir.resolve("restored"), "--small --storage 1 " + store)) {
      writeThrough(restored, List.of(() -> delete(restored)));
    }
  }

  @Test
  void everyPointOutlastsFaultsAmidAnUpgrade() throws Exception {
    addSenders(/* revise= */ false);
    try (var cluster = LocalCluster.startWith(PreviousRelease.launcher(), dir, SHAPE)) {
      List<NodeProcess> nodes = new ArrayList<>(cluster.nodes());
      Collections.shuffle(nodes, random);
      List<NodeProcess> half =
          List.of("log", "storage", "gateway").stream().map(role -> any(cluster, role)).toList();
      nodes.removeAll(half);
      writeThrough(cluster, List.of(() -> UpgradeScenarios.restart(half, Programs.skerry())));
      writeThrough(cluster, faults(cluster));
      writeThrough(
          cluster,
          List.of(
              () -> UpgradeScenarios.restart(nodes, Programs.skerry()),
              () -> admin(cluster, "/admin/upgrade/finalize"),
              () -> move(cluster)));
    }
  }

  private void addSenders(boolean revise) {
    for (int id = 0; id < 3; id++) {
      senders.add(new ShuffledSender(id, revise, seed));
    }
  }

  private List<Fault> faults(LocalCluster cluster) {
    List<Fault> faults = new ArrayList<>(Collections.nCopies(3, () -> move(cluster)));
    faults.add(() -> admin(cluster, "/admin/regions/" + anyRegion(cluster) + "/split"));
    faults.add(() -> admin(cluster, "/admin/flush"));
    faults.add(() -> delete(cluster));
    for (String role : List.of("storage", "gateway", "log")) {
      faults.add(() -> OutageScenarios.restartTogether(List.of(any(cluster, role))));
    }
    Collections.shuffle(faults, random);
    return faults;
  }

  private void writeThrough(LocalCluster cluster, List<Fault> faults) throws Exception {
    var over = new AtomicBoolean();
    var requests = new AtomicLong();
    List<Future<Boolean>> sending = new ArrayList<>();
    for (ShuffledSender sender : senders) {
      sending.add(
          Background.call(
              () -> {
                for (; !over.get(); requests.incrementAndGet()) {
                  sender.sendOne(cluster);
                }
                sender.hangUp();
                return true;
              }));
    }
    try {
      for (Fault fault : faults) {
        awaitRequests(requests, sending);
        fault.cause();
      }
      awaitRequests(requests, sending);
    } finally {
      over.set(true);
    }
    for (Future<Boolean> sender : sending) {
      sender.get();
    }
    cluster.awaitHealthy();
    for (ShuffledSender sender : senders) {
      assertThat(sender.check(cluster)).isPositive();
    }
  }

  private static void awaitRequests(AtomicLong requests, List<Future<Boolean>> sending)
      throws InterruptedException {
    long enough = requests.get() + REQUESTS_PER_FAULT;
    Await.until(
        "more writes are acknowledged",
        () -> requests.get() >= enough || sending.stream().anyMatch(Future::isDone));
  }

  private void move(LocalCluster cluster) throws InterruptedException {
    Await.until(
        "a move",
        () -> {
          int region = anyRegion(cluster);
          NodeProcess target = any(cluster, "storage");
          return cluster.regionLeader(region) != target && cluster.move(region, target) >= 0;
        });
  }

  private void delete(LocalCluster cluster) throws InterruptedException {
    senders.get(random.nextInt(senders.size())).deleteSome(cluster);
  }

  private static void purge(LocalCluster cluster) throws InterruptedException {
    admin(cluster, "/api/v1/admin/tsdb/clean_tombstones");
  }

  private static void admin(LocalCluster cluster, String path) throws InterruptedException {
    Await.until(path, () -> cluster.client().post(path) != null);
  }

  private int anyRegion(LocalCluster cluster) throws IOException {
    List<String> regions = cluster.client().get("/admin/regions").findValuesAsString("id");
    return Integer.parseInt(regions.get(random.nextInt(regions.size())));
  }

  private NodeProcess any(LocalCluster cluster, String role) {
    return cluster.nodes(role).get(random.nextInt(cluster.nodes(role).size()));
  }
}
