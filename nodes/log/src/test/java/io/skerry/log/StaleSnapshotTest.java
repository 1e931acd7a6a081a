package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.raft.PeerMessage;
import io.skerry.log.store.LogSettings;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimWorld;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A replica is fetching a snapshot's entries when the only peer that knew the last of them to be
 * committed restarts or dies. Nobody serves that entry until a quorum has committed it again.
 */
class StaleSnapshotTest {
  private final LogCluster cluster = LogCluster.small(1);
  private final SimWorld world = cluster.world;
  private final Client client = new Client(cluster, new History(world), "s1");
  private final Client.Lease lease = client.claim(0);
  private final String leader = cluster.leader(0);

  /** The follower that stands first if the leader dies. */
  private final String heir = cluster.followers(0).get(0);

  private final String laggard = cluster.followers(0).get(1);

  /** The index of the last snapshot that each replica was offered. */
  private final Map<String, Long> offered = new HashMap<>();

  private boolean transfersLost = true;

  StaleSnapshotTest() {
    lease.flushesWhenAsked = false;
    world.network().addFilter(this::allow);
  }

  private boolean allow(String from, String to, Object message) {
    if (!(message instanceof PeerMessage.Envelope envelope)) {
      return true;
    }
    if (envelope.body() instanceof PeerMessage.InstallSnapshot install) {
      offered.put(to, install.snapshot().position().index());
    }
    return !transfersLost
        || !(envelope.body() instanceof PeerMessage.FetchRegionResponse
            || envelope.body() instanceof PeerMessage.PullEntriesResponse);
  }

  @Test
  void recoveriesEndWhenTheirSourceRestartsAndOffersAnEarlierSnapshot() {
    // Both have gaps, so their recoveries must fetch a snapshot's entries before they take it.
    for (String follower : List.of(heir, laggard)) {
      world.network().isolate(follower);
      client.write(lease, 20, 1000);
      world.network().heal();
      nextOffer(follower);
    }
    offered.clear();
    SimDisk.Image old = cluster.host(heir).disk().image();
    world.network().isolate(laggard);
    client.write(lease, 20, 1000);
    client.write(lease, 1, 10);

    long beforeRestart = restartTheLeaderAfterItsOffers(old);
    assertThat(offered.get(heir)).isLessThan(beforeRestart);
    assertThat(client.takeOver(0).committed).isEqualTo(61);
  }

  @Test
  void recoveriesEndWhenAnOfferCommitsTheirTailAndItsSenderRestarts() {
    client.write(lease, 3, 10);
    world.runFor(LogCluster.MOMENT);
    SimDisk.Image old = cluster.host(heir).disk().image();
    world.network().isolate(laggard);
    // It closes a segment, so after a restart the leader can send no entry before it.
    client.write(lease, 1, LogSettings.tiny().segmentBytes());

    restartTheLeaderAfterItsOffers(old);
    assertThat(client.takeOver(0).committed).isEqualTo(4);
  }

  /** Returns the index offered, once all three are ready. */
  private long restartTheLeaderAfterItsOffers(SimDisk.Image heirsOldDisk) {
    cluster.host(heir).losePower();
    cluster.host(heir).disk().restore(heirsOldDisk);
    cluster.start(heir);
    cluster.restart(laggard);
    world.network().heal();
    cluster.await("offers to both", () -> offered.size() == 2);
    world.runFor(LogCluster.MOMENT);
    long index = offered.get(heir);

    cluster.restart(leader);
    transfersLost = false;
    cluster.awaitReady();
    return index;
  }

  @Test
  void aFollowerHelpsANewLeaderThatKnowsLessToBeCommittedThanTheDeadOneOffered() {
    // The first snapshot leaves gaps, so the follower must fetch the second before it takes it.
    world.network().isolate(laggard);
    client.write(lease, 20, 1000);
    world.network().heal();
    nextOffer(laggard);
    world.network().isolate(laggard);
    client.write(lease, 20, 1000);
    world.network().heal();
    world.network().cut(leader, heir);
    long fromTheDead = nextOffer(laggard);

    world.network().heal();
    cluster.host(leader).kill();
    transfersLost = false;
    assertThat(client.takeOver(0).committed).isEqualTo(40);
    assertThat(offered.get(laggard)).isLessThan(fromTheDead);
  }

  private long nextOffer(String to) {
    offered.remove(to);
    cluster.await("an offer to " + to, () -> offered.containsKey(to));
    world.runFor(LogCluster.MOMENT);
    return offered.get(to);
  }
}
