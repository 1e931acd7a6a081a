package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.controller.process.Liveness;
import io.skerry.controller.process.Ticks;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three machines with three nodes each, tick by tick. */
final class LivenessTest {
  private final Ticks ticks = new Ticks();
  private final Liveness liveness = new Liveness(ticks, Duration.ofSeconds(1));
  private final List<NodeInfo> nodes =
      IntStream.range(0, 9)
          .mapToObj(
              i -> new NodeInfo(Role.STORAGE, "s" + i, new Address("m" + i / 3, 7000 + i), ""))
          .toList();

  @Test
  void aMachineThatIsHeardLastAsTheControllersOwnCutHealsIsNotBlamed() {
    run(10, "m0", "m1", "m2");
    run(6);
    run(2, "m1", "m2");
    assertThat(nodes).allMatch(node -> liveness.alive(node.id()));
  }

  @Test
  void oneThatStaysSilentIsGivenUpOnceTheOthersHaveBeenBackForABeat() {
    run(10, "m0", "m1", "m2");
    run(4);
    run(5, "m1", "m2");
    assertThat(nodes.stream().map(NodeInfo::id).filter(id -> !liveness.alive(id)))
        .containsExactly("s0", "s1", "s2");
  }

  @Test
  void aStandbyThatTakesOverAmidSilenceGivesEveryNodeTimeToBeHeard() {
    run(10, "m0", "m1", "m2");
    run(3 * Ticks.PER_SECOND);
    liveness.doubtMassDeath(0);
    run(2, "m1", "m2");
    assertThat(nodes).allMatch(node -> liveness.alive(node.id()));

    run(5 * Ticks.PER_SECOND, "m1", "m2");
    assertThat(liveness.alive("s0")).isFalse();
  }

  @Test
  void theLastToReturnFromAMassSilenceGetsAWholeTimeout() {
    run(10, "m0", "m1", "m2");
    run(3 * Ticks.PER_SECOND);
    run(9, "m1", "m2");
    assertThat(nodes).allMatch(node -> liveness.alive(node.id()));

    run(2, "m1", "m2");
    assertThat(liveness.alive("s0")).isFalse();
  }

  @Test
  void aNodeStuttersAloneUnlessItIsStarvedOrManyDoOrItHasStopped() {
    run(10, "m0", "m1", "m2");
    stutter(5, "m1", "m2");
    assertThat(liveness.stuttersAlone("s0")).isFalse();
    stutter(1, "m1", "m2");
    assertThat(nodes.stream().map(NodeInfo::id).filter(liveness::stuttersAlone))
        .containsExactly("s0", "s1", "s2");

    liveness.setStarved(nodes.get(1), true);
    assertThat(liveness.stuttersAlone("s1")).isFalse();
    run(10, "m0", "m1", "m2");
    assertThat(liveness.stuttersAlone("s0")).isFalse();
    stutter(8, "m2");
    assertThat(liveness.stuttersAlone("s0")).isFalse();
  }

  private void stutter(int stops, String... steady) {
    for (int stop = 0; stop < stops; stop++) {
      run(6, steady);
      run(1, "m0", "m1", "m2");
    }
  }

  @Test
  void aMomentInWhichFewerAreStarvedCondemnsNobody() {
    run(10, "m0", "m1", "m2");
    for (boolean starved : List.of(true, true, true, false, true)) {
      nodes.forEach(node -> liveness.setStarved(node, starved));
      run(8, nodes.subList(1, 9));
      assertThat(nodes).allMatch(node -> liveness.alive(node.id()));
    }

    run(11, nodes.subList(1, 9));
    assertThat(liveness.alive("s0")).isFalse();
  }

  @Test
  void theActiveControllerGetsAsLongAsAnyNodeWhileMostAreStarved() {
    var active = new NodeInfo(Role.CONTROLLER, "c1", new Address("m0", 7100), "");
    run(10, nodes);
    assertThat(liveness.patienceWith(active)).isEqualTo(Ticks.PER_SECOND);

    nodes.forEach(node -> liveness.setStarved(node, true));
    run(1, nodes);
    assertThat(liveness.patienceWith(active)).isEqualTo(5 * Ticks.PER_SECOND);
  }

  @Test
  void oneStarvedMachineAmongIdleOnesIsNotExcused() {
    run(10, nodes);
    nodes.subList(0, 3).forEach(node -> liveness.setStarved(node, true));
    run(40, nodes.subList(1, 9));

    assertThat(nodes).noneMatch(node -> liveness.lackedCpu(node.id()));
    assertThat(liveness.alive("s0")).isFalse();
  }

  @Test
  void starvedGatewaysOnMostMachinesOfStorageNodesSpeakForTheirsAndNoOther() {
    List<NodeInfo> gateways = List.of(node(Role.GATEWAY, "m0"), node(Role.GATEWAY, "m1"));
    Stream<NodeInfo> logs = IntStream.range(3, 12).mapToObj(i -> node(Role.LOG, "m" + i));
    List<NodeInfo> heard =
        Stream.of(nodes.stream(), gateways.stream(), logs).flatMap(some -> some).toList();
    run(10, heard);
    gateways.forEach(gateway -> liveness.setStarved(gateway, true));
    liveness.setStarved(nodes.get(6), true);
    run(40, heard.stream().filter(node -> !List.of("s0", "s6").contains(node.id())).toList());

    assertThat(liveness.shortOfCpu()).isFalse();
    assertThat(nodes.stream().map(NodeInfo::id).filter(liveness::lackedCpu))
        .containsExactly("s0", "s1", "s2", "s3", "s4", "s5");
    assertThat(nodes.stream().map(NodeInfo::id).filter(id -> !liveness.alive(id)))
        .containsExactly("s6");
  }

  private static NodeInfo node(Role role, String machine) {
    return new NodeInfo(role, role.label() + "-" + machine, new Address(machine, 7100), "");
  }

  private void run(int count, String... heardMachines) {
    List<String> hosts = List.of(heardMachines);
    run(count, nodes.stream().filter(node -> hosts.contains(node.address().host())).toList());
  }

  private void run(int count, List<NodeInfo> heard) {
    for (int i = 0; i < count; i++) {
      ticks.advance();
      heard.forEach(node -> liveness.heard(node, ticks.now() * Ticks.PERIOD.toNanos()));
      liveness.tick();
    }
  }
}
