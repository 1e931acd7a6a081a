package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The controller's work at size, counted in messages and in looks at regions. With {@code
 * -Dskerry.full} it has 1,000 nodes and 80,000 regions.
 */
class ScaleTest {
  private static final int NODES = Boolean.getBoolean("skerry.full") ? 1_000 : 100;
  private static final int REGIONS = 80 * NODES;

  private final ModelCluster cluster =
      new ModelCluster(
          1, SimWorld.spec(REGIONS, REGIONS / 200, 3), ControllerSettings.defaults(), 3);
  private long messages;
  private long bytes;

  private record Cost(long millis, long messages, long bytes, long visits) {}

  @Test
  void workFollowsNodesAndChanges() {
    cluster.world.network().addFilter(this::count);
    IntStream.range(0, REGIONS).forEach(region -> cluster.setRate(region, 5_000));

    Cost start = measure("cold start", () -> startNodes());
    assertThat(start.visits).isLessThan(4L * REGIONS);
    assertThat(cluster.counts()).containsOnly(80);

    cluster.run(5_000);
    Cost calm = measure("ten calm seconds", () -> cluster.run(10_000));
    assertThat(calm.visits).isZero();
    assertThat(calm.messages).isLessThan(140L * (NODES + 4));

    long epochs = cluster.epochs();
    Cost handover = measure("controller replaced", this::replaceController);
    assertThat(handover.visits).isLessThan(3L * REGIONS);
    assertThat(cluster.epochs()).isEqualTo(epochs);

    int lost = NODES / 20;
    Cost failover = measure(lost + " nodes lose power", () -> loseNodes(lost));
    assertThat(failover.millis).isLessThan(2_000);
    assertThat(failover.visits).isLessThan(5L * 80 * lost);
    assertThat(Collections.max(cluster.counts())).isLessThan(92);
  }

  @Test
  void aCalmSecondCostsTheSameWithTenTimesTheRegions() {
    assertThat(calmCost(30_000)).isEqualTo(calmCost(3_000));
  }

  @Test
  void aNodeIsGivenAtMostAThousandOrdersAtOnce() {
    var few = new ModelCluster(1, SimWorld.spec(15_000, 3, 3), ControllerSettings.defaults(), 1);
    few.addStorage(3);
    few.awaitServed(30_000);
    few.run(2_000);
    int[] largest = {0};
    few.world
        .network()
        .addFilter(
            (_, to, message) -> {
              if (to.startsWith("s") && message instanceof ControlMessage.Update update) {
                largest[0] = Math.max(largest[0], update.delta().facts().size());
              }
              return true;
            });
    few.world.host("s1").kill();
    few.awaitServed(1_500);
    assertThat(largest[0]).isBetween(1, 1_000);
  }

  @ParameterizedTest
  @CsvSource({"1500, 33, 64", "300000, 1, 8"})
  void regionsReturnToManyNodesAtThePaceThatTheirPausesAllow(
      long pauseMicros, int least, int most) {
    var some = ModelCluster.running(1, 1_200, 30, ControllerSettings.defaults());
    List<SimHost> lost = some.world.hosts(Role.STORAGE).subList(0, 10);
    some.activeController().kill();
    lost.forEach(SimHost::kill);
    some.awaitServed(20_000);
    some.pauseMicros = pauseMicros;
    some.catchUp = Duration.ofMillis(500);
    lost.forEach(some::start);
    long[] atOnce = {0};
    some.await(
        "the regions to return",
        40_000,
        () -> {
          long underWay =
              some.storage.values().stream()
                  .flatMap(
                      node -> node.orders.keySet().stream().filter(id -> node.epochOf(id) == 0))
                  .count();
          atOnce[0] = Math.max(atOnce[0], underWay);
          return Collections.min(some.counts()) == 40;
        });
    assertThat(atOnce[0]).isBetween((long) least, (long) most);
  }

  /** Messages, and regions that the storage nodes' links read, in ten seconds. */
  private static List<Long> calmCost(int regions) {
    var calm = new ModelCluster(1, SimWorld.spec(regions, 3, 3), ControllerSettings.defaults(), 1);
    calm.addStorage(3);
    calm.awaitServed(30_000);
    calm.run(5_000);
    long[] sent = {0};
    calm.world
        .network()
        .addFilter(
            (_, _, message) -> {
              sent[0] += message instanceof ControlMessage ? 1 : 0;
              return true;
            });
    calm.regionsMeasured = 0;
    calm.run(10_000);
    return List.of(sent[0], calm.regionsMeasured);
  }

  private void startNodes() {
    for (int i = 0; i < 100; i++) {
      cluster.addStorage(NODES / 100);
      cluster.run(200);
    }
    cluster.awaitServed(30_000);
  }

  private void replaceController() {
    cluster.activeController().kill();
    cluster.run(2_000);
    assertThat(cluster.stateOf("s" + NODES)).isEqualTo("up");
  }

  private void loseNodes(int count) {
    IntStream.range(0, count).forEach(i -> cluster.world.host("s" + (1 + 20 * i)).losePower());
    cluster.awaitServed(10_000);
  }

  private Cost measure(String name, Runnable phase) {
    Cost before = total();
    phase.run();
    Cost after = total();
    Cost cost =
        new Cost(
            after.millis - before.millis,
            after.messages - before.messages,
            after.bytes - before.bytes,
            after.visits - before.visits);
    System.out.printf("%d nodes, %s: %s%n", NODES, name, cost);
    return cost;
  }

  private Cost total() {
    double visits =
        cluster.world.hosts(Role.CONTROLLER).stream()
            .mapToDouble(host -> host.metrics().sum("skerry_controller_region_visits_total"))
            .sum();
    return new Cost(cluster.world.nowNanos() / 1_000_000, messages, bytes, (long) visits);
  }

  private boolean count(String from, String to, Object message) {
    if (message instanceof ControlMessage control) {
      messages++;
      bytes += ControlMessage.PROTOCOL.codec().encode(control).length;
    }
    return true;
  }
}
