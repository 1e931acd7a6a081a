package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Regions keep to their topics' zones. With {@code -Dskerry.full} there are 150 nodes. */
class HomeZonesTest {
  private static final int NODES = Boolean.getBoolean("skerry.full") ? 150 : 15;
  private static final int REGIONS = 80 * NODES;

  private final ModelCluster cluster =
      new ModelCluster(
          5, SimWorld.spec(REGIONS, REGIONS / 200, 3), ControllerSettings.defaults(), 1);
  private long epochsBefore;

  @Test
  void nodesThatJoinLateGetTheirOwnZonesRegions() {
    cluster.addStorageInZones(2);
    cluster.awaitServed(30_000);
    cluster.addStorageInZones(NODES - 2);
    cluster.run(110_000);
    assertThat(cluster.counts()).containsOnly(80);
    assertThat(shareAtHome("late nodes")).isEqualTo(1);
  }

  @Test
  void movesThatLeaveTheChoiceToTheControllerKeepRegionsAtHome() {
    startWithUnevenLoad();
    for (int move = 0; move < REGIONS / 2; move++) {
      cluster.send(new AdminRequest.Move(cluster.world.random().nextInt(REGIONS), ""));
      cluster.run(100);
    }
    cluster.run(60_000);
    assertThat(shareAtHome("moves")).isGreaterThan(0.95);
    assertThat(cluster.imbalance()).isLessThan(1.15);
  }

  @Test
  void aZoneThatReturnsIsRefilledWithItsOwnRegions() {
    startWithUnevenLoad();
    List<SimHost> lost =
        cluster.world.hosts(Role.STORAGE).stream()
            .filter(host -> host.info().zone().equals("b"))
            .toList();
    lost.forEach(SimHost::kill);
    cluster.run(60_000);
    assertThat(shareAtHome("a lost zone")).isGreaterThan(0.6);
    lost.forEach(cluster::start);
    cluster.run(120_000);
    assertThat(shareAtHome("its return")).isGreaterThan(0.85);
    assertThat(cluster.imbalance()).isLessThan(1.15);
    cluster.run(60_000);
    assertThat(cluster.epochs()).as("no move is made for a zone's sake").isEqualTo(epochsBefore);
  }

  private void startWithUnevenLoad() {
    cluster.addStorageInZones(NODES);
    cluster.awaitServed(30_000);
    assertThat(shareAtHome("the first placement")).isEqualTo(1);
    for (int region = 0; region < REGIONS; region++) {
      cluster.setRate(region, 20_000 * Math.exp(cluster.world.random().nextGaussian()));
    }
    cluster.run(90_000);
    assertThat(shareAtHome("balancing")).isGreaterThan(0.95);
  }

  private double shareAtHome(String after) {
    double share = IntStream.range(0, REGIONS).filter(this::isAtHome).count() / (double) REGIONS;
    System.out.printf(
        "after %s: %.3f at home, %d moves, busiest node %.2f%n",
        after, share, cluster.epochs() - epochsBefore, cluster.imbalance());
    epochsBefore = cluster.epochs();
    return share;
  }

  private boolean isAtHome(int region) {
    String home = Character.toString('a' + 3 * region / REGIONS);
    return cluster.world.host(cluster.leader(region)).info().zone().equals(home);
  }
}
