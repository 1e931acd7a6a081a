package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.RollCallMessage;
import io.skerry.controller.process.ControllerSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts between gateways and storage nodes, with the balancer on. */
class RollCallTest {
  private final ModelCluster cluster =
      ModelCluster.running(1, 24, 4, ControllerSettings.defaults());

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void aNodeThatNoGatewayReachesFailsOverOnceAndComesBackWhenTheCutHeals(int gateways) {
    addGateways(gateways);
    long epochs = cluster.epochs();
    cluster.gateways.keySet().forEach(gateway -> cut(gateway, "s2"));
    cluster.await("the failover", 5_500, () -> cluster.ledBy("s2").isEmpty());
    cluster.run(120_000);
    assertThat(cluster.stateOf("s2")).isEqualTo("down");
    assertThat(cluster.epochs()).isEqualTo(epochs + 6);

    cluster.world.network().heal();
    cluster.await("s2 to be up", 13_000, () -> cluster.stateOf("s2").equals("up"));
    cluster.await("s2 to lead again", 60_000, () -> cluster.ledBy("s2").size() >= 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void anIsolatedGatewayMovesNothingEvenWhileItsLinksComeBackOneByOne(int gateways) {
    addGateways(gateways);
    long epochs = cluster.epochs();
    for (int healed = 0; healed <= 4; healed++) {
      cluster.world.network().heal();
      for (String node : List.of("s1", "s2", "s3", "s4").subList(healed, 4)) {
        cut("g1", node);
      }
      cluster.run(healed == 0 ? 60_000 : 700);
    }
    cluster.run(10_000);
    assertThat(cluster.epochs()).isEqualTo(epochs);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 7})
  void gatewaysThatEachMissAnotherNodeMoveOnlyItsRegionsAndOnlyOnce(int gateways) {
    addGateways(gateways);
    long epochs = cluster.epochs();
    cut("g1", "s1");
    cut("g2", "s2");
    cluster.run(60_000);
    assertThat(cluster.counts()).containsExactly(0, 0, 12, 12);
    assertThat(cluster.epochs()).isEqualTo(epochs + 12);
  }

  @Test
  void gatewaysThatBetweenThemMissEveryNodeLeaveMostWhereTheyAre() {
    addGateways(4);
    long epochs = cluster.epochs();
    for (int i = 1; i <= 4; i++) {
      cut("g" + i, "s" + i);
    }
    cluster.run(60_000);
    assertThat(cluster.counts()).containsExactlyInAnyOrder(0, 0, 12, 12);
    assertThat(cluster.epochs()).isEqualTo(epochs + 12);
  }

  @Test
  void anIsolatedGatewayDoesNotShieldANodeThatTheOtherMisses() {
    addGateways(2);
    cluster.storage.keySet().forEach(node -> cut("g1", node));
    cut("g2", "s3");
    cluster.await("the failover", 5_500, () -> cluster.ledBy("s3").isEmpty());
    cluster.run(10_000);
    assertThat(cluster.counts()).containsExactly(8, 8, 0, 8);
  }

  @Test
  void aNodeWhoseLinkFlapsStaysDown() {
    long epochs = cluster.epochs();
    for (int flap = 0; flap < 10; flap++) {
      cut("g1", "s2");
      cluster.run(6_000);
      cluster.world.network().heal();
      cluster.run(6_000);
    }
    assertThat(cluster.epochs()).isEqualTo(epochs + 6);
  }

  @Test
  void aGatewayThatIsCutOffFromAllSaysSoItselfButNotOneThatOnlyLacksAController() {
    cluster.controllers.keySet().forEach(node -> cluster.world.network().cut(node, "g1"));
    List.of("s1", "s2").forEach(node -> cluster.world.network().cut(node, "g1"));
    cluster.run(30_000);
    assertThat(cluster.gateway.cutOff()).isFalse();

    cluster.world.network().cut("s3", "g1");
    cluster.await("it to be unready", 5_000, cluster.gateway::cutOff);
    cluster.world.network().heal();
    cluster.await("it to be ready", 2_000, () -> !cluster.gateway.cutOff());
  }

  @Test
  void aStandbyPassesOnTheCallsOfAGatewayThatIsCutFromTheActiveController() {
    long epochs = cluster.epochs();
    addGateways(3);
    var active = cluster.activeController();
    cluster.world.network().cut(active.id(), "g1");
    cluster.run(20_000);
    assertThat(cluster.activeController()).isSameAs(active);

    assertThat(cluster.call(new AdminRequest.Move(cluster.ledBy("s1").getFirst(), "s2")))
        .isNotInstanceOf(AdminReply.Failed.class);
    assertThat(cluster.epochs()).isEqualTo(epochs + 1);
    assertThat(cluster.call(new AdminRequest.Move(0, "s9"))).asString().contains("no storage node");
  }

  @Test
  void theCallsEndWithTheComplaints() {
    int[] messages = {0};
    cluster
        .world
        .network()
        .addFilter(
            (_, _, message) -> {
              messages[0] += message instanceof RollCallMessage ? 1 : 0;
              return true;
            });
    cluster.world.host("g1").post(cluster.gateway::complainOfSilence);
    cluster.run(5_000);
    assertThat(messages[0]).isPositive();
    messages[0] = 0;
    cluster.run(30_000);
    assertThat(messages[0]).isZero();
  }

  private void addGateways(int total) {
    for (int i = 2; i <= total; i++) {
      cluster.start(cluster.world.addHost(Role.GATEWAY, "g" + i));
    }
    cluster.run(2_000);
  }

  /** Cuts a link, of which the gateway complains for as long as the node leads any region. */
  private void cut(String gateway, String node) {
    cluster.world.network().cut(node, gateway);
    complain(gateway, node);
  }

  private void complain(String gateway, String node) {
    if (!cluster.ledBy(node).isEmpty()) {
      cluster.world.host(gateway).post(cluster.gateways.get(gateway)::complainOfSilence);
      cluster.world.after(Duration.ofMillis(250), () -> complain(gateway, node));
    }
  }
}
