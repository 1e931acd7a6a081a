package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.logclient.Log;
import io.skerry.logclient.LogClient;
import io.skerry.logclient.LogMessage;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Deposed owners, resends and lost leaders. */
class FenceTest {
  private final LogCluster cluster = LogCluster.small(2);
  private final SimWorld world = cluster.world;
  private final History history = new History(world);
  private final Client old = new Client(cluster, history, "s1");
  private final Client successor = new Client(cluster, history, "s2");
  private final Client.Lease lease = old.claim(0);

  @Test
  void aReadThatIsRepeatedWhileTheDiskIsSlowIsServedOnce() {
    lease.flushesWhenAsked = false;
    old.write(lease, 100, 1000);
    world.setSlowJobChance(1);
    world.network().setFaults(new SimNetwork.Faults(0, 1, 0, 1));
    assertThat(successor.readAll(0, 1 << 20)).isEqualTo(100);
    world.runFor(Duration.ofSeconds(3));
    assertThat(cluster.sum("skerry_log_replayed_bytes_total")).isBetween(100_000.0, 150_000.0);
  }

  @Test
  void anOldAppendIsRefusedByTheReplicaThatMissedTheFence() {
    old.write(lease, 3, 10);
    String leader = cluster.leader(0);
    String missed = cluster.followers(0).getFirst();
    world.network().isolate(missed);
    world.network().isolate("s1");
    old.run(() -> lease.append(10));
    successor.claim(0);

    cluster.host(leader).kill();
    world.network().heal();
    old.settle();
    assertThat(lease.fenced).isTrue();
    assertThat(lease.committed).isEqualTo(3);
    assertThat(successor.takeOver(0).committed).isEqualTo(3);
  }

  @Test
  void anOwnerThatWakesAfterATrimAndARestartOfEveryNodeIsRefused() {
    old.write(lease, 3, 10);
    old.host.pause();
    Client.Lease next = successor.claim(0);
    successor.write(next, 100, 1000);
    successor.flush(next);
    cluster.ids().forEach(cluster::restart);
    cluster.awaitReady();

    old.host.post(
        () -> {
          lease.append(10);
          lease.flush();
        });
    old.host.resume();
    Log.Confirmation confirmation =
        old.call("epochs", done -> old.log.confirm(new int[] {0}, done));
    old.settle();
    world.runFor(Duration.ofSeconds(1));
    assertThat(confirmation.epochs()).containsExactly(2);
    assertThat(lease.fenced).isTrue();
    assertThat(cluster.sum("skerry_log_fenced_total")).isGreaterThanOrEqualTo(2);
    Client.Lease last = successor.takeOver(0);
    assertThat(last.committed).isEqualTo(103);
    assertThat(last.checkpoint).isEqualTo(next.checkpoint);
  }

  @Test
  void aFenceCostsTheOtherRegionsOfItsBatchNoResend() {
    Client.Lease neighbour = fenceBesideNeighbour();
    List<Object> sent = new ArrayList<>();
    world.network().addFilter((from, _, message) -> !from.equals("s1") || sent.add(message));
    appendToBoth(neighbour);
    old.write(neighbour, 1, 10);

    assertThat(lease.fenced).isTrue();
    assertThat(lease.committed).isEqualTo(3);
    assertThat(sent).hasSize(2).hasOnlyElementsOfType(LogMessage.Batch.class);
    assertThat(successor.takeOver(1).committed).isEqualTo(5);
  }

  @Test
  void aFenceThatIsNotHeardOfCommitsNothing() {
    Client.Lease neighbour = fenceBesideNeighbour();
    world.network().addFilter((_, _, message) -> !(message instanceof LogMessage.Spill));
    old.run(() -> lease.append(10));
    world.runFor(LogCluster.MOMENT);
    old.write(neighbour, 1, 10);

    assertThat(lease.fenced).isTrue();
    assertThat(lease.committed).isEqualTo(3);
    assertThat(successor.takeOver(1).committed).isEqualTo(4);
  }

