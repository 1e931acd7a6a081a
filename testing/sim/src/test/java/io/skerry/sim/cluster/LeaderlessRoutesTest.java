package io.skerry.sim.cluster;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.RouteTable;
import io.skerry.gateway.GatewayNode;
import io.skerry.log.store.LogSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LeaderlessRoutesTest {
  private static final int REGION = 3;

  private final SimCluster cluster =
      new SimCluster(1, new Shape(6, 3, 1, 1, 4, 2, 2, 1 << 20, 0), LogSettings.defaults());
  private final SimWorld world = cluster.world();

  @Test
  void aNewGatewayLearnsTheFollowersOfARegionThatNobodyCanClaim() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(ofSeconds(40));
    world.await("followers", ofSeconds(10), () -> routes().followers(REGION).size() == 2);
    world.cluster().founders().get(1).subList(0, 2).forEach(id -> world.host(id).kill());
    world.hosts().stream()
        .filter(host -> host.info().address().equals(routes().leader(REGION)))
        .forEach(SimHost::kill);

    for (String id : List.of("c1", "g1")) {
      world.runFor(ofSeconds(5));
      world.host(id).kill();
      cluster.start(world.host(id));
    }
    world.runFor(ofSeconds(5));

    assertThat(routes().leader(REGION)).isNull();
    assertThat(routes().followers(REGION)).hasSize(1);
  }

  private RouteTable routes() {
    return ((GatewayNode) cluster.node(world.host("g1"))).routes();
  }
}
