package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six storage nodes and three gateways, of which some lack CPU. */
class StarvedNodesTest {
  private final ModelCluster cluster =
      ModelCluster.running(1, 240, 6, ControllerSettings.defaults());
  private final Set<String> starved = new HashSet<>();
  private final Map<String, Integer> waitMillis = new HashMap<>();

  @BeforeEach
  void start() {
    cluster.start(cluster.world.addHost(Role.GATEWAY, "g2"));
    cluster.start(cluster.world.addHost(Role.GATEWAY, "g3"));
    IntStream.range(0, 240).forEach(region -> cluster.setRate(region, 20_000));
    cluster.storage.values().forEach(node -> node.scanCost = 0.5);
    cluster.gateways.forEach((id, link) -> cluster.world.host(id).post(() -> link.setReady(true)));
    work();
    cluster.run(40_000);
  }

  private void work() {
    starved.forEach(id -> cluster.world.host(id).starve(Duration.ofMillis(20)));
    cluster.gateways.forEach(
        (id, link) -> {
          if (!link.cutOff()) {
            link.waits().recordRequest(waitMillis.getOrDefault(id, 20) * 1_000_000L);
          }
        });
    cluster.world.after(Duration.ofMillis(50), this::work);
  }

  private List<String> unready() {
    return cluster.gateways.keySet().stream()
        .filter(id -> cluster.gateways.get(id).cutOff())
        .toList();
  }

  @Test
  void aNodeThatHoldsUpWideReadsKeepsWhatItCanServeUntilItIsWell() {
    cluster.storage.get("s1").scanCost = 2.5;
    cluster.await("s1 to shed", 10_000, () -> cluster.ledBy("s1").size() <= 16);
    cluster.run(60_000);
    long epochs = cluster.epochs();
    cluster.run(300_000);
    assertThat(cluster.epochs()).as("moves once settled").isEqualTo(epochs);
    assertThat(cluster.ledBy("s1")).hasSizeBetween(6, 20);
    assertThat(cluster.call(new AdminRequest.ListMoves()))
        .asString()
        .contains("balance")
        .doesNotContain("sick", "failover");

    cluster.storage.get("s1").scanCost = 0.5;
    cluster.await("s1 to be filled", 120_000, () -> cluster.ledBy("s1").size() >= 36);
  }

  @Test
  void evenMemoryDoesNotKeepItsRegionsThere() {
    Arrays.fill(cluster.buffers, 2_000);
    cluster.storage.keySet().stream()
        .skip(3)
        .forEach(id -> cluster.call(new AdminRequest.Drain(id)));
    cluster.storage.values().forEach(node -> node.scanCost = 0.1);
    cluster.run(90_000);
    cluster.storage.get("s1").scanCost = 5;
    cluster.await("s1 to shed", 15_000, () -> cluster.ledBy("s1").size() <= 12);
  }

  @Test
  void aNodeWhoseRegionsCannotLeaveIsCutOnlyOnce() {
    cluster.storage.values().forEach(node -> node.declining = true);
    cluster.storage.get("s1").scanCost = 1.5;
    cluster.run(60_000);
    assertThat(cluster.call(new AdminRequest.ListNodes())).asString().containsPattern("gets 3\\d%");
  }

  @Test
  void aTroubleThatManyNodesShareMovesNothing() {
    long epochs = cluster.epochs();
    List.of("s1", "s2", "s3").forEach(id -> cluster.storage.get(id).scanCost = 2.5);
    cluster.run(60_000);
    assertThat(cluster.epochs()).isEqualTo(epochs);
  }

  @Test
  void anOverloadOfReadsMovesNothingThoughItsQueueFormsAtOneNode() {
    long epochs = cluster.epochs();
    cluster.storage.values().forEach(node -> node.scanCost = 1.2);
    cluster.storage.get("s1").scanCost = 1.5;
    cluster.run(120_000);
    assertThat(cluster.epochs()).isEqualTo(epochs);
  }

  @Test
  void lateWritesEverywhereStopEvenUrgentMovesForAMinute() {
    cluster.gateways.keySet().forEach(id -> waitMillis.put(id, 4_000));
    cluster.run(3_000);
    long epochs = cluster.epochs();
    cluster.addStorage(1);
    cluster.storage.get("s1").scanCost = 2.5;
    cluster.run(50_000);
    assertThat(cluster.epochs()).isEqualTo(epochs);
    cluster.await("the new node to be filled", 20_000, () -> cluster.ledBy("s7").size() > 20);
  }

  @Test
  void aStarvedNodeThatMayBeTheirCauseStillSheds() {
    cluster.gateways.keySet().forEach(id -> waitMillis.put(id, 4_000));
    starved.add("s1");
    cluster.storage.get("s1").scanCost = 2.5;
    cluster.await("s1 to shed", 10_000, () -> cluster.ledBy("s1").size() <= 16);
  }

  @Test
  void aStarvedGatewayIsUnreadyWhileOthersHaveRoom() {
    starved.add("g2");
    cluster.run(10_000);
    assertThat(unready()).as("while it keeps up").isEmpty();

    waitMillis.put("g2", 900);
    cluster.await("g2 to leave", 6_000, () -> unready().equals(List.of("g2")));
    assertThat(cluster.stateOf("g2")).isEqualTo("slow");
    cluster.run(10_000);
    assertThat(unready()).containsExactly("g2");

    waitMillis.put("g1", 900);
    cluster.await("g2 to be needed", 8_000, () -> unready().isEmpty());
    waitMillis.remove("g1");
    assertAllStay(50);
  }

  @Test
  void itReturnsWhenTheOthersGo() {
    starved.add("g1");
    waitMillis.put("g1", 900);
    cluster.await("g1 to leave", 6_000, () -> unready().equals(List.of("g1")));
    cluster.world.host("g2").kill();
    cluster.world.host("g3").kill();
    cluster.await("g1 to be needed", 4_000, () -> unready().isEmpty());
  }

  @Test
  void anOverloadOfMostGatewaysSendsNoneAway() {
    starved.addAll(List.of("g1", "g2"));
    starved.forEach(id -> waitMillis.put(id, 3_000));
    assertAllStay(60);
  }

  @Test
  void norDoGatewaysThatAreTooSlowToEndAWriteHaveRoom() {
    starved.addAll(cluster.gateways.keySet());
    waitMillis.putAll(Map.of("g1", 3_000, "g2", 0, "g3", 0));
    assertAllStay(60);
  }

  private void assertAllStay(int seconds) {
    for (int second = 0; second < seconds; second++) {
      cluster.run(1_000);
      assertThat(unready()).isEmpty();
    }
  }
}
