package io.skerry.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.gateway.Rig.Sent;
import io.skerry.testkit.SimNetwork;
import io.skerry.write.Room;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each answer tells the truth, under moves, pressure, cuts and an unreliable network. */
class GatewayFaultsTest {
  static LongStream seeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAreTrueAndTimely(long seed) {
    Rig rig = new Rig(seed, GatewaySettings.defaults().withMemory(128 << 10, 1200));
    RandomGenerator random = rig.world.random();
    rig.world.network().setFaults(new SimNetwork.Faults(0.05, 0.05, 0.1, 300));
    List<Sent> all = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      all.add(rig.write(random.ints(random.nextInt(1, 20), 0, Rig.REGIONS).toArray()));
      disturb(rig, random);
      rig.world.runFor(Duration.ofMillis(random.nextInt(rig.world.chance(0.02) ? 15_000 : 20)));
    }
    rig.world.network().heal();
    rig.world.network().setFaults(SimNetwork.Faults.NONE);
    rig.nodes.forEach(node -> node.setRoom(1 << 20));
    all.forEach(rig::await);
    assertThat(rig.await(rig.write(0, 1, 2, 3, 4, 5, 6, 7))).isInstanceOf(WriteResult.Stored.class);
    rig.world.runFor(Duration.ofSeconds(1));
    assertThat(rig.host.metrics().sum("skerry_gateway_write_bytes")).isZero();
    all.forEach(sent -> check(rig, sent));
  }

  private static void disturb(Rig rig, RandomGenerator random) {
    int region = random.nextInt(Rig.REGIONS);
    int node = random.nextInt(2);
    switch (random.nextInt(60)) {
      case 0, 1, 2, 3 -> rig.move(region, node);
      case 4 -> rig.announce(region);
      case 5 ->
          rig.nodes
              .get(node)
              .setRoom(
                  random.nextInt(2000),
                  new Room.Limit(
                      region,
                      random.nextBoolean() ? Room.Closure.MEMORY : Room.Closure.NONE,
                      40,
                      40,
                      0));
      case 6, 7 -> rig.nodes.get(node).setRoom(1 << 20);
      case 8 -> rig.world.network().cut("s" + node, "g1");
      case 9, 10 -> rig.world.network().heal();
      default -> {}
    }
  }

  private static void check(Rig rig, Sent sent) {
    assertThat(sent.took).isLessThan(Duration.ofSeconds(27));
    for (int region = 0; region < Rig.REGIONS; region++) {
      int target = region;
      long whole = Arrays.stream(sent.regions).filter(each -> each == target).count();
      List<Long> allowed =
          switch (sent.result) {
            case WriteResult.Stored _ -> List.of(whole);
            case WriteResult.Refused _ -> List.of(0L);
            case WriteResult.InDoubt _ -> List.of(0L, whole);
          };
      assertThat(rig.rowsStored(sent, region)).isIn(allowed);
    }
  }
}
