package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.log.members.Directory;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.state.Membership;
import io.skerry.log.state.Position;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic with a dead voter: it goes on as a pair, and finds a third voter when it needs one. */
class DemotionTest {
  private static final Duration FIVE_SECONDS = Duration.ofSeconds(5);

  private final LogCluster cluster = LogCluster.small(2);
  private final SimWorld world = cluster.world;
  private final Client client = new Client(cluster, new History(world), "s1");
  private final Client.Lease lease = client.takeOver(0);
  private final String leader = cluster.leader(0);
  private final String partner = cluster.followers(0).get(0);
  private final String third = cluster.followers(0).get(1);

  @ParameterizedTest
  @CsvSource({
    "leader, leader, good", "leader, leader, old", "leader, leader, empty",
    "leader, follower, good", "leader, follower, old", "leader, follower, empty",
    "follower, leader, good", "follower, leader, old", "follower, leader, empty",
    "follower, follower, good", "follower, follower, old", "follower, follower, empty"
  })
  void withOneNodeDeadAnotherRestartsOnAnyDisk(String dead, String restarted, String disk) {
    client.write(lease, 10, 1000);
    cluster.host(dead.equals("leader") ? leader : third).losePower();
    world.runFor(FIVE_SECONDS);
    String id = restarted.equals("leader") ? cluster.leader(0) : cluster.followers(0).getFirst();
    SimDisk.Image old = cluster.host(id).disk().image();
    client.write(lease, 30, 1000);

    cluster.host(id).losePower();
    switch (disk) {
      case "old" -> cluster.host(id).disk().restore(old);
      case "empty" -> cluster.host(id).disk().wipe();
      default -> {}
    }
    cluster.start(id);
    assertThat(timeOfAWrite()).isLessThan(FIVE_SECONDS);
    assertThat(client.takeOver(0).committed).isEqualTo(41);
  }

  @ParameterizedTest
  @CsvSource({"leader, leader", "leader, follower", "follower, leader", "follower, follower"})
  void aSecondAfterAProcessHasEndedAnotherRestartsWithoutIt(String dead, String restarted) {
    client.write(lease, 10, 1000);
    cluster.host(dead.equals("leader") ? leader : third).kill();
    world.runFor(Duration.ofSeconds(1));
    restartEmpty(restarted.equals("leader") ? cluster.leader(0) : cluster.followers(0).getFirst());
    assertThat(timeOfAWrite()).isLessThan(FIVE_SECONDS);
    assertThat(client.takeOver(0).committed).isEqualTo(11);
  }

  @Test
  void aRestartAtTheMomentOfADeathWaitsOnlyUntilTheDeadOneIsBack() {
    client.write(lease, 10, 1000);
    cluster.host(third).kill();
    cluster.restart(partner);
    world.runFor(Duration.ofSeconds(20));
    assertThat(cluster.leader(0)).isEmpty();
    restartEmpty(third);
    assertThat(timeOfAWrite()).isLessThan(FIVE_SECONDS);
    assertThat(client.takeOver(0).committed).isEqualTo(11);
  }

  @Test
  void writesDoNotWaitForAnEmptyDiskToBeFilled() {
    client.write(lease, 40, 1000);
    demoteThird();
    SimNetwork.Filter noFetches = dropping(PeerMessage.FetchRegionResponse.class);
    world.network().addFilter(noFetches);
    restartEmpty(partner);
    client.write(lease, 1, 10);
    assertThat(cluster.node(partner).ready()).isFalse();

    world.network().removeFilter(noFetches);
    cluster.awaitReady();
    restartEmpty(leader);
    assertThat(client.takeOver(0).committed).isEqualTo(41);
  }

  @Test
  void twoNodesLostForGoodAreReplacedBySparesWithNobodysHelp() {
    cluster.add("l4");
    client.write(lease, 20, 1000);
    demoteThird();
    client.write(lease, 20, 1000);
    cluster.host(leader).losePower();
    assertThat(timeOfAWrite()).isLessThan(FIVE_SECONDS);

    world.runFor(FIVE_SECONDS);
    restartEmpty(partner);
    assertThat(client.takeOver(0).committed).isEqualTo(41);
  }

  @Test
  void aDemotedVoterStandsInForOneThatDiesBeforeItIsBack() {
    demoteThird();
    client.write(lease, 40, 1000);
    cluster.host(leader).losePower();
    cluster.start(third);
    assertThat(client.takeOver(0).committed).isEqualTo(40);
  }

