package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.store.LogSettings;
import io.skerry.logclient.LogMessage;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Trimming, side files, replay and full disks. */
class TrimTest {
  private static final long BUDGET = LogSettings.tiny().topicBudgetBytes();

  private final LogCluster cluster = LogCluster.small(3);
  private final SimWorld world = cluster.world;
  private final History history = new History(world);
  private final Client client = new Client(cluster, history, "s1");
  private final Client other = new Client(cluster, history, "s2");

  @Test
  void regionsThatCannotFlushAreNamedAndPinOnlyTheirOwnBytes() {
    Client.Lease idle = client.takeOver(0);
    Client.Lease stuck = client.takeOver(1);
    Client.Lease busy = client.claim(2);
    client.write(idle, 3, 10);
    for (int round = 0; round < 100; round++) {
      client.write(busy, 7, 1000);
      client.write(stuck, 1, 100);
    }
    world.runFor(Duration.ofSeconds(6));

    assertThat(stuck.flushRequests).isPositive();
    assertThat(cluster.leaderStatus(0).pinnedBy()).containsExactly(1, 0);
    for (String id : cluster.ids()) {
      assertThat(cluster.host(id).disk().usedBytes()).isLessThan(2 * BUDGET + 100 * 100);
    }
    cluster.ids().forEach(cluster::restart);
    assertThat(other.takeOver(0).committed).isEqualTo(3);
    other.flush(other.leases.get(0));
    other.flush(other.takeOver(1));
    world.runFor(Duration.ofSeconds(1));
    assertThat(cluster.leaderStatus(0).pinnedBy()).doesNotContain(0, 1);
    assertThat(cluster.host("l1").disk().fileNames()).noneMatch(name -> name.startsWith("side"));
  }

  @Test
  void regionsThatBeganTogetherFlushInTurnsAndNoMoreOften() {
    assertFlushInTurns(IntStream.range(0, 4).mapToObj(client::claim).toList(), cluster.ids());
  }

  @Test
  void followersGiveTurnsForTheirOwnDisks() {
    List<Client.Lease> leases = IntStream.range(0, 4).mapToObj(client::claim).toList();
    String leader = cluster.leader(0);
    world
        .network()
        .addFilter(
            (from, _, message) ->
                !(from.equals(leader) && message instanceof LogMessage.FlushWanted));
    assertFlushInTurns(leases, cluster.followers(0));
  }

  @Test
  void topicsDoNotBeginTheirFirstFlushesTogether() {
    var topics = new LogCluster(1, 200, 4, LogSettings.tiny().withTopicBudgetBytes(512 << 10));
    topics.awaitReady();
    Client writer = new Client(topics, new History(topics.world), "s1");
    List<Client.Lease> leases = IntStream.range(0, 200).mapToObj(writer::claim).toList();
    Map<Integer, Integer> firstRounds = new HashMap<>();
    for (int round = 0; round < 200 && firstRounds.size() < 4; round++) {
      writer.run(() -> leases.forEach(lease -> lease.append(10)));
      topics.world.runFor(Duration.ofMillis(200));
      for (Client.Lease lease : leases) {
        if (lease.flushRequests > 0) {
          firstRounds.putIfAbsent(topics.world.cluster().topicOf(lease.region), round);
        }
      }
    }
    assertThat(firstRounds.values()).hasSize(4).doesNotHaveDuplicates();
  }

  /** Replicas close their segments at different entries, so each must be heard for its own disk. */
  private void assertFlushInTurns(List<Client.Lease> leases, List<String> heard) {
    int rounds = 400;
    long flushes = 0;
    for (int round = 0; round < rounds; round++) {
      client.run(() -> leases.forEach(lease -> lease.append(100)));
      world.runFor(Duration.ofMillis(200));
      long before = flushes;
      flushes = leases.stream().mapToLong(lease -> lease.checkpoint.version()).sum();
      assertThat(flushes - before).as("flushes in round %d", round).isLessThanOrEqualTo(1);
      heard.forEach(id -> assertThat(cluster.status(id, 0).orElseThrow().pinnedBy()).isEmpty());
    }
    long budgetsFilled = rounds * 4L * 100 / BUDGET;
    assertThat(flushes / 4).isBetween(budgetsFilled, 3 * budgetsFilled);
    long requests = leases.stream().mapToLong(lease -> lease.flushRequests).sum();
    assertThat(requests).as("one from each replica at most").isLessThanOrEqualTo(3 * flushes);
  }

  @Test
  void idleRegionsMoveAndNodesRestartWhileTrimmingRuns() {
    Client.Lease busy = client.claim(2);
    for (int round = 1; round <= 20; round++) {
      Client owner = round % 2 == 0 ? client : other;
      owner.write(owner.takeOver(0), 1, 10);
      assertThat(owner.leases.get(0).committed).isEqualTo(round);
      client.write(busy, 20, 1000);
      cluster.restart(world.pick(cluster.ids()));
    }
  }

  @Test
  void replayAfterARestartEqualsWhatWasWritten() {
    List<Client.Lease> leases = IntStream.range(0, 4).mapToObj(client::takeOver).toList();
    for (int round = 0; round < 300; round++) {
      int padding = world.chance(0.02) ? 30_000 : world.random().nextInt(20);
      client.run(() -> leases.forEach(lease -> lease.append(padding)));
      client.settle();
    }
    cluster.ids().forEach(cluster::restart);
    for (int region = 0; region < 4; region++) {
      assertThat(other.readAll(region, 1 << (4 * region))).isEqualTo(300);
    }
  }

  @Test
  void aSilentAndFullyFlushedRegionIsCaughtUpAtOnce() {
    Client.Lease lease = client.claim(0);
    client.write(lease, 100, 1000);
    client.flush(lease);
    long startNanos = world.nowNanos();
    assertThat(other.readAll(0, 4096)).isZero();
    assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void aReplicaThatLagsPastTheTailFetchesOnlyWhatIsUnflushed() {
    String lagging = cluster.followers(0).getFirst();
    world.network().isolate(lagging);
    Client.Lease kept = client.takeOver(0);
    Client.Lease flushed = client.claim(1);
    client.write(kept, 10, 100);
    client.write(flushed, 200, 1000);
    client.flush(flushed);
    world.network().heal();
    cluster.await("three in sync", () -> cluster.leaderStatus(0).inSync().size() == 3);
    assertThat(cluster.sum("skerry_log_fetched_bytes_total")).isBetween(1000.0, 1200.0);
  }

  @Test
  void aLeaderTrimsWhileItsLinkToTheStoreHangs() {
    Client.Lease busy = client.claim(0);
    SimHost leader = cluster.host(cluster.leader(0));
    leader.limitPools(1);
    world.store().silence(leader.id(), true);
    for (int round = 0; round < 200; round++) {
      client.write(busy, 7, 1000);
      client.flush(busy);
      world.runFor(Duration.ofMillis(200));
      assertThat(leader.disk().usedBytes()).isLessThan(3 * BUDGET);
    }
  }
}
