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
  private final Client client = new Client(cluster, new History(world), "s1");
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
