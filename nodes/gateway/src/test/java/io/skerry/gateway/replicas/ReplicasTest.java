package io.skerry.gateway.replicas;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.gateway.WriteResult;
import io.skerry.rows.RoutedRows;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pairs write through two gateways in turn. Times are in seconds since a moment long past. */
class ReplicasTest {
  private final PairRig rig = new PairRig(1);
  private final SimWorld world = rig.world;
  private int writes;

  @ParameterizedTest
  @CsvSource({"1, 0, 13", "5, 3, 18", "15, 1, 29", "15, 14, 29", "60, 30, 119"})
  void oneReplicaIsStoredUntilItFallsSilentAndThenTheOtherStays(
      int interval, int offset, int gapMax) {
    List<Integer> fromB = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      int time = round * interval;
      if (round < 20 || round >= 40) {
        assertThat(send("replica=a", time)).hasSize(round < 20 ? 1 : 0);
      }
      if (!send("replica=b", time + offset).isEmpty()) {
        fromB.add(time + offset);
      }
    }
    assertThat(fromB.getFirst() - 19 * interval).isBetween(interval + 1, gapMax);
    assertThat(fromB).hasSize((fromB.getLast() - fromB.getFirst()) / interval + 1);
    assertThat(fromB.getLast()).isEqualTo(59 * interval + offset);
  }

  @Test
  void theLabelGoesAndRowsWithoutItPass() {
    assertThat(send("a=1,replica=a,z=2;a=3", 0))
        .containsExactly(Map.of("a", "1", "z", "2"), Map.of("a", "3"));
    assertThat(send("a=1,replica=b,z=2;a=3", 1)).containsExactly(Map.of("a", "3"));
  }

  @ParameterizedTest
  @CsvSource({"cluster", "datacenter", "job", "instance", "db"})
  void pairsWithTheSameReplicaNamesFailOverEachByItself(String label) {
    String east = "%s=east,id=1,replica=?;%1$s=east,id=2,replica=?".formatted(label);
    String west = east.replace("east", "west");
    for (int time = 0; time < 60; time += 5) {
      assertThat(send(west.replace("?", "a"), time)).hasSize(2);
      assertThat(send(west.replace("?", "b"), time + 1)).isEmpty();
      if (time <= 20) {
        assertThat(send(east.replace("?", "a"), time)).hasSize(2);
      }
      assertThat(send(east.replace("?", "b"), time + 1)).hasSize(time < 35 ? 0 : 2);
    }
  }

  @Test
  void aPairIsKnownHoweverItsSeriesAreCutIntoRequests() {
    assertThat(send("dc=x,cpu=0,replica=a", 0)).hasSize(1);
    assertThat(send("dc=x,cpu=0,replica=b;dc=x,cpu=1,replica=b", 1)).isEmpty();
    assertThat(send("dc=x,cpu=1,replica=a", 0)).hasSize(1);
    assertThat(send("dc=x,cpu=2,mode=idle,replica=b", 1)).isEmpty();
  }

  @Test
  void aRelayMayMixBothReplicasInOneRequest() {
    assertThat(send("id=1,replica=a;id=1,replica=b;id=2,replica=b;id=2,replica=a", 0))
        .containsExactly(Map.of("id", "1"), Map.of("id", "2"));
  }

  @Test
  void backlogsThatAreSentInTurnAfterAnOutageLeaveNoHole() {
    List<Integer> stored = new ArrayList<>();
    for (int turn = 0; turn < 20; turn++) {
      String replica = turn % 4 == 0 || turn % 4 == 3 ? "replica=a" : "replica=b";
      for (int time = turn / 2 * 60; time < turn / 2 * 60 + 60; time += 5) {
        if (!send(replica, time).isEmpty()) {
          stored.add(time);
        }
      }
    }
    assertThat(stored)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 120).mapToObj(step -> 5 * step).toList());
  }

  @Test
  void aBacklogFillsInWhatTheElectedReplicaMissedWhileItRestarted() {
    assertThat(send("replica=a", 0)).hasSize(1);
    assertThat(send("replica=b", 1)).isEmpty();
    assertThat(send("replica=a", 600)).hasSize(1);
    for (int time = 16; time < 600; time += 15) {
      assertThat(send("replica=b", time)).hasSize(1);
    }
    assertThat(send("replica=b", 601)).isEmpty();
  }

  @Test
  void aTimestampFarAheadDoesNotKeepADeadReplicaElected() {
    assertThat(send("replica=a", Integer.MAX_VALUE)).hasSize(1);
    assertThat(send("replica=b", Integer.MAX_VALUE)).isEmpty();
    world.runFor(Duration.ofSeconds(13));
    assertThat(send("replica=b", Integer.MAX_VALUE)).hasSize(1);
  }

  @Test
  void gatewaysThatElectedAtOnceComeToAgree() {
    assertThat(elect(0, "replica=a", 0).points()).isOne();
    assertThat(elect(1, "replica=b", 1).points()).isOne();
    for (int time = 5; time < 30; time += 5) {
      world.runFor(Duration.ofSeconds(1));
      writes++;
      assertThat(send("replica=a", time)).isEmpty();
      assertThat(send("replica=b", time + 1)).hasSize(1);
    }
  }

  @Test
  void aFullTableForgetsTheTargetThatWasSeenLongestAgo() {
    Pairs pairs = new Pairs(2000, () -> Long.MIN_VALUE);
    for (int target = 0; target < 100; target++) {
      pairs.elect(target, new long[0], 1, target, target, new ArrayList<>());
    }
    assertThat(pairs.elect(99, new long[0], 2, 99, 99, new ArrayList<>()).stores(2, 99)).isFalse();
    assertThat(pairs.elect(0, new long[0], 2, 99, 99, new ArrayList<>()).stores(2, 99)).isTrue();
  }

  @Test
  void aTargetThatWasForgottenLeavesOutNothingThatItHadJudged() {
    Pairs pairs = new Pairs(2000, () -> Long.MIN_VALUE);
    for (int target = 0; target < 100; target++) {
      pairs.elect(target, new long[0], 1, 0, 300, new ArrayList<>());
    }
    Election anew = pairs.elect(0, new long[0], 2, 10, 400, new ArrayList<>());
    assertThat(anew.stores(1, 300)).isTrue();
    assertThat(anew.stores(1, 301)).isFalse();
  }

  @Test
  void aLabelThatCouldNotWorkIsRefused() {
    assertThatThrownBy(() -> Replicas.labelOf("replica", 1)).hasMessageContaining("--finalize");
    assertThatThrownBy(() -> Replicas.labelOf("instance", 2)).hasMessageContaining("instance");
    assertThatThrownBy(() -> Replicas.labelOf("a=b", 2)).hasMessageContaining("name");
    assertThat(Replicas.labelOf("none", 1)).isEmpty();
  }

  /**
   * With another seed a key would get two numbers, and with a known one two keys could share one.
   */
  @Test
  void keptRowsHaveTheDigestsOfTheirGateway() {
    RoutedRows kept = elect(0, "instance=a-rather-long-name,replica=a", 0);
    long[] own = rig.nodes.getFirst().partitioner().digests().of(kept.bodies(), kept.offsets(), 1);
    // The first word is half of the key's hash.
    assertThat(kept.digests()).startsWith(own[0]);
  }

  /** Sends rows such as {@code a=1,b=2;a=3}, and returns the labels of those that are stored. */
  private List<Map<String, String>> send(String series, int seconds) {
    rig.stored.clear();
    assertThat(rig.write(writes++ % 3 % 2, series, seconds)).isInstanceOf(WriteResult.Stored.class);
    return rig.stored.stream()
        .filter(point -> point.seconds() == seconds)
        .map(PairRig.Point::labels)
        .toList();
  }

  private RoutedRows elect(int gateway, String series, int seconds) {
    return rig.gateways.get(gateway).elect(rig.rows(series, seconds), PairRig.nobody()).rows();
  }
}
