package io.skerry.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
  private final SimWorld world = new SimWorld(1, SimWorld.spec(1, 1, 3));
  private Pacer pacer;
  private int ticks;

  /** A write arrives every 2 ms for two seconds. */
  @ParameterizedTest
  @CsvSource({"1, 3, 1000", "5, 3, 200", "1, 40, 100", "5, 150, 50"})
  void ticksThinOutWithOverlapAndFanOut(int openWrites, int nodes, int expectedTicks) {
    SimHost host = world.addHost(Role.GATEWAY, "g1");
    host.start(context -> start(context, openWrites, nodes));
    for (int write = 0; write < 1000; write++) {
      host.post(pacer::request);
      world.runFor(Duration.ofMillis(2));
    }
    assertThat(ticks).isBetween(expectedTicks - 2, expectedTicks + 2);
  }

  private Pacer start(NodeContext context, int openWrites, int nodes) {
    Runnable tick =
        () -> {
          ticks++;
          pacer.ticked(context.loop().nowNanos(), openWrites, nodes);
        };
    pacer = new Pacer(context.loop(), Duration.ofMillis(10), tick);
    return pacer;
  }
}
