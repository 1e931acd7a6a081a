package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.raft.PeerMessage;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.Shape;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A split founds a topic, and one founder dies while another has yet to recover. */
class NewTopicTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @ParameterizedTest
  @ValueSource(strings = {"l1", "l3"})
  void theParentGoesOnTakingWrites(String victim) {
    SimCluster cluster = new SimCluster(1, new Shape(3, 3, 1, 2, 1, 1, 0, 1 << 20, 1));
    SimWorld world = cluster.world();
    Clients clients = new Clients(cluster);
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);

    SimNetwork.Filter holdBack =
        (_, to, message) ->
            !(to.equals("l2")
                && message instanceof PeerMessage.Envelope envelope
                && envelope.body() instanceof PeerMessage.RecoveryResponse);
    world.network().addFilter(holdBack);
    Operator operator = new Operator(cluster);
    operator.splitAnyRegion();
    world.runFor(Duration.ofMillis(1500));
    world.host(victim).kill();
    world.network().removeFilter(holdBack);
    clients.writeEveryRegion(Duration.ofSeconds(3));

    cluster.start(world.host(victim));
    assertThat(world.runUntil(PATIENCE, () -> operator.finishedSplits() == 1)).isTrue();
    clients.writeEveryRegion(PATIENCE);
    clients.readEveryRegion(PATIENCE);
  }
}
