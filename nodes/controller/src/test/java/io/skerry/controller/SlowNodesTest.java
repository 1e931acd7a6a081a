package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.timing.TimingMessage;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules for setting nodes aside. The simulator has the faults themselves, with real writes. */
final class SlowNodesTest {
  private static final Duration DELAY = Duration.ofMillis(300);

  private final Set<String> delayed = new HashSet<>();
  private ModelCluster cluster;
  private boolean starving;

  private void start(int nodes) {
    cluster = ModelCluster.running(1, 4 * nodes, nodes, ControllerSettings.defaults());
    cluster.start(cluster.world.addHost(Role.GATEWAY, "g2"));
    cluster.start(cluster.world.addHost(Role.GATEWAY, "g3"));
    write();
    cluster.run(3_000);
  }

  /** Has the gateways record the waits that writes to every region's leader would meet. */
  private void write() {
    for (SimHost node : cluster.world.hosts(Role.STORAGE)) {
      if (!cluster.storage.get(node.id()).orders.isEmpty()) {
        long nanos = 20_000_000 + (delayed.contains(node.id()) ? DELAY.toNanos() : 0);
        cluster
            .gateways
            .values()
            .forEach(link -> link.waits().record(node.info().address(), 0, nanos));
      }
    }
    cluster.world.after(Duration.ofMillis(200), this::write);
  }

  private void delay(int nodes) {
    for (int i = 1; i <= nodes; i++) {
      delayed.add("s" + i);
      cluster.world.network().slow("s" + i, new SimNetwork.Drag(DELAY, 0, false));
    }
  }

  private void heal() {
    delayed.clear();
    cluster.world.network().heal();
  }

  private List<AdminReply.NodeView> slow() {
    return ((AdminReply.Nodes) cluster.call(new AdminRequest.ListNodes()))
        .nodes().stream().filter(node -> node.state().equals("slow")).toList();
  }

  @Test
  void workInShortTurnsDoesNotHideASlowNetwork() {
    start(3);
    workInShortTurns(cluster.world.host("s1"));
    cluster.run(10_000);
    assertThat(slow()).isEmpty();
    delay(1);
    cluster.await("s1 to be empty", 5_000, () -> cluster.ledBy("s1").isEmpty());
  }

  @Test
  void findingsMayComeAsASplitRetiresARegionThatItsHeirStillReplays() {
    start(6);
    cluster.addTopicForSplits();
    delayed.add("s1");
    stutter(cluster.world.host("s1"));
    cluster.await("s1 to be empty", 20_000, () -> cluster.ledBy("s1").isEmpty());
    List<Integer> orphans = cluster.ledBy("s2");
    cluster.storage.values().forEach(node -> node.replaysSlowly = true);
    cluster.world.host("s2").kill();
    cluster.run(500);

    assertThat(orphans)
        .isNotEmpty()
        .map(region -> cluster.call(new AdminRequest.Split(region)))
        .hasOnlyElementsOfType(AdminReply.Split.class);
  }

  private void stutter(SimHost node) {
    stutter(node, 400);
  }

  private void stutter(SimHost node, int stopMillis) {
    node.pause();
    cluster.world.after(Duration.ofMillis(stopMillis), node::resume);
    cluster.world.after(Duration.ofMillis(stopMillis + 50), () -> stutter(node, stopMillis));
  }

  private void workInShortTurns(SimHost node) {
    node.work(Duration.ofMillis(7));
    cluster.world.after(Duration.ofMillis(10), () -> workInShortTurns(node));
  }

  @Test
  void workWithoutABreakDoesNotHideASlowNetwork() {
    start(3);
    workWithoutABreak(cluster.world.host("s1"));
    cluster.run(10_000);
    assertThat(slow()).isEmpty();
    delay(1);
    cluster.await("s1 to be empty", 5_000, () -> cluster.ledBy("s1").isEmpty());
  }

  private void workWithoutABreak(SimHost node) {
    node.work(Duration.ofMillis(99));
    cluster.world.after(Duration.ofMillis(100), () -> workWithoutABreak(node));
  }

