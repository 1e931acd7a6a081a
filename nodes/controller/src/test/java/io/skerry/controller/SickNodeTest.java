package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SickNodeTest {
  private final ModelCluster cluster =
      ModelCluster.running(1, 80, 8, ControllerSettings.defaults().withFollowers(1));
  private final SimStore store = cluster.world.store();

  private void cutOff(String node, boolean cut) {
    store.cutOff(node, cut);
    cluster.storage.get(node).backlogged = cut;
  }

  private String reasonOf(String node) {
    return ((AdminReply.Nodes) cluster.call(new AdminRequest.ListNodes()))
        .nodes().stream().filter(view -> view.id().equals(node)).findFirst().orElseThrow().reason();
  }

  private void awaitEmpty(String node) {
    cluster.await(node + " to be empty", 15_000, cluster.storage.get(node).orders::isEmpty);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void losesItsRegionsAndIsGivenNoneUntilItIsWell(boolean cut) {
    IntStream.range(0, 80).forEach(region -> cluster.setRate(region, 20_000));
    store.cutOff("s1", cut);
    store.limitUploads("s1", 200_000);
    cluster.storage.get("s1").backlogged = true;
    awaitEmpty("s1");
    cluster.storage.get("s1").backlogged = false;
    cluster.world.host("s2").kill();
    cluster.run(120_000);
    assertThat(cluster.storage.get("s1").orders).isEmpty();
    assertThat(cluster.stateOf("s1")).isEqualTo("sick");
    assertThat(reasonOf("s1")).contains(cut ? "cannot use the object store" : "is slow");
    assertThat(cluster.call(new AdminRequest.Move(0, "s1")).toString()).contains("s1 is sick");

    store.cutOff("s1", false);
    store.limitUploads("s1", 0);
    cluster.run(40_000);
    assertThat(cluster.stateOf("s1")).isEqualTo("up");
    assertThat(cluster.ledBy("s1")).hasSizeGreaterThan(8);
  }

  @Test
  void mostNodesMayBeSickTogether() {
    List<String> zones = List.of("s1", "s2", "s3", "s4", "s5");
    zones.forEach(node -> cutOff(node, true));
    zones.forEach(this::awaitEmpty);
  }

  @Test
  void nothingMovesWhenTheStoreItselfFailsAndOneNodeNoticesFirst() {
    long epochs = cluster.epochs();
    cluster.storage.keySet().forEach(node -> store.cutOff(node, true));
    cutOff("s1", true);
    cluster.run(60_000);
    assertThat(cluster.stateOf("s1")).isEqualTo("sick");
    cluster.storage.keySet().forEach(node -> cutOff(node, false));
    cluster.run(3_000);
    assertThat(cluster.storage.keySet()).allMatch(node -> cluster.stateOf(node).equals("up"));
    assertThat(cluster.epochs()).isEqualTo(epochs);
  }

  @Test
  void aDeadNodesRegionsGoToSickNodesIfThereAreNoOthers() {
    cluster.storage.keySet().forEach(node -> cutOff(node, true));
    cluster.run(10_000);
    cluster.world.host("s1").kill();
    cluster.awaitServed(2_000);
  }

  @Test
  void aNodeThatIsOnlyBusyUploadingSharesTheRegionsOfManyDeadOnes() {
    cluster.storage.get("s1").backlogged = true;
    cluster.run(5_000);
    int before = cluster.ledBy("s1").size();
    List.of("s6", "s7", "s8").forEach(node -> cluster.world.host(node).kill());
    cluster.run(1_000);
    cluster.awaitServed(2_000);
    assertThat(cluster.ledBy("s1")).hasSizeGreaterThan(before + 2);
  }

  @Test
  void aSickNodeIsNoTakerForADrain() {
    leaveOnlyS1Well();
    assertThat(cluster.call(new AdminRequest.Drain("s1")).toString())
        .contains("CONFLICT", "there are 0", "is sick: it cannot use the object store");
    assertThat(cluster.stateOf("s1")).isEqualTo("up");
  }

  @Test
  void regionsThatCannotOpenOnASickNodeGoToADrainedOne() {
    assertThat(cluster.call(new AdminRequest.Drain("s8"))).isEqualTo(new AdminReply.Done());
    cluster.world.host("s8").kill();
    leaveOnlyS1Well();
    cluster.storage.values().forEach(node -> node.opensNothing = true);
    cluster.world.host("s1").kill();
    cluster.run(5_000);
    cluster.start(cluster.world.host("s8"));
    cluster.awaitServed(5_000);
  }

  private void leaveOnlyS1Well() {
    List<String> others =
        cluster.storage.keySet().stream()
            .filter(node -> !node.equals("s1") && cluster.world.host(node).running())
            .toList();
    others.forEach(node -> cutOff(node, true));
    others.forEach(this::awaitEmpty);
  }

  @Test
  void aBacklogOnALinkLikeTheOthersIsNoSickness() {
    long epochs = cluster.epochs();
    cluster.storage.keySet().forEach(node -> store.limitUploads(node, 300_000));
    cluster.storage.get("s1").backlogged = true;
    cluster.run(60_000);
    assertThat(cluster.stateOf("s1")).isEqualTo("up");
    assertThat(cluster.epochs()).isEqualTo(epochs);
  }

  @Test
  void aWellClusterSendsNoProbes() {
    cluster.run(60_000);
    assertThat(store.list("probes/")).isEmpty();
  }
}
