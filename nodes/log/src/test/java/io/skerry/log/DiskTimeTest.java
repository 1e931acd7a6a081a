package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.timing.TimingMessage;
import io.skerry.log.store.LogSettings;
import io.skerry.testkit.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a log node tells the gateways of its disk leaves out the delays that it causes itself. */
class DiskTimeTest {
  private static final Duration SLOW = Duration.ofMillis(40);

  private final LogCluster cluster =
      new LogCluster(1, 4, 1, LogSettings.tiny().withTopicBudgetBytes(4 << 20));
  private final Client client = new Client(cluster, new History(cluster.world), "s1");
  private final List<Duration> told = new ArrayList<>();
  private Client.Lease lease;
  private SimHost node;

  @BeforeEach
  void pingAFollower() {
    cluster.awaitReady();
    lease = client.claim(0);
    lease.flushesWhenAsked = false;
    node = cluster.host(cluster.followers(0).getFirst());
    cluster
        .world
        .addHost(Role.GATEWAY, "g1")
        .start(
            context -> {
              var channel = context.network().open(TimingMessage.PROTOCOL, (_, pong) -> note(pong));
              return context
                  .loop()
                  .every(
                      Duration.ofMillis(20),
                      () -> channel.send(node.info().address(), new TimingMessage.Ping(0)));
            });
  }

  private void note(TimingMessage pong) {
    told.add(Duration.ofNanos(((TimingMessage.Pong) pong).diskNanos()));
  }

  private void write(int entries) {
    for (int i = 0; i < entries; i++) {
      client.write(lease, 1, 2_000);
      cluster.world.runFor(Duration.ofMillis(10));
    }
  }

  @Test
  void aSlowDiskShowsAndSoDoesOneThatHangs() {
    node.disk().setWriteCost(Duration.ofMillis(50));
    write(100);
    assertThat(told.subList(told.size() / 2, told.size())).allMatch(DiskTimeTest::slow);
    node.disk().setWriteCost(Duration.ofMinutes(1));
    write(200);
    assertThat(told.getLast()).isGreaterThan(Duration.ofSeconds(1));
  }

  /** That is how a pause of the process looks, if it begins during a write. */
  @Test
  void oneVeryLongWriteIsSoonForgotten() {
    node.disk().setWriteCost(Duration.ofSeconds(4));
    write(1);
    node.disk().setWriteCost(Duration.ofMillis(1));
    for (int second = 0; second < 20; second++) {
      write(1);
      cluster.world.runFor(Duration.ofSeconds(1));
    }
    Duration longest = told.stream().max(Duration::compareTo).orElseThrow();
    assertThat(longest).isGreaterThanOrEqualTo(Duration.ofSeconds(4));
    // It is told of once it has ended, to a ping every 20 ms.
    assertThat(told.stream().filter(longest::equals).count()).isBetween(40L, 55L);
  }

  @Test
  void aLoopThatIsBusyOrCollectingIsNoSlowDisk() {
    node.disk().setWriteCost(Duration.ofMillis(2));
    workNearlyAlways();
    write(300);
    assertThat(told).anyMatch(Duration::isPositive).noneMatch(DiskTimeTest::slow);
  }

  @Test
  void aDiskIsNotJudgedWhileItsReplicaIsRebuilt() {
    write(300);
    node.losePower();
    node.disk().wipe();
    node.disk().setWriteCost(Duration.ofMillis(25));
    cluster.start(node.id());
    cluster.world.runFor(Duration.ofSeconds(1));
    told.clear();
    while (!cluster.node(node.id()).ready()) {
      write(1);
    }
    assertThat(told).hasSizeGreaterThan(100).noneMatch(DiskTimeTest::slow);
    write(100);
    assertThat(told.getLast()).isGreaterThan(SLOW);
  }

  private void workNearlyAlways() {
    node.work(Duration.ofMillis(150));
    cluster.world.after(Duration.ofMillis(152), this::workNearlyAlways);
  }

  private static boolean slow(Duration write) {
    return write.compareTo(SLOW) > 0;
  }
}