  @Test
  void aLackOfCpuThatAllShareMovesNoRegion() {
    start(6);
    starving = true;
    cluster.world.hosts(Role.STORAGE).forEach(this::starve);
    cluster.world.hosts(Role.GATEWAY).forEach(this::starve);
    cluster.run(3_000);

    // Its loop waits for threads that get no core, which it cannot tell from being stopped.
    delayed.add("s1");
    stall(cluster.world.host("s1"), 10, Duration.ofMillis(650));
    assertThat(slow()).isEmpty();
    stall(cluster.world.host("s2"), 1, Duration.ofSeconds(3));
    assertThat(cluster.call(new AdminRequest.ListMoves())).asString().doesNotContain("from=s");

    cluster.world.host("s3").kill();
    cluster.await("a dead node to be empty", 3_000, () -> cluster.ledBy("s3").isEmpty());
    starving = false;
    stall(cluster.world.host("s1"), 20, Duration.ofMillis(650));
    assertThat(slow()).extracting(AdminReply.NodeView::id).containsExactly("s1");
  }

  /** As the two that are left of three, whose log nodes and controller have little to do. */
  @Test
  void norDoesALackOfCpuOnTheStorageNodesAlone() {
    start(2);
    starving = true;
    cluster.world.hosts(Role.STORAGE).forEach(this::starve);
    cluster.run(3_000);
    long epochs = cluster.epochs();

    delayed.add("s1");
    cluster.world.network().delay("s1", TimingMessage.Pong.class, DELAY);
    cluster.run(15_000);
    stall(cluster.world.host("s2"), 1, Duration.ofSeconds(3));
    assertThat(cluster.epochs()).isEqualTo(epochs);

    starving = false;
    cluster.await("the slow node to be empty", 8_000, () -> cluster.ledBy("s1").isEmpty());
  }

  @Test
  void aNodeThatStuttersOrFreezesBesideBusyMachinesIsNotExcused() {
    start(6);
    starving = true;
    List.of("s3", "s4", "s5", "s6").forEach(id -> starve(cluster.world.host(id)));
    cluster.run(3_000);

    delayed.add("s1");
    stutter(cluster.world.host("s1"));
    cluster.await("s1 to be empty", 10_000, () -> cluster.ledBy("s1").isEmpty());
    cluster.world.host("s2").pause();
    cluster.await("s2 to be empty", 2_000, () -> cluster.ledBy("s2").isEmpty());
  }

  @Test
  void oneMachineThatLacksCpuAmongIdleOnesIsSetAside() {
    start(6);
    starving = true;
    starve(cluster.world.host("s1"));
    cluster.run(3_000);

    delayed.add("s1");
    cluster.world.network().delay("s1", TimingMessage.Pong.class, DELAY);
    cluster.await("s1 to be empty", 5_000, () -> cluster.ledBy("s1").isEmpty());
  }

  @Test
  void aSlowNodeKeepsItsRegionsUntilTheStoreIsBack() {
    start(6);
    List<Integer> regions = cluster.ledBy("s1");
    cluster.storage.keySet().forEach(node -> cluster.world.store().cutOff(node, true));
    cluster.storage.get("s6").backlogged = true;
    cluster.await("the outage to show", 5_000, () -> cluster.stateOf("s6").equals("sick"));
    delay(1);
    cluster.run(8_000);
    assertThat(cluster.ledBy("s1")).isEqualTo(regions);

    cluster.storage.keySet().forEach(node -> cluster.world.store().cutOff(node, false));
    cluster.storage.get("s6").backlogged = false;
    cluster.await("s1 to be empty", 15_000, () -> cluster.ledBy("s1").isEmpty());
  }

  @Test
  void aSlowNodeLosesItsRegionsIfTheStoreFailsOnlyControllers() {
    start(6);
    cluster.controllers.keySet().forEach(node -> cluster.world.store().cutOff(node, true));
    cluster.send(new AdminRequest.Unset("any"));
    cluster.run(8_000);
    assertThat(cluster.call(new AdminRequest.ListProblems()))
        .asString()
        .contains("cannot use the object store");
    delay(1);
    cluster.await("s1 to be empty", 8_000, () -> cluster.ledBy("s1").isEmpty());
  }

  @Test
  void starvedGatewaysDoNotExcuseAStutterOfOneStorageNode() {
    start(3);
    IntStream.rangeClosed(4, 12)
        .forEach(i -> cluster.start(cluster.world.addHost(Role.GATEWAY, "g" + i)));
    starving = true;
    cluster.world.hosts(Role.GATEWAY).forEach(this::starve);
    cluster.run(3_000);
    delayed.add("s1");
    stutter(cluster.world.host("s1"), 630);
    cluster.await("s1 to be empty", 10_000, () -> cluster.ledBy("s1").isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 630})
  void anHeirThatStuttersIsSetAsideThoughItReplays(int stopMillis) {
    start(6);
    cluster.storage.values().forEach(node -> node.replaysSlowly = true);
    List<Integer> orphans = cluster.ledBy("s1");
    cluster.world.host("s1").kill();
    cluster.run(1_000);
    String heir =
        cluster.storage.keySet().stream()
            .filter(id -> !id.equals("s1") && cluster.ledBy(id).contains(orphans.getFirst()))
            .findFirst()
            .orElseThrow();
    delayed.add(heir);
    stutter(cluster.world.host(heir), stopMillis);
    cluster.await(heir + " to be set aside", 10_000, () -> cluster.stateOf(heir).equals("slow"));
  }

