package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which controller is active around cuts, and what it does when the cluster starts again. */
class TakeoverTest {
  private final ModelCluster cluster =
      ModelCluster.running(1, 48, 6, ControllerSettings.defaults().withBalance(false));
  private final SimHost active = cluster.activeController();
  private final SimHost standby =
      cluster.world.hosts(Role.CONTROLLER).stream()
          .filter(host -> !host.equals(active))
          .findFirst()
          .orElseThrow();

  @ParameterizedTest
  @ValueSource(ints = {5_000, 20_000})
  void aStandbyThatWasCutOffDeposesNobody(int millis) {
    long epoch = controlEpoch();
    cluster.world.network().isolate(standby.id());
    cluster.run(millis);
    cluster.world.network().heal();
    cluster.run(15_000);
    assertThat(controlEpoch()).isEqualTo(epoch);

    active.pause();
    assertThat(awaitTakeover(5_000)).isLessThan(1_500);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOG", "STORAGE", "GATEWAY"})
  void aControllerThatIsCutFromOneRoleGivesWayOnce(Role role) {
    cut(active, role);
    assertOneTakeoverHelps();
  }

  @ParameterizedTest
  @EnumSource(names = {"STORAGE", "GATEWAY"})
  void soDoesOneThatWasElectedDuringItsCut(Role role) {
    List<SimHost> others =
        cluster.world.hosts(Role.CONTROLLER).stream()
            .filter(host -> !host.equals(standby))
            .toList();
    cut(standby, role);
    cluster.run(10_000);
    others.forEach(SimHost::pause);
    cluster.await("its claim", 10_000, cluster.controllers.get(standby.id())::active);
    others.forEach(SimHost::resume);
    assertOneTakeoverHelps();
  }

  @Test
  void gatewaysThatHaveLeftDoNotKeepItInPlace() {
    retireGateways();
    cut(active, Role.STORAGE);
    assertOneTakeoverHelps();
  }

  @Test
  void twoThatEachMissOneRoleDoNotTakeTurns() {
    for (SimHost controller : cluster.world.hosts(Role.CONTROLLER)) {
      cut(controller, controller.equals(active) ? Role.STORAGE : Role.GATEWAY);
    }
    assertOneTakeover();
  }

  @Test
  void aLongOutageOfTheLogDeposesNobody() {
    long epoch = controlEpoch();
    cluster.world.host("l1").pause();
    cluster.run(20_000);
    cluster.world.host("l1").resume();
    cluster.run(20_000);
    assertThat(controlEpoch()).isEqualTo(epoch);
  }

  @Test
  void nodesThatLeftLongAgoDelayNoFailover() {
    retireGateways();
    active.pause();
    cluster.world.host("s1").pause();
    assertThat(cluster.awaitServed(10_000)).isLessThan(2_000);
  }

  /** Some come within each lull of the last, or most come long after the first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAWholeRestartEachNodeKeepsItsRegions(boolean slowStart) {
    long epochs = cluster.epochs();
    List<SimHost> storage = cluster.world.hosts(Role.STORAGE);
    storage.forEach(SimHost::losePower);
    cluster.world.hosts(Role.CONTROLLER).forEach(SimHost::kill);
    cluster.world.host("l1").pause();
    cluster.start(active);
    cluster.run(40_000);
    cluster.world.host("l1").resume();
    cluster.await("a controller", 5_000, () -> cluster.controllers.get(active.id()).active());
    for (SimHost node : storage) {
      cluster.start(node);
      cluster.run(!slowStart ? 2_000 : node.equals(storage.getFirst()) ? 20_000 : 100);
    }
    cluster.awaitServed(5_000);
    assertThat(cluster.epochs()).isEqualTo(epochs + cluster.regions());
  }

  @Test
  void aMinorityGetsTheRegionsIfNoOtherNodeComes() {
    cluster.world.hosts(Role.STORAGE).forEach(SimHost::kill);
    cluster.run(5_000);
    cluster.start(cluster.world.host("s1"));
    cluster.awaitServed(35_000);
  }

  @Test
  void aForgottenNodeReturnsUndrained() {
    cluster.call(new AdminRequest.Drain("s1"));
    cluster.await("the drain", 30_000, () -> cluster.stateOf("s1").equals("drained"));
    cluster.world.host("s1").kill();
    cluster.run(2_000);
    cluster.call(new AdminRequest.Forget("s1"));
    cluster.start(cluster.world.host("s1"));
    cluster.run(2_000);
    assertThat(cluster.stateOf("s1")).isEqualTo("up");
  }

  private void retireGateways() {
    for (int number = 10; number < 25; number++) {
      SimHost gateway = cluster.world.addHost(Role.GATEWAY, "g" + number);
      cluster.start(gateway);
      cluster.run(1_000);
      gateway.kill();
    }
    cluster.run(70_000);
  }

  private void cut(SimHost controller, Role role) {
    for (SimHost host : cluster.world.hosts(role)) {
      cluster.world.network().cut(controller.id(), host.id());
      cluster.world.network().cut(host.id(), controller.id());
    }
  }

  private void assertOneTakeover() {
    awaitTakeover(10_000);
    long epoch = controlEpoch();
    cluster.run(30_000);
    assertThat(controlEpoch()).isEqualTo(epoch);
  }

  private void assertOneTakeoverHelps() {
    assertOneTakeover();
    cluster.world.host("s1").kill();
    cluster.awaitServed(2_000);
  }

  private long controlEpoch() {
    return cluster.log.state(cluster.world.cluster().controlRegion()).epoch();
  }

  private long awaitTakeover(long limitMillis) {
    long epoch = controlEpoch();
    return cluster.await("a takeover", limitMillis, () -> controlEpoch() > epoch);
  }
}
