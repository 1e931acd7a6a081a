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
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults and requests, after which the control plane must converge. */
class ChaosTest {
  static LongStream seeds() {
    Long only = Long.getLong("skerry.seed");
    return only != null
        ? LongStream.of(only)
        : LongStream.range(0, Long.getLong("skerry.seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void converges(long seed) {
    int followers = (int) (seed % 3);
    var settings =
        ControllerSettings.defaults()
            .withFollowers(followers)
            .withBalance(seed % 2 == 0)
            .withMoveCooldown(Duration.ofSeconds(1))
            .withSnapshotEvery(5);
    var cluster =
        new ModelCluster(seed, SimWorld.spec(10, 2, 3), settings, 1 + (int) (seed % 5 % 3));
    SimWorld world = cluster.world;
    cluster.addStorage(4);
    world.network().setFaults(new SimNetwork.Faults(0.1, 0.05, 0.1, 3_000));
    for (int step = 0; step < 80; step++) {
      disturb(cluster);
      cluster.run(world.random().nextInt(world.chance(0.7) ? 60 : 1_500));
    }

    world.network().setFaults(SimNetwork.Faults.NONE);
    world.network().heal();
    for (SimHost host : world.hosts()) {
      host.resume();
      if (!host.running()) {
        cluster.start(host);
      }
    }
    cluster.run(10_000);
    for (String node : cluster.storage.keySet()) {
      assertThat(cluster.call(new AdminRequest.Undrain(node))).isEqualTo(new AdminReply.Done());
      world.host(node).post(cluster.storage.get(node)::write);
    }
    cluster.run(20_000);
    cluster.awaitServed(100);
    for (var region : cluster.listRegions()) {
      assertThat(region.state()).isEqualTo("active");
      assertThat(region.leader()).isEqualTo(cluster.leader(region.id()));
      assertThat(region.followers()).hasSize(followers);
      assertThat(cluster.gateway.routes().followers(region.id())).hasSize(followers);
    }
    assertThat(cluster.storage.values().stream().mapToInt(node -> node.orders.size()).sum())
        .isEqualTo(10 * (1 + followers));
    assertThat(cluster.controllers.values()).allMatch(ControllerNode::ready);
    assertThat(cluster.controllers.values()).filteredOn(ControllerNode::active).hasSize(1);
    assertThat(cluster.identities.stream().map(GatewayIdentity::generation).toList())
        .isNotEmpty()
        .isSorted()
        .doesNotHaveDuplicates();
  }

  private static void disturb(ModelCluster cluster) {
    SimWorld world = cluster.world;
    SimHost host =
        world.pick(world.hosts().stream().filter(one -> one.info().role() != Role.LOG).toList());
    String node = world.pick(world.hosts(Role.STORAGE)).id();
    if (!host.running()) {
      cluster.start(host);
    }
    host.resume();
    switch (world.random().nextInt(16)) {
      case 0 -> host.kill();
      case 1 -> host.losePower();
      case 2 -> host.pause();
      case 3 -> world.network().cut(host.id(), world.pick(world.hosts()).id());
      case 4 -> world.network().isolate(host.id());
      case 5, 6 -> world.network().heal();
      case 7 -> cluster.send(new AdminRequest.Drain(node));
      case 8 -> cluster.send(new AdminRequest.Undrain(node));
      case 9 -> world.host(node).post(cluster.storage.get(node)::write);
      case 11 -> cluster.send(new AdminRequest.Forget(host.id()));
      case 10 -> cluster.send(new AdminRequest.FlushAll());
      default -> cluster.send(new AdminRequest.Move(world.random().nextInt(10), node));
    }
  }
}
