package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminRequest;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalanceTest {
  private static ModelCluster loaded(long seed, int regions, int nodes) {
    var cluster = ModelCluster.running(seed, regions, nodes, ControllerSettings.defaults());
    for (int region = 0; region < regions; region++) {
      cluster.setRate(region, 20_000 * Math.exp(cluster.world.random().nextGaussian()));
    }
    return cluster;
  }

  private static void assertSettles(ModelCluster cluster, double imbalance) {
    cluster.run(120_000);
    assertThat(cluster.imbalance()).isLessThan(imbalance);
    long epochs = cluster.epochs();
    cluster.run(120_000);
    assertThat(cluster.epochs()).as("moves once settled").isEqualTo(epochs);
  }

  @Test
  void evensOutASkewedStart() {
    for (int seed = 0; seed < 5; seed++) {
      var cluster = loaded(seed, 240, 6);
      cluster.ledBy("s1").forEach(region -> cluster.setRate(region, 200_000));
      assertThat(cluster.imbalance()).isGreaterThan(2);
      assertSettles(cluster, 1.15);
    }
  }

  @Test
  void fillsAddedNodes() {
    var cluster = loaded(7, 600, 3);
    cluster.run(10_000);
    cluster.addStorage(5);
    assertSettles(cluster, 1.15);
  }

  /** A node that comes early is overfilled, with regions that must rest before they move again. */
  @Test
  void fillsNodesThatArriveOneByOneAmidStallsOfAnyProcess() {
    for (int seed = 0; seed < Integer.getInteger("skerry.seeds", 10); seed++) {
      var cluster = ModelCluster.running(seed, 480, 6, ControllerSettings.defaults());
      var random = cluster.world.random();
      cluster.catchUp = Duration.ofMillis(random.nextInt(10, 500));
      IntStream.range(0, 480).forEach(id -> cluster.setRate(id, random.nextDouble(5_000, 15_000)));
      cluster.run(random.nextInt(30_000, 33_000));
      for (int added = 0; added < 3; added++) {
        cluster.addStorage(1);
        List<String> ids = new ArrayList<>(cluster.storage.keySet());
        ids.add(cluster.activeController().id());
        SimHost stalled = cluster.world.host(ids.get(random.nextInt(ids.size())));
        cluster.run(random.nextInt(6_000));
        stalled.pause();
        cluster.run(random.nextInt(2_500));
        stalled.resume();
      }
      cluster.run(60_000);
      assertThat(cluster.imbalance()).as("seed %d", seed).isLessThan(1.15);
      assertThat(cluster.counts()).as("seed %d", seed).doesNotContain(0);
    }
  }

  @Test
  void leavesARegionHotterThanAnyShareAloneOnItsNode() {
    var cluster = loaded(8, 60, 4);
    cluster.setRate(0, 5_000_000);
    assertSettles(cluster, 4);
    assertThat(cluster.ledBy("s1")).containsExactly(0);
  }

  @Test
  void movesNeighboursAwayFromARegionThatFillsTheBuffer() {
    var cluster = ModelCluster.running(9, 80, 4, ControllerSettings.defaults());
    IntStream.range(0, 80).forEach(region -> cluster.setRate(region, 20_000));
    cluster.buffers[0] = ModelStorage.BUFFER_LIMIT * 3 / 4;
    cluster.run(30_000);
    assertThat(cluster.ledBy("s1")).contains(0).hasSizeLessThan(15);
  }

  @Test
  void ignoresNoiseAroundAnEvenLoad() {
    var cluster = ModelCluster.running(10, 120, 6, ControllerSettings.defaults());
    IntStream.range(0, 120).forEach(region -> cluster.setRate(region, 20_000));
    cluster.run(10_000);
    long epochs = cluster.epochs();
    for (int second = 0; second < 300; second++) {
      for (int region = 0; region < 120; region++) {
        cluster.setRate(region, cluster.world.random().nextDouble(40_000));
      }
      cluster.run(1_000);
    }
    assertThat(cluster.epochs()).isEqualTo(epochs);
  }

  @Test
  void keepsRegionsWithTheirTopicWhileOperatorsScatterThem() {
    var cluster =
        new ModelCluster(12, SimWorld.spec(3_200, 16, 3), ControllerSettings.defaults(), 1);
    var random = cluster.world.random();
    cluster.addStorage(40);
    cluster.awaitServed(10_000);
    for (int region = 0; region < 3_200; region++) {
      cluster.setRate(region, 20_000 * Math.exp(random.nextGaussian()));
    }
    for (int move = 0; move < 2_400; move++) {
      cluster.send(new AdminRequest.Move(random.nextInt(3_200), "s" + random.nextInt(1, 41)));
      cluster.run(375);
    }
    System.out.printf(
        "topics a node: %.1f after %d moves in all%n",
        topicsPerNode(cluster), cluster.epochs() - 3_200);
    assertThat(topicsPerNode(cluster)).isLessThan(6);
    assertSettles(cluster, 1.15);
  }

  private static double topicsPerNode(ModelCluster cluster) {
    return IntStream.range(0, cluster.regions())
            .mapToObj(
                region -> List.of(cluster.leader(region), cluster.world.cluster().topicOf(region)))
            .distinct()
            .count()
        / (double) cluster.storage.size();
  }

  @Test
  void givesAReturningNodeFollowersAgain() {
    var cluster = ModelCluster.running(11, 80, 4, ControllerSettings.defaults().withFollowers(1));
    cluster.world.host("s4").kill();
    cluster.run(1_000);
    cluster.start(cluster.world.host("s4"));
    cluster.run(90_000);
    assertThat(cluster.storage.get("s4").orders.size() - cluster.ledBy("s4").size())
        .isGreaterThan(13);
    assertThat(cluster.ledBy("s4")).hasSizeGreaterThan(16);
  }
}