  @Test
  void theHeirsOfASlowNodeAreNotSetAsideForReplayingItsRegions() {
    start(6);
    cluster.storage.values().forEach(node -> node.replaysSlowly = true);
    delay(1);
    cluster.await("s1 to be empty", 5_000, () -> cluster.ledBy("s1").isEmpty());
    String heir = anHeir();
    delayed.add(heir);
    cluster.world.network().delay(heir, TimingMessage.Pong.class, DELAY);
    cluster.run(15_000);
    assertThat(slow()).extracting(AdminReply.NodeView::id).containsExactly("s1");

    cluster.storage.forEach((id, node) -> cluster.world.host(id).post(node::finishReplays));
    cluster.await("the heir to be empty", 3_000, () -> cluster.ledBy(heir).isEmpty());
  }

  /** Beside an idle witness, a busy node's probe is slow for want of a core. */
  @Test
  void norDoesASlowProbeOfTheStoreWhileAllLackCpu() {
    start(6);
    starving = true;
    cluster.world.hosts(Role.STORAGE).forEach(this::starve);
    cluster.world.hosts(Role.GATEWAY).forEach(this::starve);
    cluster.run(3_000);
    long epochs = cluster.epochs();

    cluster.world.store().limitUploads("s1", 200_000);
    cluster.storage.get("s1").backlogged = true;
    cluster.run(30_000);
    assertThat(cluster.epochs()).isEqualTo(epochs);

    cluster.world.store().cutOff("s2", true);
    cluster.storage.get("s2").backlogged = true;
    cluster.await("a node that fails to be empty", 15_000, () -> cluster.ledBy("s2").isEmpty());
    starving = false;
    cluster.await("the slow node to be empty", 25_000, () -> cluster.ledBy("s1").isEmpty());
  }

  @Test
  void aNodeThatFreezesJustAfterALackOfCpuIsReplacedAsSoonAsEver() {
    start(6);
    starving = true;
    cluster.world.hosts(Role.STORAGE).forEach(this::starve);
    cluster.world.hosts(Role.GATEWAY).forEach(this::starve);
    cluster.run(3_000);
    starving = false;
    cluster.run(1_500);
    cluster.world.host("s1").pause();
    cluster.await("its regions to fail over", 2_000, () -> cluster.ledBy("s1").isEmpty());
  }

  private void starve(SimHost node) {
    if (starving) {
      if (!node.paused()) {
        node.starve(Duration.ofMillis(20));
      }
      cluster.world.after(Duration.ofMillis(50), () -> starve(node));
    }
  }

  private void stall(SimHost node, int times, Duration length) {
    for (int time = 0; time < times; time++) {
      cluster.world.await("it to run", Duration.ofSeconds(1), () -> !node.paused());
      node.pause();
      cluster.world.runFor(length);
      node.resume();
      cluster.run(50);
    }
  }

  @Test
  void aSlowNodeIsNamedEmptiedAndGivenNothing() {
    start(3);
    delay(1);
    cluster.await("s1 to be empty", 4_000, () -> cluster.ledBy("s1").isEmpty());
    assertThat(slow()).singleElement().asString().contains("id=s1", "pings late");
    assertThat(cluster.call(new AdminRequest.ListProblems())).asString().contains("slow node s1");
    assertThat(cluster.call(new AdminRequest.ListMoves())).asString().contains("reason=slow");
    assertThat(cluster.call(new AdminRequest.Move(5, "s1"))).asString().contains("s1 is slow");
    cluster.activeController().kill();
    cluster.run(60_000);
    cluster.world.host("s2").kill();
    cluster.awaitServed(2_000);
    assertThat(cluster.ledBy("s3")).hasSize(12);
    assertThat(cluster.call(new AdminRequest.ListMoves())).asString().doesNotContain("to=s1");

    cluster.world.host("s3").kill();
    cluster.awaitServed(8_000);
    assertThat(cluster.ledBy("s1")).as("a slow leader is better than none").hasSize(12);
  }