  @Test
  void aDemotedVoterIsReadyOnlyOnceItVotesAgain() {
    demoteThird();
    world.store().failPuts(_ -> true);
    cluster.start(third);
    world.runFor(FIVE_SECONDS);
    assertThat(cluster.status(third, 0).orElseThrow().waiting())
        .isEqualTo("waiting to become a voter");
    world.store().failPuts(_ -> false);
    cluster.awaitReady();
    assertThat(cluster.leaderStatus(0).voters()).contains(third);
  }

  @Test
  void aPairsEmptyDiskWaitsForItsPartnerWhateverTheLearnerHolds() {
    demoteThird();
    client.write(lease, 5, 100);
    world.network().isolate(leader);
    restartEmpty(partner);
    cluster.start(third);
    world.runFor(Duration.ofSeconds(20));
    assertThat(cluster.leader(0)).isEmpty();

    world.network().heal();
    assertThat(client.takeOver(0).committed).isEqualTo(5);
  }

  @Test
  void nobodyIsDemotedWhileTheObjectStoreIsAway() {
    world.store().setErrorChance(1);
    world.network().isolate(third);
    world.runFor(FIVE_SECONDS);
    world.network().heal();
    cluster.host(leader).kill();
    client.write(lease, 1, 10);
    assertThat(cluster.leaderStatus(0).voters()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"good", "old", "empty"})
  void nobodyIsDemotedWhileTheObjectStoreRefusesPuts(String disk) {
    SimDisk.Image old = cluster.host(partner).disk().image();
    world.store().failPuts(_ -> true);
    world.network().isolate(third);
    client.write(lease, 5, 100);
    assertThat(world.runUntil(FIVE_SECONDS, () -> cluster.leaderStatus(0).voters().size() < 3))
        .isFalse();
    world.network().heal();
    world.runFor(FIVE_SECONDS);
    cluster.host(partner).losePower();
    assertThat(timeOfAWrite()).isLessThan(FIVE_SECONDS);

    world.store().failPuts(_ -> false);
    switch (disk) {
      case "old" -> cluster.host(partner).disk().restore(old);
      case "empty" -> cluster.host(partner).disk().wipe();
      default -> {}
    }
    cluster.start(partner);
    cluster.awaitReady();
    assertThat(client.takeOver(0).committed).isEqualTo(6);
  }

  /** The controller then has another node lead, whose puts may work. */
  @Test
  void aNodeThatWouldDemoteAndCannotPutSaysSo() {
    Directory directory =
        world
            .addHost(Role.LOG, "l4")
            .start(
                context -> {
                  var own = new Directory(context, () -> {});
                  context.loop().every(Duration.ofMillis(100), own::tick);
                  context.loop().every(Duration.ofMillis(100), own::mayPublish);
                  return own;
                });
    assertThat(world.runUntil(Duration.ofSeconds(10), directory::storeless)).isFalse();
    world.store().failPuts(_ -> true);
    assertThat(world.runUntil(Duration.ofSeconds(10), directory::storeless)).isTrue();
    world.store().failPuts(_ -> false);
    assertThat(world.runUntil(FIVE_SECONDS, () -> !directory.storeless())).isTrue();
  }

  @Test
  void aDemotionThatWasNeverStoredIsCalledOff() {
    world.store().failPuts(key -> key.startsWith("log/members/"));
    world.network().isolate(third);
    cluster.await("the demotion", () -> cluster.leaderStatus(0).voters().size() == 2);
    client.write(lease, 5, 100);
    cluster.host(leader).losePower();
    world.network().heal();
    world.store().failPuts(_ -> false);
    assertThat(client.takeOver(0).committed).isEqualTo(5);
  }

  @Test
  void aNominatedLearnerThatAnEarlierReleaseStoredIsAVoter() {
    Membership nominated = new Membership(2, List.of("l1", "l2"), Optional.of("l4"), true);
    assertThat(new StoredMembership(nominated, 1, Position.START, 0, List.of()).membership())
        .isEqualTo(Membership.of(2, List.of("l1", "l2", "l4")));
  }

  private void demoteThird() {
    cluster.host(third).losePower();
    world.runFor(FIVE_SECONDS);
    assertThat(cluster.leaderStatus(0).learners()).containsExactly(third);
  }

  private void restartEmpty(String id) {
    cluster.host(id).losePower();
    cluster.host(id).disk().wipe();
    cluster.start(id);
  }

  private Duration timeOfAWrite() {
    long startNanos = world.nowNanos();
    client.write(lease, 1, 10);
    return Duration.ofNanos(world.nowNanos() - startNanos);
  }

  private static SimNetwork.Filter dropping(Class<? extends PeerMessage> type) {
    return (_, _, message) ->
        !(message instanceof PeerMessage.Envelope envelope && type.isInstance(envelope.body()));
  }
}
