package io.skerry.gateway.replicas;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.GatewaySettings;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pairs write through two gateways in turn. Times are in seconds since a moment long past. */
class ReplicasTest {
  private static final long SECOND = 1_000_000_000;

  private final SimWorld world = new SimWorld(1, SimWorld.spec(8, 1, 3));
  private final Partitioner partitioner = new Partitioner(world.cluster());
  private final List<SimHost> hosts =
      List.of(world.addHost(Role.GATEWAY, "g1"), world.addHost(Role.GATEWAY, "g2"));
  private final List<GatewayNode> nodes = new ArrayList<>();
  private final List<Replicas> gateways = List.of(start(0), start(1));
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
  void aTimestampFarAheadDoesNotKeepADeadReplicaElected() {
    assertThat(send("replica=a", Integer.MAX_VALUE)).hasSize(1);
    assertThat(send("replica=b", Integer.MAX_VALUE)).isEmpty();
    world.runFor(Duration.ofSeconds(13));
    assertThat(send("replica=b", Integer.MAX_VALUE)).hasSize(1);
  }

  @Test
  void gatewaysThatElectedAtOnceComeToAgree() {
    assertThat(gateways.get(0).elected(rows("replica=a", 0)).points()).isOne();
    assertThat(gateways.get(1).elected(rows("replica=b", 1)).points()).isOne();
    for (int time = 5; time < 30; time += 5) {
      world.runFor(Duration.ofSeconds(1));
      writes++;
      assertThat(send("replica=a", time)).isEmpty();
      assertThat(send("replica=b", time + 1)).hasSize(1);
    }
  }

  @Test
  void aFullTableForgetsTheTargetThatWasSeenLongestAgo() {
    Pairs pairs = new Pairs(2000);
    for (int target = 0; target < 100; target++) {
      pairs.elect(target, new long[0], 1, 0, 0, new ArrayList<>());
    }
    assertThat(pairs.elect(99, new long[0], 2, 0, 0, new ArrayList<>()).stores(2, 0)).isFalse();
    assertThat(pairs.elect(0, new long[0], 2, 0, 0, new ArrayList<>()).stores(2, 0)).isTrue();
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
    RoutedRows kept = gateways.getFirst().elected(rows("instance=a-rather-long-name,replica=a", 0));
    long[] own = nodes.getFirst().partitioner().digests().of(kept.bodies(), kept.offsets(), 1);
    // The first word is half of the key's hash.
    assertThat(kept.digests()).startsWith(own[0]);
  }

  private Replicas start(int index) {
    List<Address> others = List.of(hosts.get(1 - index).info().address());
    return hosts
        .get(index)
        .start(
            context -> {
              nodes.add(new GatewayNode(context, GatewaySettings.defaults()));
              var link = nodes.getLast().controlLink();
              link.adopt(
                  new ClusterSettings(
                      1, ClusterSettings.NONE.with(Replicas.LABEL, "replica").values()));
              return new Replicas(context, link, nodes.getLast().partitioner(), others, 1 << 20);
            });
  }

  /** Sends rows such as {@code a=1,b=2;a=3}, and returns the labels of those that are stored. */
  private List<Map<String, String>> send(String series, int seconds) {
    RoutedRows kept = gateways.get(writes++ % 3 % 2).elected(rows(series, seconds));
    world.runFor(Duration.ofMillis(20));
    List<Map<String, String>> stored = new ArrayList<>();
    for (int row = 0; row < kept.count(); row++) {
      int body = kept.offsets()[row];
      Slice key =
          new Slice(kept.bodies(), Rows.keyOffset(body), Rows.keyLength(kept.bodies(), body));
      assertThat(kept.partitions()[row]).isEqualTo(partitioner.partitionOf(key));
      stored.add(Keys.decode(key));
    }
    return stored;
  }

  private RoutedRows rows(String series, int seconds) {
    BatchBuilder batch = new BatchBuilder();
    for (String row : series.split(";", -1)) {
      Map<String, String> labels = new HashMap<>();
      for (String label : row.split(",", -1)) {
        labels.put(label.split("=", 2)[0], label.split("=", 2)[1]);
      }
      batch.point("m", labels, seconds * SECOND, 1.5);
    }
    return RoutedRows.of(batch.build(), partitioner);
  }
}