  @Test
  void aNodeThatRelapsesRestsLongerEachTime() {
    start(4);
    long restMillis = 15_000;
    for (int relapse = 0; relapse < 3; relapse++, restMillis *= 2) {
      delay(1);
      cluster.await("s1 to be empty", 6_000, () -> cluster.ledBy("s1").isEmpty());
      heal();
      long awayMillis = cluster.await("s1 to lead", 99_000, () -> !cluster.ledBy("s1").isEmpty());
      assertThat(awayMillis).isBetween(restMillis, restMillis + 12_000);
      cluster.run(5_000);
    }
  }

  @Test
  void aNodeThatOnlyRestsMakesWayForOneThatIsSlowNow() {
    start(6);
    delay(2);
    cluster.run(5_000);
    assertThat(slow()).hasSize(2);
    heal();
    cluster.run(2_000);
    delayed.add("s3");
    cluster.world.network().slow("s3", new SimNetwork.Drag(DELAY, 0, false));
    cluster.await("s3 to be empty", 4_000, () -> cluster.ledBy("s3").isEmpty());
    assertThat(slow()).extracting(AdminReply.NodeView::id).hasSize(2).contains("s3");
  }

  /** Three machines with ten storage nodes each, and gateways on two of them. */
  private void startOnMachines(long seed) {
    cluster = new ModelCluster(seed, SimWorld.spec(120, 2, 3), ControllerSettings.defaults(), 1);
    for (int i = 0; i < 30; i++) {
      cluster.start(cluster.world.addHostOn("m" + i / 10, Role.STORAGE, "s" + i));
    }
    cluster.start(cluster.world.addHostOn("m0", Role.GATEWAY, "g2"));
    cluster.start(cluster.world.addHostOn("m1", Role.GATEWAY, "g3"));
    cluster.awaitServed(10_000);
    write();
    cluster.run(3_000);
  }

  @Test
  void aGatewaysNeighboursProveNothingWhenTheWholeNetworkIsSlow() {
    for (int seed = 0; seed < 10; seed++) {
      startOnMachines(seed);
      for (String machine : List.of("m0", "m1", "m2", "g1")) {
        cluster.world.network().slow(machine, new SimNetwork.Drag(DELAY, 0, false));
      }
      IntStream.range(16, 30).forEach(i -> delayed.add("s" + i));
      cluster.run(10_000);
      assertThat(slow()).as("seed %d", seed).isEmpty();
      heal();
    }
  }

  @Test
  void aMachineThatLosesPacketsIsSetAsideWholeThoughOnlyOneNodesWaitShowsIt() {
    for (int seed = 0; seed < 10; seed++) {
      startOnMachines(seed);
      cluster.world.network().slow("m1", new SimNetwork.Drag(Duration.ZERO, 0.1, false));
      delayed.add("s10");
      cluster.run(9_000);
      assertThat(slow())
          .as("seed %d", seed)
          .hasSize(10)
          .allMatch(node -> node.address().startsWith("m1:") && node.leads() == 0);
      heal();
    }
  }

  @Test
  void aMachineThatStuttersIsSetAsideThoughItsFirstStopEmptiedIt() {
    for (int seed = 0; seed < 10; seed++) {
      startOnMachines(seed);
      cluster.run(2_000 + 25L * seed);
      List<SimHost> machine =
          IntStream.range(20, 30).mapToObj(i -> cluster.world.host("s" + i)).toList();
      for (int stop = 0; stop < 8; stop++) {
        machine.forEach(SimHost::pause);
        cluster.run(650);
        machine.forEach(SimHost::resume);
        cluster.run(50);
        if (machine.stream().anyMatch(host -> !cluster.ledBy(host.id()).isEmpty())) {
          machine.forEach(host -> delayed.add(host.id()));
        }
      }
      assertThat(slow())
          .as("seed %d", seed)
          .hasSize(10)
          .allMatch(node -> node.address().startsWith("m2:") && node.leads() == 0);
      heal();
    }
  }

  /** As on a busy connection, where no ping is late for it. */
  private void loseAndResendQuickly(String machine) {
    cluster
        .world
        .network()
        .slow(machine, new SimNetwork.Drag(Duration.ZERO, 0.1, false, Duration.ofMillis(20)));
  }

  @Test
  void lossThatShowsInNoWaitOrPingIsFoundToo() {
    start(6);
    loseAndResendQuickly("s1");
    cluster.await("s1 to be empty", 8_000, () -> cluster.ledBy("s1").isEmpty());
    assertThat(slow()).singleElement().asString().contains("id=s1", "packets from it");
  }

