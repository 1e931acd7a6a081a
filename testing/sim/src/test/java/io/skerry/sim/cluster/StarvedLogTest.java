package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.LogMessage;
import io.skerry.rows.BatchBuilder;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** For 30 s, senders offer three times what the links between the log nodes carry. */
final class StarvedLogTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int LINK_BYTES_PER_SECOND = 1_800_000;
  private static final int ROWS = 30;
  private static final String TEXT = "x".repeat(18_000);
  private static final int WRITES = 300;

  private long appendedBytes;
  private String loaded = "";
  private int stored;
  private int refused;
  private int answered;
  private long storedNanos;
  private long longestPauseNanos;

  /** With the smaller tail, a topic is offered more than it may have uncommitted. */
  @ParameterizedTest
  @CsvSource({"1, 32", "6, 32", "5, 8"})
  void itSlowsDownAndWastesLittle(long seed, int tailMebibytes) {
    var log = new LogSettings(1 << 30, 256 << 20, tailMebibytes << 20, Duration.ofMillis(4));
    var cluster = new SimCluster(seed, new Shape(3, 3, 1, 1, 6, 2, 0, 256 << 20, 0), log);
    SimWorld world = cluster.world();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    world.runFor(Duration.ofSeconds(15));
    long electionsBefore = cluster.count("skerry_log_elections_total");
    starve(world);

    long startNanos = world.nowNanos();
    storedNanos = startNanos;
    for (int write = 0; write < WRITES; write++) {
      write(cluster, write, TEXT);
      world.runFor(Duration.ofMillis(100));
    }
    world.await("the answers", PATIENCE, () -> answered == WRITES);

    double storedBytes = (double) stored * ROWS * TEXT.length();
    long elections = cluster.count("skerry_log_elections_total") - electionsBefore;
    double linkShare = storedBytes * 1e9 / (storedNanos - startNanos) / LINK_BYTES_PER_SECOND;
    System.out.printf(
        "tail %d: %d stored, %d refused; %d elections; %.2f copies sent; %.2f of the link;"
            + " longest pause %.1f s%n",
        tailMebibytes,
        stored,
        refused,
        elections,
        appendedBytes / storedBytes,
        linkShare,
        longestPauseNanos / 1e9);
    assertThat(elections)
        .as("one takeover of each topic, which may take two")
        .isLessThanOrEqualTo(4);
    assertThat(stored + refused).as("none is in doubt").isEqualTo(WRITES);
    assertThat(appendedBytes / storedBytes).isLessThan(1.3);
    assertThat(linkShare).isGreaterThan(0.75);
  }

  /** Paced back-fill queues in the network before the leader, and no socket looks busy. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void latenessThatFollowsTheLeadIsNoFault(int logNodes) {
    var shape = new Shape(logNodes, 3, 1, 1, 6, 1, 0, 256 << 20, 0);
    var cluster = new SimCluster(1, shape, LogSettings.defaults());
    SimWorld world = cluster.world();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    world.runFor(Duration.ofSeconds(15));
    long electionsBefore = cluster.count("skerry_log_elections_total");
    world.network().addFilter((_, to, message) -> queueBeforeLeader(world, to, message));

    for (int write = 0; write < 200; write++) {
      write(cluster, write, "x");
      world.runFor(Duration.ofMillis(250));
    }

    world.await("every write to be stored", PATIENCE, () -> stored == 200);
    assertThat(cluster.count("skerry_log_elections_total") - electionsBefore)
        .as("a takeover or two show that no one node is at fault")
        .isBetween(1L, 2L);
  }

  private boolean queueBeforeLeader(SimWorld world, String to, Object message) {
    boolean appends = message instanceof LogMessage.Batch || message instanceof LogMessage.Appends;
    if (appends && !to.equals(loaded)) {
      loaded = to;
      world.network().heal();
      world.network().slow(to, new SimNetwork.Drag(Duration.ofMillis(200), 0, false));
    }
    return true;
  }

  private void starve(SimWorld world) {
    for (SimHost from : world.hosts(Role.LOG)) {
      for (SimHost to : world.hosts(Role.LOG)) {
        world.network().limitBandwidth(from.id(), to.id(), LINK_BYTES_PER_SECOND);
      }
    }
    world.network().queueBehindBusyLinks(Duration.ofMillis(300));
    world
        .network()
        .addFilter(
            (_, _, message) -> {
              appendedBytes +=
                  switch (message) {
                    case LogMessage.Batch batch -> batch.runs().length();
                    case LogMessage.Append append -> append.records().length();
                    case LogMessage.Appends appends -> appends.packed().length();
                    default -> 0;
                  };
              return true;
            });
  }

  private void write(SimCluster cluster, int number, String text) {
    BatchBuilder points = new BatchBuilder();
    for (int device = 0; device < ROWS; device++) {
      points.point("event", Map.of("d", "d" + device), Writers.NOW_NANOS + number, text);
    }
    Slice batch = points.build();
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    gateway
        .host()
        .post(
            () -> gateway.node().write(batch, result -> count(result, cluster.world().nowNanos())));
  }

  private void count(WriteResult result, long nowNanos) {
    answered++;
    refused += result instanceof WriteResult.Refused ? 1 : 0;
    if (result instanceof WriteResult.Stored) {
      stored++;
      longestPauseNanos = Math.max(longestPauseNanos, nowNanos - storedNanos);
      storedNanos = nowNanos;
    }
  }
}
