package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A machine or zone that falls silent as a whole is given up sooner than one process. */
final class SilentPlacesTest {
  private static final ControllerSettings STILL = ControllerSettings.defaults().withBalance(false);
  private static final int SEEDS = 20;

  /** Three places with four storage nodes each, whose heartbeats come at different moments. */
  private static ModelCluster start(int seed, BiFunction<SimWorld, Integer, SimHost> storage) {
    var cluster = new ModelCluster(seed, SimWorld.spec(48, 2, 3), STILL, 0);
    for (int i = 0; i < 3; i++) {
      cluster.start(cluster.world.addHost(Role.CONTROLLER, "c" + i, "z" + i));
    }
    for (int i = 0; i < 12; i++) {
      cluster.start(storage.apply(cluster.world, i));
      cluster.run(cluster.world.random().nextInt(100));
    }
    cluster.awaitServed(10_000);
    cluster.run(5_000 + cluster.world.random().nextInt(250));
    return cluster;
  }

  private static ModelCluster onMachines(int seed) {
    return start(seed, (world, i) -> world.addHostOn("m" + i / 4, Role.STORAGE, "s" + i));
  }

  private static ModelCluster inZones(int seed) {
    return start(seed, (world, i) -> world.addHost(Role.STORAGE, "s" + i, "z" + i / 4));
  }

  private static List<SimHost> firstNodes(ModelCluster cluster, int count) {
    return IntStream.range(0, count).mapToObj(i -> cluster.world.host("s" + i)).toList();
  }

  private static void stop(ModelCluster cluster, List<SimHost> hosts, long millis) {
    hosts.forEach(SimHost::pause);
    cluster.run(millis);
    hosts.forEach(SimHost::resume);
  }

  @Test
  void aSilentMachineIsReplacedInAboutHalfASecond() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var cluster = onMachines(seed);
      // This would stretch the timeout of a single node.
      stop(cluster, List.of(cluster.world.host("s7")), 700);
      cluster.run(1_000);
      firstNodes(cluster, 4).forEach(SimHost::losePower);
      assertThat(cluster.awaitServed(3_000)).as("seed %d", seed).isLessThan(700);
    }
  }

  @Test
  void soIsAZoneThatHasTheActiveController() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var cluster = inZones(seed);
      String zone = cluster.activeController().info().zone();
      cluster.world.hosts().stream()
          .filter(host -> host.info().zone().equals(zone))
          .forEach(SimHost::losePower);
      assertThat(cluster.awaitServed(3_000)).as("seed %d", seed).isLessThan(750);
    }
  }

  @Test
  void oneNodeThatIsHeardSpeaksForItsMachine() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var cluster = onMachines(seed);
      long epochs = cluster.epochs();
      stop(cluster, firstNodes(cluster, 3), 700);
      cluster.run(3_000);
      assertThat(cluster.epochs()).as("seed %d", seed).isEqualTo(epochs);
    }
  }

  @Test
  void aControllerThatIsCutOffOrPausedBlamesNoMachine() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var cluster = onMachines(seed);
      long epochs = cluster.epochs();
      SimHost active = cluster.activeController();
      if (seed % 2 == 0) {
        stop(cluster, List.of(active), 700);
      } else {
        List.of("m0", "m1", "m2").forEach(name -> cluster.world.network().cut(name, active.id()));
        cluster.run(700);
        cluster.world.network().heal();
      }
      cluster.run(3_000);
      assertThat(cluster.epochs()).as("seed %d", seed).isEqualTo(epochs);
    }
  }

  @Test
  void aMachineThatCameBackAtOnceGetsTheWholeTimeoutForAMinute() {
    var cluster = onMachines(1);
    List<SimHost> machine = firstNodes(cluster, 4);
    stop(cluster, machine, 700);
    cluster.run(3_000);
    for (Duration calm : List.of(Duration.ZERO, Duration.ofSeconds(61))) {
      cluster.world.runFor(calm);
      machine.forEach(SimHost::pause);
      cluster.run(700);
      assertThat(cluster.stateOf("s0")).isEqualTo(calm.isZero() ? "up" : "down");
      machine.forEach(SimHost::resume);
    }
  }
}
