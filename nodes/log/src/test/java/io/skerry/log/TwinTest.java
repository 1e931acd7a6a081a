package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A log node is started again on another machine while its old process is only paused. */
class TwinTest {
  private final LogCluster cluster = LogCluster.small(1);
  private final SimWorld world = cluster.world;
  private final History history = new History(world);
  private final Client client = new Client(cluster, history, "s1");
  private final Client.Lease lease = client.claim(0);
  private final String doubled = cluster.followers(0).getFirst();

  @Test
  void theLeaderFindsADemotedNodeAtItsNewAddress() {
    cluster.host(doubled).pause();
    world.runFor(Duration.ofSeconds(10));
    assertThat(cluster.leaderStatus(0).voters()).doesNotContain(doubled);
    cluster.host(doubled).replaceMachine();
    cluster.start(doubled);
    cluster.awaitReady();
    assertThat(cluster.leaderStatus(0).voters()).contains(doubled);
  }

  @Test
  void aReplacedLeaderFindsNoQuorumByPromotingALearnerThatNeverMetTheNewProcess() {
    String leader = cluster.leader(0);
    String learner = doubled;
    String partner = cluster.followers(0).getLast();
    world.network().isolate(learner);
    world.store().cutOff(learner, true);
    cluster.await("the demotion", () -> !cluster.storedAsVoter(learner));
    world.runFor(Duration.ofSeconds(1));

    SimHost host = cluster.host(leader);
    host.pause();
    SimHost old = host.replaceMachine();
    cluster.start(leader);
    world.network().isolate("s1");
    new Client(cluster, history, "s2").takeOver(0);

    host.pause();
    world.network().heal();
    world.network().isolate(partner);
    old.resume();
    client.host.post(() -> lease.append(10));
    world.runFor(Duration.ofSeconds(3));
    assertThat(lease.committed).as("entries committed after the fence").isZero();
    assertThat(old.running()).isFalse();
  }

  @Test
  void aRestartedPeerThatNeverMetTheNewProcessTakesNothingFromTheOld() {
    SimHost host = cluster.host(doubled);
    String other = cluster.followers(0).getLast();
    host.pause();
    SimHost old = host.replaceMachine();
    cluster.start(doubled);
    cluster.awaitReady();
    client.write(lease, 3, 10);

    // The leader vouches for the old process, which cannot learn its fate from the store.
    host.pause();
    cluster.restart(other);
    world.runFor(Duration.ofMillis(300));
    world.store().setErrorChance(1);
    old.resume();
    world.runFor(Duration.ofSeconds(5));
    assertThat(cluster.status(other, 0).orElseThrow().waiting())
        .contains("no answer from " + doubled);

    world.store().setErrorChance(0);
    host.resume();
    cluster.await("the old process to end", () -> !old.running());
    cluster.awaitReady();
    assertThat(client.readAll(0, 4096)).isEqualTo(3);
  }
}
