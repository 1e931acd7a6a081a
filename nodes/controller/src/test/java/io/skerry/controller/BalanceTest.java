package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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

  /** With the hot regions in the mean, no other node was above it, and so none gave. */
  @Test
  void fillsNodesThatAreAddedBesideHotRegions() {
    var cluster = ModelCluster.running(19, 72, 4, ControllerSettings.defaults());
    IntStream.range(0, 72).forEach(region -> cluster.setRate(region, 5_000));
    cluster.hotKeys.putAll(Map.of(0, "{site=\"hottest\"}", 71, "{site=\"hot\"}"));
    cluster.setRate(0, 5_000_000);
    cluster.setRate(71, 500_000);
    cluster.run(60_000);
    cluster.addStorage(3);
    assertSettles(cluster, 7);
    assertThat(cluster.counts().stream().sorted().skip(2))
        .allMatch(count -> count >= 12 && count <= 16);
  }

  @Test
  void spreadsTheRegionsThatAreReadMost() {
    var cluster = ModelCluster.running(20, 120, 4, ControllerSettings.defaults());
    IntStream.range(0, 120).forEach(region -> cluster.setRate(region, 20_000));
    List<Integer> watched = cluster.ledBy("s1").subList(0, 8);
    watched.forEach(region -> cluster.readRates.put(region, 500_000L));
    assertSettles(cluster, 2);
    assertThat(cluster.storage.keySet())
        .allMatch(node -> cluster.ledBy(node).stream().filter(watched::contains).count() == 2);
  }

  @Test
  void separatesTwoRegionsThatAreEachTooLargeForAnyGap() {
    var cluster = ModelCluster.running(14, 400, 10, ControllerSettings.defaults());
    IntStream.range(0, 400)
        .forEach(region -> cluster.setRate(region, region < 2 ? 600_000 : 20_000));
    assertSettles(cluster, 1.15);
    assertThat(cluster.leader(0)).isNotEqualTo(cluster.leader(1));
  }

  @Test
  void movesNeighboursAwayFromARegionThatFillsTheBuffer() {
    var cluster = ModelCluster.running(9, 80, 4, ControllerSettings.defaults());
    IntStream.range(0, 80).forEach(region -> cluster.setRate(region, 20_000));
    cluster.buffers[0] = ModelStorage.BUFFER_LIMIT * 3 / 4;
    cluster.run(30_000);
    assertThat(cluster.ledBy("s1")).contains(0).hasSizeLessThan(15);
  }

  /** By write rate alone, the nodes ended with 1, 17 and 18 regions. */
  @Test
  void aNodeWithAHotRegionStillTakesSomeOfTheOthersMemory() {
    var cluster = ModelCluster.running(16, 36, 6, ControllerSettings.defaults());
    IntStream.range(0, 36)
        .forEach(region -> cluster.setRate(region, region == 0 ? 350_000 : 20_000));
    Arrays.fill(cluster.buffers, ModelStorage.BUFFER_LIMIT / 64);
    cluster.run(60_000);
    for (String node : List.of("s4", "s5", "s6")) {
      cluster.call(new AdminRequest.Drain(node));
    }
    assertSettles(cluster, 2 * 1.35);
    assertThat(cluster.counts().subList(0, 3)).allMatch(count -> count >= 5 && count <= 16);
  }

  @Test
  void evensOutMemoryWhereRatesAreEvenAndIgnoresFlushes() {
    var cluster = ModelCluster.running(17, 120, 4, ControllerSettings.defaults());
    long[] full = new long[120];
    Arrays.setAll(full, region -> ModelStorage.BUFFER_LIMIT / (region < 30 ? 40 : 400));
    System.arraycopy(full, 0, cluster.buffers, 0, 120);
    IntStream.range(0, 120).forEach(region -> cluster.setRate(region, 20_000));
    cluster.run(120_000);
    assertSettles(cluster, 1.2);
    long mean = Arrays.stream(full).sum() / 4;
    assertThat(cluster.storage.keySet())
        .allMatch(
            node -> cluster.ledBy(node).stream().mapToLong(id -> full[id]).sum() < 1.25 * mean);
    long epochs = cluster.epochs();
    for (String node : cluster.storage.keySet()) {
      cluster.ledBy(node).forEach(region -> cluster.buffers[region] = 0);
      cluster.run(30_000);
      System.arraycopy(full, 0, cluster.buffers, 0, 120);
    }
    assertThat(cluster.epochs()).isEqualTo(epochs);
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

  /**
   * Each node gets under two requests a second, so chance alone spreads their rates by a seventh.
   */
  @Test
  void ignoresBackFillInLargeRequestsButNotASkewBesideIt() {
    var cluster = ModelCluster.running(18, 2_400, 30, ControllerSettings.defaults());
    cluster.run(10_000);
    long epochs = cluster.epochs();
    backFill(cluster, List.of());
    IntStream.range(0, 2_400).forEach(region -> cluster.setRate(region, 0));
    cluster.run(60_000);
    assertThat(cluster.epochs() - epochs).isLessThan(30);

    List<Integer> busy = List.copyOf(cluster.ledBy("s1"));
    backFill(cluster, busy);
    assertThat(cluster.ledBy("s1").stream().filter(busy::contains)).hasSizeLessThan(50);
  }

  private static void backFill(ModelCluster cluster, List<Integer> busy) {
    for (int second = 0; second < 90; second++) {
      for (int region = 0; region < 2_400; region++) {
        double request = cluster.world.random().nextInt(48) == 0 ? 50_000 : 0;
        cluster.setRate(region, request + (busy.contains(region) ? 3_000 : 0));
      }
      cluster.run(1_000);
    }
  }

  @Test
  void ignoresSendersThatReportOnTheClock() {
    var cluster = ModelCluster.running(13, 600, 30, ControllerSettings.defaults());
    IntStream.range(0, 600).forEach(region -> cluster.setRate(region, 20_000));
    cluster.run(60_000);
    long epochs = cluster.epochs();
    for (int minute = 0; minute < 5; minute++) {
      for (double rate : new double[] {200_000, 20_000}) {
        for (String node : cluster.storage.keySet()) {
          cluster.ledBy(node).forEach(region -> cluster.setRate(region, rate));
          cluster.run(20);
        }
        cluster.run(rate > 20_000 ? 3_000 : 56_000);
      }
    }
    assertThat(cluster.epochs()).isEqualTo(epochs);
  }

  /** Were its rate to start afresh, a moved region would weigh nothing while the senders rest. */
  @Test
  void aNodeThatIsFilledAsTrafficStopsIsNotOverfilled() {
    var cluster = ModelCluster.running(15, 48, 2, ControllerSettings.defaults());
    IntStream.range(0, 48).forEach(region -> cluster.setRate(region, 200_000));
    cluster.run(60_000);
    long epochs = cluster.epochs();
    IntStream.range(0, 48).forEach(region -> cluster.setRate(region, 0));
    cluster.addStorage(1);
    cluster.run(300_000);
    assertThat(cluster.epochs() - epochs).isBetween(15L, 17L);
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
