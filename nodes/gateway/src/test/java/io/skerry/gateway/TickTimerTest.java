package io.skerry.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickTimerTest {
  private final SimWorld world = new SimWorld(1, SimWorld.spec(1, 1, 3));
  private TickTimer pacer;
  private int ticks;
  private int rows = 1;

  /** A write arrives every 2 ms for two seconds. */
  @ParameterizedTest
  @CsvSource({
    "1, 3, 1, 1000",
    "5, 3, 24, 200",
    "1, 12, 960, 1000",
    "5, 12, 24, 100",
    "1, 40, 40, 67",
    "5, 150, 500, 67",
    "5, 3, 1000000, 51",
    "5, 150, 1000000, 51"
  })
  void ticksThinOutWithOverlapAndFanOut(int openWrites, int nodes, int parts, int expectedTicks) {
    SimHost host = world.addHost(Role.GATEWAY, "g1");
    host.start(context -> start(context, openWrites, nodes, parts));
    for (int write = 0; write < 1000; write++) {
      host.post(pacer::request);
      world.runFor(Duration.ofMillis(2));
    }
    assertThat(ticks).isBetween(expectedTicks - 2, expectedTicks + 2);
  }

  @Test
  void ticksThatCarryManyRowsToFewNodesComeSoonerUntilTheFloodEnds() {
    SimHost host = world.addHost(Role.GATEWAY, "g1");
    host.start(context -> start(context, 5, 3, 24));
    List<Integer> ticksInASecond = new ArrayList<>();
    for (int flood : List.of(50_000, 50_000, 100, 100)) {
      rows = flood;
      ticks = 0;
      for (int write = 0; write < 1000; write++) {
        host.post(pacer::request);
        world.runFor(Duration.ofMillis(1));
      }
      ticksInASecond.add(ticks);
    }
    assertThat(ticksInASecond.get(1)).isBetween(798, 802);
    assertThat(ticksInASecond.get(3)).isBetween(98, 102);
  }

  @Test
  void gatewaysWhoseClocksAndTrafficDifferTickTogether() {
    List<Long> moments = new ArrayList<>();
    for (String id : List.of("g1", "g2")) {
      SimHost host = world.addHost(Role.GATEWAY, id);
      TickTimer timer =
          host.start(
              context ->
                  new TickTimer(
                      context.loop(), Duration.ofMillis(10), () -> moments.add(world.nowNanos())));
      host.jumpClock(Duration.ofMillis(id.equals("g1") ? 3 : 7));
      host.post(() -> timer.readClock(1, world.nowNanos(), 4));
      host.post(() -> timer.ticked(Long.MAX_VALUE / 2, 5, id.equals("g1") ? 150 : 40, 1, 1));
      host.post(timer::request);
    }
    world.runFor(Duration.ofMillis(50));

    assertThat(moments).hasSize(2);
    assertThat(moments.getFirst()).isEqualTo(moments.getLast());
  }

  @Test
  void theNextTickRunsWhenItWasForetold() {
    SimHost host = world.addHost(Role.GATEWAY, "g1");
    List<Long> lateness = new ArrayList<>();
    long[] foretold = {0};
    TickTimer timer =
        host.start(
            context -> {
              Runnable tick = () -> lateness.add(context.loop().nowNanos() - foretold[0]);
              TickTimer busy = new TickTimer(context.loop(), Duration.ofMillis(10), tick);
              busy.ticked(context.loop().nowNanos(), 5, 150, 1, 1);
              return busy;
            });
    // The ticks are spaced at first, and later go at once.
    for (int write = 0; write < 10; write++) {
      host.post(
          () -> {
            foretold[0] = timer.nextNanos();
            timer.request();
          });
      world.runFor(Duration.ofMillis(47));
    }
    assertThat(lateness).hasSize(10).allMatch(nanos -> nanos >= 0 && nanos < 1_000_000);
  }

  private TickTimer start(NodeContext context, int openWrites, int nodes, int parts) {
    Runnable tick =
        () -> {
          ticks++;
          pacer.ticked(context.loop().nowNanos(), openWrites, nodes, parts, rows);
        };
    pacer = new TickTimer(context.loop(), Duration.ofMillis(10), tick);
    return pacer;
  }
}
