package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Load;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Balancing, draining and failover under load, with every point checked. */
class MovingAllDayTest {
  private static final String LOAD =
      Scale.pick("--series 20k --rate 20k --batch 100", "--series 1M --rate 500k");
  private static final String SHAPE =
      Scale.pick("--small --storage 3 --regions 48", "--storage 6 --regions 480") + " --topics 3";

  /** How long loads build up before the action, so that there are buffers to replay. */
  private static final Duration RUN_IN = Scale.pick(Duration.ofSeconds(1), Duration.ofSeconds(30));

  private static final int MOVES_SHOWN = 20;

  @TempDir Path dir;

  @Test
  void drain() throws Exception {
    try (var cluster = LocalCluster.start(dir, SHAPE + " --balance off")) {
      var load = Load.steady(cluster, LOAD);
      Thread.sleep(RUN_IN);
      NodeProcess node = cluster.node("s1");
      double seconds =
          load.time(
              "drain of " + cluster.regionsLedBy(node).size() + " regions",
              () -> cluster.client().post("/admin/nodes/s1/drain"));
      if (Scale.full()) {
        assertThat(seconds).isLessThan(10);
      }
      assertThat(cluster.regionsLedBy(node)).isEmpty();
      load.finishWithoutErrors();
    }
  }

  @Test
  void skewedStart() throws Exception {
    try (var cluster = LocalCluster.start(dir, SHAPE + Scale.pick(" --move-cooldown 2s", ""))) {
      List<String> others = cluster.nodes("storage").stream().skip(1).map(NodeProcess::id).toList();
      for (String id : others) {
        cluster.client().post("/admin/nodes/" + id + "/drain");
      }
      var load = Load.steady(cluster, LOAD);
      for (String id : others) {
        cluster.client().post("/admin/nodes/" + id + "/undrain");
      }
      load.time(
          "from one node to within 15% of the mean", () -> awaitEven(cluster, load, List.of()));
      if (Scale.full()) {
        Thread.sleep(Duration.ofSeconds(30));
        long before = epochs(cluster);
        Thread.sleep(Duration.ofMinutes(1));
        System.out.printf("moves in a later minute: %d%n", epochs(cluster) - before);
      }
      load.finishWithoutErrors();
    }
  }

  @Test
  void addedNodes() throws Exception {
    List<Programs.Running> added = new ArrayList<>();
    try (var cluster = LocalCluster.start(dir, SHAPE)) {
      var load = Load.steady(cluster, LOAD);
      Thread.sleep(RUN_IN.plusSeconds(2));
      int count = Scale.pick(1, 3);
      for (int i = 0; i < count; i++) {
        added.add(AddedNode.start(cluster, "storage", "new" + i));
      }
      load.time(count + " added, to within 15% of the mean", () -> awaitEven(cluster, load, added));
      load.finishWithoutErrors();
    } finally {
      added.forEach(Programs.Running::close);
    }
  }

  @Test
  void neighboursLeaveAHotRegion() throws Exception {
    try (var cluster = LocalCluster.start(dir, SHAPE + Scale.pick(" --move-cooldown 2s", ""))) {
      // Load is counted in log bytes. In small requests each cold line is a batch of its own, and
      // outweighs several hot ones, so the hot region needs more lines to exceed one node's share.
      var load = Load.steady(cluster, LOAD + " --hot-percent " + Scale.pick(82, 60));
      load.time(
          "until the hot region has a node to itself",
          () -> {
            Await.until(
                "the hot region is alone",
                () -> {
                  JsonNode hottest =
                      list(cluster, "regions")
                          .max(
                              Comparator.comparingLong(
                                  region -> region.path("bytes_per_second").asLong()))
                          .orElseThrow();
                  return cluster
                          .regionsLedBy(cluster.node(hottest.path("leader").asString()))
                          .size()
                      == 1;
                });
            return true;
          });
      load.finishWithoutErrors();
    }
  }

  @Test
  void failover() throws Exception {
    try (var cluster = LocalCluster.start(dir, SHAPE + " --balance off")) {
      var load = Load.steady(cluster, LOAD);
      Thread.sleep(RUN_IN);
      NodeProcess killed = cluster.node("s1");
      load.time(
          "storage node killed",
          () -> {
            killed.kill();
            return awaitServedWithout(cluster, killed);
          });
      NodeProcess frozen = cluster.node("s2");
      NodeProcess controller = cluster.activeController();
      load.time(
          "storage node and active controller frozen",
          () -> {
            controller.freeze();
            frozen.freeze();
            return awaitServedWithout(cluster, frozen);
          });
      controller.thaw();
      frozen.thaw();
      load.finishWithoutErrors();
    }
  }

  private static boolean awaitServedWithout(LocalCluster cluster, NodeProcess node)
      throws InterruptedException {
    Await.until(
        "others lead every region",
        () ->
            list(cluster, "regions")
                .allMatch(
                    region ->
                        region.path("state").asString().equals("active")
                            && !region.path("leader").asString().equals(node.id())));
    return true;
  }

  private static boolean awaitEven(LocalCluster cluster, Load load, List<Programs.Running> added)
      throws IOException, InterruptedException {
    int nodes = cluster.nodes("storage").size() + added.size();
    int[] evenPolls = {0};
    try {
      Await.until(
          "the busiest node stays within 15% of the mean",
          () -> {
            for (Programs.Running node : added) {
              node.checkAlive();
            }
            evenPolls[0] = isEven(cluster, nodes) ? evenPolls[0] + 1 : 0;
            return evenPolls[0] > 25;
          });
    } catch (AssertionError uneven) {
      System.out.println("writes: " + load);
      list(cluster, "nodes").forEach(System.out::println);
      list(cluster, "moves").limit(MOVES_SHOWN).forEach(System.out::println);
      throw uneven;
    }
    return true;
  }

  private static boolean isEven(LocalCluster cluster, int nodes) throws IOException {
    var rates =
        list(cluster, "nodes")
            .filter(node -> node.path("role").asString().equals("storage"))
            .mapToLong(node -> node.path("bytes_per_second").asLong())
            .summaryStatistics();
    return rates.getCount() == nodes
        && rates.getMin() > 0
        && rates.getMax() <= 1.15 * rates.getAverage();
  }

  private static long epochs(LocalCluster cluster) throws IOException {
    return list(cluster, "regions").mapToLong(region -> region.path("epoch").asLong()).sum();
  }

  private static Stream<JsonNode> list(LocalCluster cluster, String name) throws IOException {
    return cluster.client().get("/admin/" + name).valueStream();
  }
}
