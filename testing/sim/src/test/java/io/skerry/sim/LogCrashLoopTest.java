package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.ForcedRecovery;
import io.skerry.sim.cluster.Shape;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LogCrashLoopTest {
  @Test
  void aSpareReplacesALogNodeThatIsNeverDownForLong() throws IOException {
    SimCluster cluster = new SimCluster(1, new Shape(4, 1, 1, 1, 1, 1, 0, 1 << 20, 1));
    SimWorld world = cluster.world();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(Duration.ofSeconds(20));

    for (int crash = 0; crash < 20; crash++) {
      world.host("l1").kill();
      world.runFor(Duration.ofMillis(900));
      cluster.start(world.host("l1"));
      world.runFor(Duration.ofMillis(1_400));
    }

    assertThat(ForcedRecovery.voters(world.store()).get(0))
        .containsExactlyInAnyOrder("l2", "l3", "l4");
  }
}
