package io.skerry.gateway.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.gateway.WriteResult;
import io.skerry.testkit.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a pair's samples when gateways are cut off or die, and when a replica dies. */
class PairFaultsTest {
  private static final Duration SCRAPE = Duration.ofSeconds(15);

  private final PairRig rig = new PairRig(1);

  /** The second series of each replica reaches the gateway that has elected the other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gatewaysThatAreCutOffFromEachOtherLoseNoSample(boolean calledDown) {
    if (calledDown) {
      rig.world.network().isolate("g2");
      rig.down.add("g2");
    } else {
      rig.world.network().cut("g1", "g2");
      rig.world.network().cut("g2", "g1");
    }
    for (int time = 0; time < 300; time += 15) {
      rig.deliver(0, "id=1,replica=a;id=3,replica=a", time);
      rig.deliver(1, "id=1,replica=b;id=3,replica=b", time + 1);
      rig.deliver(1, "id=2,replica=a", time);
      rig.deliver(0, "id=2,replica=b", time + 1);
      rig.world.runFor(SCRAPE);
      assertThat(rig.timesOf(2)).containsAnyOf(time, time + 1);
    }

    rig.world.network().heal();
    rig.down.clear();
    rig.world.runFor(SCRAPE);
    // The gateways learn each other's elections from the first scrape after the cut.
    rig.deliver(0, "id=2,replica=a", 300);
    rig.deliver(1, "id=2,replica=b", 301);
    rig.stored.clear();
    for (int gateway = 0; gateway < 3; gateway++) {
      rig.deliver(gateway, "id=2,replica=a", 315 + 15 * gateway);
      rig.deliver(gateway, "id=2,replica=b", 316 + 15 * gateway);
    }
    assertThat(rig.stored).as("one replica at a time again").hasSize(3);
  }

  @Test
  void aDeadGatewayCostsOneShortWaitAndNoSecondCopy() {
    rig.deliver(0, "id=1,replica=a", 0);
    rig.hosts.get(2).kill();
    rig.down.add("g3");
    assertThat(rig.write(1, "id=1,replica=b", 1)).isInstanceOf(WriteResult.Stored.class);
    for (int time = 2; time < 12; time++) {
      List<WriteResult> results = new ArrayList<>();
      rig.begin(1, "id=1,replica=b", time, results::add);
      rig.world.runFor(Duration.ofMillis(50));
      assertThat(results).containsExactly(new WriteResult.Stored());
      rig.world.runFor(Duration.ofSeconds(1));
    }
    assertThat(rig.timesOf(1)).containsExactly(0);
  }

  @Test
  void noControllerIsNeededWhileEveryGatewayAnswers() {
    rig.world.network().isolate("c1");
    rig.world.runFor(SCRAPE);
    rig.deliver(0, "id=1,replica=a", 0);
    rig.deliver(1, "id=1,replica=b", 1);
    assertThat(rig.timesOf(1)).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 8, 9, 10, 14})
  void aReplicaThatDiesInTheMiddleOfAScrapeLeavesAShortGap(int offset) {
    for (int time = 0; time < 150; time += 15) {
      if (time <= 60) {
        rig.deliver(0, time < 60 ? "id=1,replica=a;id=2,replica=a" : "id=1,replica=a", time);
      }
      rig.deliver(time / 15 % 3, "id=1,replica=b;id=2,replica=b", time + offset);
      rig.world.runFor(SCRAPE);
    }
    for (int id = 1; id <= 2; id++) {
      List<Integer> times = rig.timesOf(id);
      assertThat(times).startsWith(0, 15, 30, 45).endsWith(135 + offset).hasSizeBetween(10, 12);
      int longestGap = id == 1 ? 15 : 24;
      assertThat(IntStream.range(1, times.size()).map(at -> times.get(at) - times.get(at - 1)))
          .allMatch(gap -> gap <= longestGap);
    }
  }

  @Test
  void aSampleThatWasAcknowledgedBeforeADeleteFillsNoGapAfterIt() {
    rig.deliver(0, "id=1,replica=a", 0);
    rig.deliver(0, "id=1,replica=b", 1);
    rig.hosts.getFirst().post(() -> rig.gateways.getFirst().onLastDelete(7));
    rig.deliver(0, "id=1,replica=b", 16);
    rig.world.runFor(SCRAPE);
    assertThat(rig.timesOf(1)).containsExactly(0, 16);
  }

  /** Each replica has a shard that is five minutes behind, and the standby's is the first back. */
  @Test
  void aRestartOfEveryGatewayLosesNoSample() {
    rig.deliver(0, "id=1,replica=a;id=2,replica=a", 0);
    for (int time = 15; time <= 300; time += 15) {
      rig.deliver(0, "id=1,replica=a", time);
      rig.deliver(1, "id=2,replica=b", time);
    }
    rig.restartAll();
    for (int time = 15; time <= 300; time += 15) {
      rig.deliver(0, "id=1,replica=b;id=3,replica=b", time);
      rig.deliver(1, "id=2,replica=a", time);
    }
    assertThat(rig.timesOf(2)).hasSize(21);
  }

  @Test
  void theBacklogOfAnOutageOfEveryGatewayIsStoredOnce() {
    for (int time = 0; time < 900; time += 15) {
      if (time == 60) {
        rig.restartAll();
      }
      rig.deliver(0, "id=1,replica=b", time);
      rig.deliver(1, "id=1,replica=a", time + 1);
    }
    assertThat(rig.timesOf(1)).hasSizeBetween(60, 61);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("pair.seeds", 40));
  }

  /**
   * Each series is a shard with a queue of its own, which stalls at random and tries any gateway.
   * Both replicas have the same timestamps, and no controller is heard, so no reserve fills in.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void someCopyOfEachSampleIsStoredWhateverIsCutOrLate(long seed) {
    PairRig run = new PairRig(seed);
    SplittableRandom random = new SplittableRandom(seed);
    run.world.network().isolate("c1");
    run.world.runFor(SCRAPE);
    run.world.network().setFaults(new SimNetwork.Faults(0.05, 0.05, 0.3, 400));
    run.deliver(0, "id=8,replica=a;id=9,replica=a", 0);
    int[] next = new int[6];
    boolean[] busy = new boolean[next.length];
    int scrapes = 30;
    while (IntStream.of(next).anyMatch(sent -> sent < scrapes)) {
      int queue = random.nextInt(next.length);
      if (!busy[queue] && next[queue] < scrapes) {
        busy[queue] = true;
        String row = "id=%d,replica=%s".formatted(queue / 2, queue % 2 == 0 ? "a" : "b");
        run.begin(
            random.nextInt(3),
            row + ";" + row.replace("id=", "id=1"),
            15 * next[queue],
            result -> {
              busy[queue] = false;
              next[queue] += result instanceof WriteResult.Stored ? 1 : 0;
            });
      }
      if (random.nextInt(150) == 0) {
        run.world.network().cut("g" + random.nextInt(1, 4), "g" + random.nextInt(1, 4));
      } else if (random.nextInt(50) == 0) {
        run.world.network().heal();
        run.world.network().isolate("c1");
      }
      run.world.runFor(Duration.ofMillis(random.nextInt(100)));
    }
    for (int id = 0; id < next.length / 2; id++) {
      assertThat(run.timesOf(id)).as("series %d", id).hasSize(scrapes);
    }
  }
}
