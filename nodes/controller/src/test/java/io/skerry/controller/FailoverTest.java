package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
  private static final ControllerSettings STILL = ControllerSettings.defaults().withBalance(false);

  @Test
  void placesEvenlyWhenNodesStartOneByOne() {
    var cluster = new ModelCluster(1, SimWorld.spec(62, 2, 3), STILL, 1);
    for (int i = 0; i < 6; i++) {
      cluster.addStorage(1);
      cluster.run(3_000);
    }
    cluster.awaitServed(5_000);
    assertThat(cluster.counts()).containsOnly(10, 11);
  }

  @Test
  void replacesAKilledNodeAtOnceAndSpreadsItsRegions() {
    var cluster = ModelCluster.running(2, 60, 4, STILL);
    cluster.world.host("s2").kill();
    assertThat(cluster.awaitServed(2_000)).isLessThan(100);
    assertThat(cluster.counts()).allMatch(count -> count == 0 || (count >= 19 && count <= 21));
    assertThat(cluster.stateOf("s2")).isEqualTo("down");
  }

  @Test
  void anEmptyNodeInheritsLittleMoreThanItsShare() {
    var cluster = ModelCluster.running(2, 240, 5, STILL);
    cluster.world.host("s5").kill();
    cluster.awaitServed(2_000);
    cluster.run(10_000);
    cluster.start(cluster.world.host("s5"));
    cluster.run(3_000);
    assertThat(cluster.ledBy("s5")).isEmpty();
    cluster.world.host("s2").kill();
    cluster.awaitServed(2_000);
    assertThat(cluster.ledBy("s5")).hasSizeBetween(15, 19);
  }

  @Test
  void listsNoFailoverAsUnderWayToADeadNode() {
    var cluster = ModelCluster.running(2, 4, 2, STILL);
    cluster.world.host("s2").pause();
    cluster.world.host("s1").kill();
    cluster.await("both are down", 5_000, () -> cluster.stateOf("s2").equals("down"));
    cluster.run(1_000);
    var listed = (AdminReply.Moves) cluster.call(new AdminRequest.ListMoves());
    assertThat(listed.moves()).isNotEmpty().allMatch(move -> move.phase().equals("aborted"));

    cluster.world.host("s2").resume();
    cluster.awaitServed(10_000);
  }

  @Test
  void listsNoWritesForRegionsWhoseLeaderIsDead() {
    var cluster = ModelCluster.running(2, 4, 1, STILL);
    cluster.setRate(0, 100_000);
    cluster.await("a rate", 60_000, () -> cluster.listRegions().getFirst().bytesPerSecond() > 0);
    cluster.world.host("s1").kill();
    cluster.run(2_000);
    assertThat(cluster.listRegions()).allMatch(region -> region.bytesPerSecond() == 0);
  }

  @Test
  void mendsARecordThatAControllerWithAStorageNodesIdHasOverwritten() {
    var cluster = ModelCluster.running(2, 12, 2, STILL);
    cluster.world.hosts(Role.CONTROLLER).forEach(host -> host.kill());
    cluster.world.host("s1").kill();
    cluster.start(cluster.world.addHostOn("elsewhere", Role.CONTROLLER, "s1"));
    cluster.await("the takeover", 30_000, () -> cluster.activeController().id().equals("s1"));
    cluster.run(3_000);
    cluster.world.host("s1").kill();

    cluster.start(cluster.world.host("c1"));
    cluster.awaitServed(30_000);
    cluster.start(cluster.world.addHost(Role.STORAGE, "s1"));
    cluster.run(3_000);
    assertThat(cluster.stateOf("s1")).isEqualTo("up");
  }

  @Test
  void replacesAFrozenNodeWhichClaimsNothingWhenItWakes() {
    var cluster = ModelCluster.running(3, 12, 3, STILL);
    cluster.world.host("s1").pause();
    assertThat(cluster.awaitServed(2_000)).isBetween(700L, 1_200L);
    long epochs = cluster.epochs();
    cluster.run(15_000);
    cluster.world.host("s1").resume();
    cluster.run(3_000);
    assertThat(cluster.epochs()).isEqualTo(epochs);
    assertThat(cluster.storage.get("s1").orders).isEmpty();
    assertThat(cluster.stateOf("s1")).isEqualTo("up");
  }

  @Test
  void waitsOutALongFailureTimeout() {
    var cluster = ModelCluster.running(3, 12, 3, STILL.withFailureTimeout(Duration.ofSeconds(30)));
    long epochs = cluster.epochs();
    cluster.world.host("s1").pause();
    cluster.run(25_000);
    cluster.world.host("s1").resume();
    cluster.run(10_000);
    assertThat(cluster.epochs()).isEqualTo(epochs);

    cluster.world.host("s1").pause();
    cluster.await("it is down", 46_000, () -> cluster.stateOf("s1").equals("down"));
  }

  @Test
  void waitsOutFiveLongTimeoutsWhenMostNodesFallSilent() {
    var cluster = ModelCluster.running(3, 48, 24, STILL.withFailureTimeout(Duration.ofSeconds(6)));
    long epochs = cluster.epochs();
    cluster.world.hosts(Role.STORAGE).forEach(host -> host.pause());
    cluster.run(25_000);
    assertThat(cluster.stateOf("s1")).isEqualTo("up");
    cluster.world.hosts(Role.STORAGE).forEach(host -> host.resume());
    cluster.run(10_000);
    assertThat(cluster.epochs()).isEqualTo(epochs);

    cluster.world.hosts(Role.STORAGE).forEach(host -> host.pause());
    cluster.await("it is down", 46_000, () -> cluster.stateOf("s1").equals("down"));
  }

  /** The stalls end before, while and after the nodes are given up, one by one. */
  @Test
  void aStallOfAllStorageNodesMovesNoRegionWhateverItsLength() {
    for (int nodes : new int[] {3, 24}) {
      var cluster = ModelCluster.running(nodes, 96, nodes, STILL);
      long epochs = cluster.epochs();
      for (int millis = 700; millis <= 10_000; millis += 130) {
        eachStorageNodeInTurn(cluster, SimHost::pause);
        cluster.run(millis);
        eachStorageNodeInTurn(cluster, SimHost::resume);
        cluster.run(4_000);
        assertThat(cluster.epochs()).as("%d nodes, %d ms", nodes, millis).isEqualTo(epochs);
      }
      cluster.awaitServed(5_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1_500, 10_000})
  void replacesANodeThatDiesWhileTheOthersAreFrozen(int millis) {
    var cluster = ModelCluster.running(3, 12, 3, STILL);
    eachStorageNodeInTurn(cluster, SimHost::pause);
    cluster.run(millis);
    cluster.world.host("s1").kill();
    cluster.run(100);
    cluster.world.host("s2").resume();
    cluster.world.host("s3").resume();
    cluster.awaitServed(4_000);
    assertThat(cluster.counts()).containsExactlyInAnyOrder(0, 6, 6);
  }

  /** The survivor is never given up, but nor is it heard for a whole second together. */
  @Test
  void replacesADeadNodeThoughTheOnlyOtherKeepsStalling() {
    var cluster = ModelCluster.running(3, 12, 2, STILL);
    SimHost survivor = cluster.world.host("s2");
    cluster.world.host("s1").pause();
    for (int stall = 0; stall < 5; stall++) {
      survivor.pause();
      cluster.run(700);
      if (stall == 0) {
        cluster.world.host("s1").kill();
      }
      cluster.run(50);
      survivor.resume();
      cluster.run(200);
    }
    assertThat(cluster.ledBy("s2")).hasSize(12);
  }

  private static void eachStorageNodeInTurn(ModelCluster cluster, Consumer<SimHost> action) {
    for (SimHost host : cluster.world.hosts(Role.STORAGE)) {
      action.accept(host);
      cluster.run(5);
    }
  }

  @Test
  void isAsQuickWhenTheControllerLosesPowerWithTheNode() {
    for (int seed = 0; seed < 20; seed++) {
      var cluster = ModelCluster.running(seed, 12, 3, STILL);
      cluster.run(seed * 37L);
      cluster.activeController().losePower();
      cluster.world.host("s1").losePower();
      assertThat(cluster.awaitServed(5_000)).as("seed %d", seed).isLessThan(1_400);
    }
  }

  @Test
  void aNodeThatComesAndGoesHoldsUpNoFailoverOfANewController() {
    var cluster = ModelCluster.running(1, 12, 3, STILL);
    cluster.call(new AdminRequest.Drain("s3"));
    SimHost flapping = cluster.world.host("s3");
    for (int second = 0; second < 30; second += 2) {
      cluster.world.after(Duration.ofSeconds(second), flapping::kill);
      cluster.world.after(Duration.ofSeconds(second + 1), () -> cluster.start(flapping));
    }
    cluster.run(6_500);

    cluster.activeController().kill();
    cluster.world.host("s1").kill();

    assertThat(cluster.awaitServed(20_000)).isLessThan(1_400);
  }

  @Test
  void aDrainWaitsForANodeThatStillLeadsBecauseItsHeirCannotOpen() {
    var cluster = ModelCluster.running(1, 4, 2, STILL);
    cluster.storage.get("s2").opensNothing = true;
    cluster.stall("s1");
    cluster.run(5_000);

    var drain = cluster.send(new AdminRequest.Drain("s1"));
    cluster.run(5_000);

    assertThat(drain.reply).isNull();
    assertThat(((AdminReply.Nodes) cluster.call(new AdminRequest.ListNodes())).nodes())
        .filteredOn(node -> node.id().equals("s1"))
        .singleElement()
        .extracting(AdminReply.NodeView::state, AdminReply.NodeView::leads)
        .containsExactly("draining", 2);
    cluster.addStorage(1);
    cluster.run(1_000);
    cluster.world.host("s2").kill();
    assertThat(cluster.finish(drain)).isEqualTo(new AdminReply.Done());
    assertThat(cluster.ledBy("s1")).isEmpty();
  }

  @Test
  void aNewControllerWeighsTheOrphansOfNodesThatItNeverHeard() {
    var cluster = ModelCluster.running(1, 120, 6, STILL);
    for (int region = 0; region < cluster.regions(); region++) {
      cluster.setRate(region, cluster.leader(region).equals("s3") ? 80_000 : 100_000);
    }
    cluster.run(90_000);
    cluster.activeController().losePower();
    cluster.world.host("s1").losePower();
    cluster.world.host("s2").losePower();
    cluster.run(2_000);
    cluster.awaitServed(3_000);
    assertThat(cluster.counts()).allMatch(count -> count <= 35);
  }

  @Test
  void aNewControllerDoesNotGiveEveryOrphanToTheFirstNodeThatJoinsIt() {
    for (int seed = 0; seed < 5; seed++) {
      var cluster = ModelCluster.running(seed, 60, 6, STILL);
      cluster.run(10_000);
      for (String late : List.of("s4", "s5", "s6")) {
        cluster.world.network().slow(late, new SimNetwork.Drag(Duration.ofMillis(60), 0, true));
      }
      cluster.activeController().losePower();
      cluster.world.host("s1").losePower();
      cluster.world.host("s2").losePower();
      cluster.awaitServed(3_000);
      assertThat(cluster.counts()).as("seed %d", seed).allMatch(count -> count <= 17);
    }
  }

  @Test
  void prefersAFollowerAndThenReplacesIt() {
    var cluster = ModelCluster.running(4, 12, 4, STILL.withFollowers(1));
    var before = cluster.listRegions();
    cluster.world.host("s1").kill();
    cluster.awaitServed(1_000);
    cluster.run(500);
    for (var region : cluster.listRegions()) {
      var old = before.get(region.id());
      assertThat(region.leader())
          .isEqualTo(old.leader().equals("s1") ? old.followers().getFirst() : old.leader());
      assertThat(region.followers()).hasSize(1).doesNotContain("s1", region.leader());
      assertThat(cluster.gateway.routes().followers(region.id())).hasSize(1);
    }
  }

  @Test
  void aFollowerLeavesTheZoneThatItsLeaderMovesTo() {
    var cluster = new ModelCluster(1, SimWorld.spec(12, 2, 3), STILL.withFollowers(1), 1);
    cluster.addStorageInZones(6);
    cluster.awaitServed(5_000);
    cluster.run(2_000);

    for (var region : cluster.listRegions()) {
      int follower = Integer.parseInt(region.followers().getFirst().substring(1));
      assertThat(cluster.call(new AdminRequest.Move(region.id(), "s" + ((follower + 2) % 6 + 1))))
          .isInstanceOf(AdminReply.Moved.class);
    }

    cluster.await("followers in other zones", 3_000, () -> followersAreApart(cluster));
  }

  @Test
  void followersGoToAZoneThatComesLater() {
    var cluster = ModelCluster.running(1, 40, 2, STILL.withFollowers(1));
    cluster.run(130_000);

    cluster.start(cluster.world.addHost(Role.STORAGE, "s3", "far"));

    cluster.await("followers in other zones", 7_000, () -> followersAreApart(cluster));
  }

  private static boolean followersAreApart(ModelCluster cluster) {
    UnaryOperator<String> zoneOf = node -> cluster.world.host(node).info().zone();
    return cluster.listRegions().stream()
        .noneMatch(it -> zoneOf.apply(it.leader()).equals(zoneOf.apply(it.followers().getFirst())));
  }

  @Test
  void blamesNobodyForItsOwnPauseOrPartition() {
    var cluster = new ModelCluster(5, SimWorld.spec(12, 1, 3), STILL, 1);
    cluster.addStorage(3);
    cluster.awaitServed(5_000);
    long epochs = cluster.epochs();
    cluster.world.host("c1").pause();
    cluster.run(20_000);
    cluster.world.host("c1").resume();
    cluster.run(2_000);
    cluster.world.host("c1").jumpClock(Duration.ofHours(1));
    cluster.run(2_000);
    cluster.world.network().isolate("c1");
    cluster.run(30_000);
    cluster.world.network().heal();
    cluster.run(10_000);
    assertThat(cluster.epochs()).isEqualTo(epochs);
  }

  @Test
  void aStandbyThatWasCutOffDoesNotActOnWhatItMissed() {
    var cluster = ModelCluster.running(5, 24, 8, STILL);
    String standby = cluster.activeController().id().equals("c3") ? "c2" : "c3";
    List<String> zone = List.of(standby, "s1");
    for (SimHost other : cluster.world.hosts()) {
      for (String inside : zone.contains(other.id()) ? List.<String>of() : zone) {
        cluster.world.network().cut(other.id(), inside);
        cluster.world.network().cut(inside, other.id());
      }
    }
    cluster.run(30_000);
    long epochs = cluster.epochs();

    // It has heard one storage node throughout, and its link to the log is the first to come back.
    cluster.world.network().heal();
    // It would depose no controller that still serves.
    cluster.world.hosts(Role.CONTROLLER).stream()
        .filter(other -> !other.id().equals(standby))
        .forEach(SimHost::pause);
    for (int node = 2; node <= 8; node++) {
      cluster.world.network().cut("s" + node, standby);
    }
    cluster.await("its claim", 8_000, cluster.controllers.get(standby)::active);
    cluster.run(2_000);
    cluster.world.network().heal();
    cluster.run(10_000);

    assertThat(cluster.epochs()).isEqualTo(epochs);
  }

  @Test
  void twoControllersThatAreCutFromEachOtherSettleAndStillTakeOverFromADeadOne() {
    var cluster = new ModelCluster(5, SimWorld.spec(12, 1, 3), STILL, 2);
    cluster.addStorage(3);
    cluster.awaitServed(5_000);
    cluster.run(2_000);
    int control = cluster.world.cluster().controlRegion();
    long before = cluster.log.state(control).epoch();
    long epochs = cluster.epochs();
    cutBothWays(cluster, "c1", "c2");
    cluster.run(60_000);
    assertThat(cluster.log.state(control).epoch()).isBetween(before, before + 1);

    SimHost active = cluster.activeController();
    active.kill();
    cluster.await("a successor", 6_000, () -> !cluster.activeController().equals(active));
    cluster.run(5_000);
    assertThat(cluster.epochs()).isEqualTo(epochs);
  }

  @Test
  void ofTwoControllersThatAreCutFromEachOtherTheOneThatAllNodesHearStays() {
    var cluster = new ModelCluster(5, SimWorld.spec(12, 1, 3), STILL, 2);
    cluster.addStorage(3);
    cluster.awaitServed(5_000);
    cluster.run(2_000);
    cutBothWays(cluster, "c1", "c2");
    cluster.run(20_000);
    SimHost first = cluster.activeController();
    cutBothWays(cluster, first.id(), "g1");
    cluster.await("a successor", 12_000, () -> !cluster.activeController().equals(first));

    int control = cluster.world.cluster().controlRegion();
    long epoch = cluster.log.state(control).epoch();
    cluster.run(60_000);
    assertThat(cluster.log.state(control).epoch()).isEqualTo(epoch);
  }

  private static void cutBothWays(ModelCluster cluster, String one, String other) {
    cluster.world.network().cut(one, other);
    cluster.world.network().cut(other, one);
  }

  @Test
  void changingControllerMovesNothing() {
    var cluster = ModelCluster.running(6, 12, 3, STILL.withFollowers(1).withSnapshotEvery(2));
    long epochs = cluster.epochs();
    var before = cluster.listRegions();
    for (int i = 0; i < 4; i++) {
      SimHost active = cluster.activeController();
      active.kill();
      cluster.await("a successor", 100, () -> !cluster.activeController().equals(active));
      cluster.start(active);
      cluster.run(2_000);
      assertThat(cluster.stateOf(active.id())).isEqualTo("standby");
    }
    assertThat(cluster.epochs()).isEqualTo(epochs);
    assertThat(cluster.listRegions()).isEqualTo(before);
  }

  @Test
  void aRestartOfEverythingKeepsThePlacementAndRaisesTheGeneration() {
    var cluster = ModelCluster.running(7, 30, 5, STILL.withSnapshotEvery(1));
    List<Integer> second = cluster.ledBy("s2");
    List<SimHost> hosts = cluster.world.hosts();
    hosts.removeIf(host -> host.info().role() == Role.LOG);
    hosts.forEach(SimHost::kill);
    for (SimHost host : hosts) {
      cluster.start(host);
      cluster.run(1_000);
    }
    cluster.awaitServed(5_000);
    assertThat(cluster.counts()).containsOnly(6);
    assertThat(cluster.ledBy("s2")).isEqualTo(second);
    assertThat(cluster.identities)
        .containsExactly(new GatewayIdentity(0, 16), new GatewayIdentity(0, 32));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void regionsGoBackToNodesThatReturnLateFromARestartOfEverything(boolean newController) {
    var cluster = ModelCluster.running(7, 12, 3, STILL);
    List<Integer> second = cluster.ledBy("s2");
    List<SimHost> hosts = cluster.world.hosts();
    hosts.removeIf(host -> host.info().role() == Role.LOG);
    hosts.forEach(SimHost::kill);
    List<SimHost> late = List.of(cluster.world.host("s2"), cluster.world.host("s3"));
    hosts.removeAll(late);
    hosts.forEach(cluster::start);
    cluster.awaitServed(20_000);
    assertThat(cluster.counts()).containsExactly(12, 0, 0);
    if (newController) {
      cluster.world.hosts(Role.CONTROLLER).forEach(SimHost::kill);
      cluster.world.hosts(Role.CONTROLLER).forEach(cluster::start);
    }

    late.forEach(cluster::start);

    cluster.await("they are back", 20_000, () -> cluster.counts().equals(List.of(4, 4, 4)));
    assertThat(cluster.ledBy("s2")).isEqualTo(second);
  }

  @Test
  void nodesThatStartTogetherMayStallAndComeLateButNotDie() {
    var cluster = ModelCluster.running(7, 48, 12, STILL);
    List<SimHost> nodes = cluster.world.hosts(Role.STORAGE);
    nodes.forEach(SimHost::kill);
    cluster.restartControllers();
    cluster.run(2_000);
    cluster.start = Duration.ofSeconds(40);
    for (SimHost node : nodes) {
      cluster.start(node);
      cluster.run(node.id().equals(nodes.get(10).id()) ? 7_000 : 1_500);
    }
    cluster.awaitServed(2_000);
    long epochs = cluster.epochs();
    for (int i = 0; i < 16; i++) {
      cluster.world.host("g1").post(cluster.gateway::complainOfSilence);
      cluster.world.network().cut("s1", "g1");
      if (i % 4 == 0) {
        cluster.stall("s" + (2 + i / 4));
      }
      cluster.run(1_000);
    }
    cluster.world.network().heal();
    assertThat(cluster.epochs()).isEqualTo(epochs);
    assertThat(cluster.counts()).containsOnly(4);

    cluster.world.host("s7").kill();
    cluster.awaitServed(500);
    cluster.run(60_000);
    cluster.world.host("s8").pause();
    cluster.awaitServed(2_000);
  }

  @Test
  void oneOfThemMayBeFarBehindInReading() {
    var cluster = ModelCluster.running(7, 12, 3, STILL);
    List<SimHost> nodes = cluster.world.hosts(Role.STORAGE);
    nodes.forEach(SimHost::kill);
    cluster.restartControllers();
    cluster.start = Duration.ofSeconds(60);
    nodes.forEach(cluster::start);
    cluster.awaitServed(10_000);
    cluster.controllers.keySet().forEach(id -> cluster.world.network().cut(id, "s2"));
    cluster.send(new AdminRequest.Move(cluster.ledBy("s1").getFirst(), "s2"));
    cluster.run(20_000);
    assertThat(cluster.stateOf("s2")).isNotEqualTo("down");
    cluster.await("it to be given up", 20_000, () -> cluster.ledBy("s2").isEmpty());
  }

  @Test
  void givesUpOnANodeThatCannotHear() {
    var cluster = ModelCluster.running(8, 12, 3, STILL);
    cluster.controllers.keySet().forEach(id -> cluster.world.network().cut(id, "s2"));
    cluster.world.host("s1").kill();
    cluster.awaitServed(8_000);
    cluster.world.network().heal();
    cluster.await("s2 to be back", 10_000, () -> cluster.stateOf("s2").equals("up"));
  }
}