  @Test
  void aGapBesideAFenceIsFilled() {
    Client.Lease neighbour = fenceBesideNeighbour();
    SimNetwork.Filter losing = (_, _, message) -> !(message instanceof LogMessage.Batch);
    world.network().addFilter(losing);
    old.run(() -> neighbour.append(10));
    world.runFor(LogCluster.MOMENT);
    world.network().removeFilter(losing);
    appendToBoth(neighbour);

    assertThat(lease.fenced).isTrue();
    assertThat(successor.takeOver(1).committed).isEqualTo(5);
  }

  @Test
  void whatIsStoredBesideAFenceIsWitnessed() {
    Client.Lease neighbour = fenceBesideNeighbour();
    long before = witnessedIndex();
    appendToBoth(neighbour);

    assertThat(witnessedIndex()).isGreaterThan(before);
  }

  private long witnessedIndex() {
    return ((LogClient) old.log).lastCommit(0).orElseThrow().index();
  }

  /** Returns a second lease of the old owner's. Each has three entries, the last in a batch. */
  private Client.Lease fenceBesideNeighbour() {
    Client.Lease neighbour = old.claim(1);
    old.write(lease, 3, 10);
    old.write(neighbour, 3, 10);
    successor.claim(0);
    return neighbour;
  }

  private void appendToBoth(Client.Lease neighbour) {
    old.run(
        () -> {
          lease.append(10);
          neighbour.append(10);
        });
    old.settle();
  }

  @Test
  void anAppendWhoseRepliesAreLostIsStoredOnce() {
    cluster.ids().forEach(id -> world.network().cut(id, "s1"));
    old.run(() -> lease.append(10));
    world.runFor(Duration.ofSeconds(1));
    cluster.host(cluster.leader(0)).kill();
    world.network().heal();
    old.settle();
    assertThat(successor.takeOver(0).committed).isEqualTo(1);
  }

  @Test
  void aDeposedLeaderConfirmsNothing() {
    String deposed = cluster.leader(0);
    cluster.host(deposed).pause();
    successor.claim(0);
    for (String other : cluster.followers(0)) {
      world.network().cut(cluster.leader(0), other.equals(deposed) ? deposed : "s1");
      world.network().cut(other, deposed);
    }
    List<Log.Confirmation> answers = new ArrayList<>();
    old.run(() -> old.log.confirm(new int[] {0}, answers::add));
    cluster.host(deposed).resume();
    world.runFor(Duration.ofSeconds(3));
    assertThat(answers).isEmpty();
    world.network().heal();
    cluster.await("an answer", () -> !answers.isEmpty());
    assertThat(answers.getFirst().epochs()).containsExactly(2);
  }

  @Test
  void writesResumeSoonAfterTheLeaderIsLost() {
    assertThat(pauseOfWrites(SimHost::pause)).isLessThan(Duration.ofMillis(1300));
    cluster.ids().forEach(id -> cluster.host(id).resume());
    world.runFor(Duration.ofSeconds(2));
    assertThat(pauseOfWrites(SimHost::kill)).isLessThan(Duration.ofMillis(300));
  }

  @Test
  void aStoppingLeaderHandsOverFirst() {
    String leader = cluster.leader(0);
    boolean[] done = {false};
    LogNode node = cluster.node(leader);
    assertThat(pauseOfWrites(host -> host.post(() -> node.prepareToStop(() -> done[0] = true))))
        .isLessThan(Duration.ofMillis(100));
    cluster.await("the hand-over", () -> done[0]);
    assertThat(cluster.leader(0)).isNotEmpty().isNotEqualTo(leader);
  }

  private Duration pauseOfWrites(Consumer<SimHost> fault) {
    long startNanos = world.nowNanos();
    fault.accept(cluster.host(cluster.leader(0)));
    old.write(lease, 1, 10);
    return Duration.ofNanos(world.nowNanos() - startNanos);
  }
}