  @Test
  void lossEverywhereOrAtOneGatewaySetsNobodyAside() {
    for (int seed = 0; seed < 10; seed++) {
      startOnMachines(seed);
      (seed % 2 == 0 ? List.of("m0", "m1", "m2", "g1") : List.of("g1"))
          .forEach(this::loseAndResendQuickly);
      IntStream.range(16, 30).forEach(i -> delayed.add("s" + i));
      cluster.run(10_000);
      heal();
      cluster.run(5_000);
      assertThat(slow()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void aSlowThirdIsFoundThoughItHasMostOfTheWitnesses() {
    List<Address> witnesses = new ArrayList<>();
    start(12);
    cluster
        .world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof TimingMessage.Watch watch && witnesses.isEmpty()) {
                witnesses.addAll(watch.witnesses());
              }
              return true;
            });
    cluster.run(2_000);
    List<String> third = witnesses.stream().limit(4).map(Address::host).toList();
    third.forEach(node -> cluster.world.network().slow(node, new SimNetwork.Drag(DELAY, 0, true)));
    // A healthy node's wait starts the examination, and the four stay witnesses.
    delayed.add(witnesses.getLast().host());
    cluster.await(
        "all four to be empty",
        5_000,
        () -> third.stream().allMatch(node -> cluster.ledBy(node).isEmpty()));
  }

  /** Returns a node that has taken some of a dead one's regions, and goes on replaying them. */
  private String startAReplay() {
    start(6);
    cluster.storage.values().forEach(node -> node.replaysSlowly = true);
    cluster.world.host("s6").kill();
    cluster.awaitServed(1_000);
    return anHeir();
  }

  private String anHeir() {
    return List.of("s1", "s2", "s3", "s4", "s5").stream()
        .filter(id -> cluster.ledBy(id).size() > 4)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aReplayDoesNotExcuseASlowNetwork() {
    String heir = startAReplay();
    delayed.add(heir);
    cluster.world.network().slow(heir, new SimNetwork.Drag(DELAY, 0, false));
    cluster.await("the heir to be empty", 5_000, () -> cluster.ledBy(heir).isEmpty());
    assertThat(slow()).extracting(AdminReply.NodeView::id).containsExactly(heir);
  }

  @Test
  void aReplayDoesNotExcuseLostPackets() {
    String heir = startAReplay();
    cluster.world.network().slow(heir, new SimNetwork.Drag(Duration.ZERO, 0.1, false));
    cluster.await("the heir to be empty", 8_000, () -> cluster.ledBy(heir).isEmpty());
    assertThat(slow()).extracting(AdminReply.NodeView::id).containsExactly(heir);
  }

  @Test
  void nothingMovesForItsSpeedWhileADeadNodesRegionsAreReplayed() {
    String heir = startAReplay();
    long epochs = cluster.epochs();
    delayed.add(heir);
    // As on a machine short of CPU, it is late for more than it can account for. Its kernel is not.
    cluster.world.network().delay(heir, TimingMessage.Pong.class, DELAY);
    cluster.start(cluster.world.host("s6"));
    cluster.run(15_000);
    assertThat(slow()).isEmpty();
    assertThat(cluster.epochs()).isEqualTo(epochs);

    cluster.storage.forEach((id, node) -> cluster.world.host(id).post(node::finishReplays));
    cluster.await("the heir to be empty", 3_000, () -> cluster.ledBy(heir).isEmpty());
  }

  @Test
  void atMostAThirdAreSetAside() {
    start(30);
    delay(13);
    cluster.run(20_000);
    assertThat(slow()).hasSize(10).allMatch(node -> delayed.contains(node.id()));
  }

  @Test
  void aMachineOfTenAmongHundredsIsFoundAndCalmCostsNextToNothing() {
    start(Integer.getInteger("skerry.nodes", 200));
    int[] messages = {0};
    cluster
        .world
        .network()
        .addFilter(
            (_, _, message) -> {
              messages[0] += message instanceof TimingMessage ? 1 : 0;
              return true;
            });
    cluster.run(10_000);
    assertThat(messages[0]).as("in ten calm seconds").isLessThan(100);
    delay(10);
    cluster.run(5_000);
    assertThat(IntStream.rangeClosed(1, 10)).allMatch(i -> cluster.ledBy("s" + i).isEmpty());
    assertThat(slow()).hasSize(10);
    messages[0] = 0;
    cluster.run(10_000);
    assertThat(messages[0]).as("in ten seconds with nodes aside").isLessThan(25_000);
  }
}
