package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.Shape;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A move's target wins its epoch, but neither the controller nor the idle old leader hears. */
class AbortedMoveTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @Test
  void writesResumeAfterTheTargetLetsGo() {
    for (long seed = 0; seed < 4; seed++) {
      run(seed, false);
    }
  }

  @Test
  void writesResumeAfterTheTargetDies() {
    for (long seed = 0; seed < 4; seed++) {
      run(seed, true);
    }
  }

  private static void run(long seed, boolean targetDies) {
    SimCluster cluster = new SimCluster(seed, new Shape(3, 3, 1, 2, 3, 1, 0, 1 << 20, 0));
    SimWorld world = cluster.world();
    Clients clients = new Clients(cluster);
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    Operator operator = new Operator(cluster);
    operator.flush(PATIENCE);
    world.runFor(Duration.ofSeconds(3));
    long claims = cluster.count("skerry_storage_claims_total");

    Operator.Move move = operator.startOneMove();
    world.network().cut(move.to().id(), move.from().id());
    world.hosts(Role.CONTROLLER).forEach(host -> world.network().cut(move.to().id(), host.id()));
    world.runFor(Duration.ofMillis(200));
    assertThat(cluster.count("skerry_storage_claims_total")).isGreaterThan(claims);
    if (targetDies) {
      move.to().kill();
    }
    world.runFor(Duration.ofSeconds(3));
    assertThat(operator.completedMoves()).isZero();
    if (!targetDies) {
      world.network().heal();
    }

    clients.writeEveryRegion(PATIENCE);
    clients.readEveryRegion(PATIENCE);
  }
}
