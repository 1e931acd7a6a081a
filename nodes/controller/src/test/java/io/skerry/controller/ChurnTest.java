package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimWorld;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The balancer beside an operator who moves random regions to random nodes. With {@code
 * -Dskerry.full} there are 150 nodes, 12,000 regions and ten moves a second.
 */
class ChurnTest {
  private static final int NODES = Boolean.getBoolean("skerry.full") ? 150 : 30;
  private static final int REGIONS = 80 * NODES;
  private static final int MILLIS_PER_MOVE = 15_000 / NODES;

  private final ModelCluster cluster =
      new ModelCluster(
          12, SimWorld.spec(REGIONS, REGIONS / 200, 3), ControllerSettings.defaults(), 1);

  /** Starts even, with the logarithms of the regions' rates spread this widely. */
  private void start(double spread) {
    cluster.addStorage(NODES);
    cluster.awaitServed(30_000);
    for (int region = 0; region < REGIONS; region++) {
      cluster.setRate(region, 20_000 * Math.exp(spread * cluster.world.random().nextGaussian()));
    }
    cluster.run(150_000);
  }

  private void moveAtRandom(int seconds) {
    var random = cluster.world.random();
    for (int move = 0; move < seconds * 1000 / MILLIS_PER_MOVE; move++) {
      cluster.send(
          new AdminRequest.Move(random.nextInt(REGIONS), "s" + random.nextInt(1, NODES + 1)));
      cluster.run(MILLIS_PER_MOVE);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1, 1.5})
  void makesAtMostOneMoveForFiveAskedForAndThenNone(double spread) {
    start(spread);
    long before = cluster.epochs();
    int asked = 650_000 / MILLIS_PER_MOVE;
    double worst = 0;
    for (int period = 0; period < 65; period++) {
      moveAtRandom(10);
      worst = Math.max(worst, cluster.imbalance());
    }
    long during = cluster.epochs() - before - asked;
    cluster.run(120_000);
    long settled = cluster.epochs();
    System.out.printf(
        "spread %.1f: %d asked, %d more meanwhile, %d in all; busiest node %.2f at worst, %.2f"
            + " after; %.1f topics a node%n",
        spread,
        asked,
        during,
        settled - before - asked,
        worst,
        cluster.imbalance(),
        topicsPerNode());
    cluster.run(120_000);
    assertThat(settled - before - asked).isLessThanOrEqualTo(asked / 5);
    assertThat(cluster.imbalance()).isLessThan(1.15);
    assertThat(cluster.epochs()).as("moves once settled").isEqualTo(settled);
  }

  @Test
  void stillFillsAnAddedNodeAndRelievesAnOverloadedOne() {
    start(0);
    moveAtRandom(30);
    cluster.addStorage(1);
    moveAtRandom(30);
    assertThat(cluster.ledBy("s" + (NODES + 1))).hasSizeGreaterThan(60);
    for (String node : List.of("s1", "s2", "s3")) {
      cluster.ledBy(node).forEach(region -> cluster.setRate(region, 100_000));
    }
    moveAtRandom(90);
    assertThat(cluster.imbalance()).isLessThan(1.5);
  }

  /**
   * Tidewire's day: an hour is back-filled and flushed, and then one region in 240 has half a
   * node's share of the live traffic.
   */
  @Test
  void leavesAloneWhatPassesOrCostsNothing() {
    cluster.addStorage(NODES);
    cluster.awaitServed(30_000);
    cluster.run(10_000);
    var random = cluster.world.random();
    double[] sizes =
        random.doubles(REGIONS).map(_ -> Math.exp(0.7 * random.nextGaussian())).toArray();
    long before = cluster.epochs();
    for (int second = 0; second < 65; second++) {
      for (int region = 0; region < REGIONS; region++) {
        boolean sent = random.nextDouble() < sizes[region] / 34;
        cluster.setRate(region, sent ? 130_000 : 0);
        cluster.buffers[region] += sent ? ModelStorage.BUFFER_LIMIT / 1_400 : 0;
      }
      cluster.run(1_000);
    }
    long filled = cluster.epochs();
    IntStream.range(0, REGIONS).forEach(region -> cluster.setRate(region, 0));
    Arrays.fill(cluster.buffers, 0);
    cluster.run(30_000);
    long rested = cluster.epochs();
    for (int region = 0; region < REGIONS; region++) {
      cluster.setRate(region, random.nextInt(240) == 0 ? 1_000_000 : 16_000 * sizes[region]);
    }
    double busiest = 0;
    for (int period = 0; period < 12; period++) {
      moveAtRandom(10);
      busiest += period < 6 ? 0 : cluster.imbalance() / 6;
    }
    long asked = 120_000 / MILLIS_PER_MOVE;
    long live = cluster.epochs() - rested - asked;
    System.out.printf(
        "spread of the day: %d moves in the back-fill, %d at rest, %d beside %d asked; busiest node"
            + " %.2f in the last minute%n",
        filled - before, rested - filled, live, asked, busiest);
    assertThat(rested - before).isLessThan(2L * NODES);
    assertThat(live).isLessThan(asked / 5 + NODES);
  }

  private double topicsPerNode() {
    return IntStream.range(0, REGIONS)
            .mapToObj(id -> List.of(cluster.leader(id), cluster.world.cluster().topicOf(id)))
            .distinct()
            .count()
        / (double) NODES;
  }
}
