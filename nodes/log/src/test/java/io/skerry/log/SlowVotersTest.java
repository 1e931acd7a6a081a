package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.store.LogSettings;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters that still answer, but whose link or disk gets little or nothing done. */
class SlowVotersTest {
  private static final long TRICKLE = 250_000;
  private static final Duration FIVE_SECONDS = Duration.ofSeconds(5);

  private final LogCluster cluster = new LogCluster(3, 4, 2, LogSettings.defaults());
  private final SimWorld world = cluster.world;
  private final Client client = new Client(cluster, new History(world), "s1");
  private Client.Lease lease;
  private String leader;
  private String first;
  private String second;

  @BeforeEach
  void start() {
    cluster.add("l4");
    cluster.awaitReady();
    lease = client.claim(0);
    world.runFor(Duration.ofSeconds(1));
    leader = cluster.leader(0);
    first = cluster.followers(0).get(0);
    second = cluster.followers(0).get(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 80})
  void aLeaderOnASlowLinkIsReplaced(int entries) {
    slowLinksFrom(leader);
    assertThat(timeOfWrites(entries, 8_000_000 / entries)).isLessThan(FIVE_SECONDS);
    assertThat(cluster.leader(0)).isNotEqualTo(leader);
  }

  @Test
  void aSuccessorWhoseOwnLinkSlowsLaterIsReplacedToo() {
    slowLinksFrom(leader);
    client.write(lease, 1, 4_000_000);
    world.network().heal();
    cluster.await("three in sync", () -> cluster.leaderStatus(0).inSync().size() == 3);
    world.runFor(Duration.ofSeconds(20));
    slowLinksFrom(cluster.leader(0));
    assertThat(timeOfWrites(1, 4_000_000)).isLessThan(FIVE_SECONDS);
  }

  @Test
  void whereAllLinksAreSlowNobodyIsDeposed() {
    double elections = cluster.sum("skerry_log_elections_total");
    List.of(leader, first, second).forEach(this::slowLinksFrom);
    client.write(lease, 1, 4_000_000);
    client.write(lease, 1, 2_000_000);
    assertThat(cluster.sum("skerry_log_elections_total")).isEqualTo(elections);
  }

  @Test
  void theLargestRequestDeposesNobodyWhereTheFollowersShareFiftyMegabits() {
    long term = cluster.leaderStatus(0).term();
    world.network().limitBandwidth(leader, first, 2_900_000);
    world.network().limitBandwidth(leader, second, 2_900_000);
    client.write(lease, 1, 32 << 20);
    assertThat(cluster.leaderStatus(0).term()).isEqualTo(term);
    assertThat(cluster.leaderStatus(0).voters()).hasSize(3);
  }

  @Test
  void aFollowerOnASlowLinkIsDemotedAndASpareStandsInForTheNextToDie() {
    long term = cluster.leaderStatus(0).term();
    world.network().limitBandwidth(leader, first, TRICKLE);
    writeFor(FIVE_SECONDS, 200_000);
    assertThat(cluster.leaderStatus(0).learners()).containsExactly(first);
    assertThat(cluster.leaderStatus(0).term()).isEqualTo(term);
    cluster.host(second).losePower();
    assertThat(timeOfWrites(1, 10)).isLessThan(FIVE_SECONDS);
  }

  @Test
  void aFollowerWithASteadyLagStaysDemotedUntilItKeepsUp() {
    world.network().limitBandwidth(leader, first, TRICKLE);
    writeFor(Duration.ofSeconds(1), 100_000);
    writeFor(FIVE_SECONDS, (int) TRICKLE / 10);
    for (int i = 0; i < 100; i++) {
      writeFor(Duration.ofMillis(100), (int) TRICKLE / 10);
      assertThat(cluster.leaderStatus(0).learners()).containsExactly(first);
    }
    writeFor(Duration.ofSeconds(10), 10);
    assertThat(cluster.leaderStatus(0).inSync()).contains(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeWhoseDiskHangsLosesItsVoteInIdleTopicsToo(boolean leads) {
    String hung = leads ? leader : first;
    hangDisk(hung);
    writeFor(FIVE_SECONDS, 10);
    assertThat(cluster.node(hung).ready()).isFalse();
    assertThat(cluster.storedAsVoter(hung)).isFalse();

    cluster.host(second).losePower();
    assertThat(timeOfWrites(1, 10)).isLessThan(FIVE_SECONDS);
    assertThat(client.takeOver(3).committed).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpareStandsInWhenOneOfAPairHasItsDiskHang(boolean leads) {
    cluster.host(second).losePower();
    writeFor(FIVE_SECONDS, 10);
    hangDisk(leads ? leader : first);
    assertThat(timeOfWrites(1, 10)).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void disksThatAllStallTogetherChangeNoMembers() {
    cluster.ids().forEach(id -> cluster.host(id).disk().setWriteCost(Duration.ofSeconds(3)));
    client.write(lease, 1, 10);
    client.write(lease, 1, 10);
    assertThat(cluster.leaderStatus(0).voters()).containsExactlyInAnyOrder(leader, first, second);
  }

  private void slowLinksFrom(String id) {
    cluster.ids().forEach(to -> world.network().limitBandwidth(id, to, TRICKLE));
  }

  private void hangDisk(String id) {
    cluster.host(id).disk().setWriteCost(Duration.ofHours(1));
  }

  private void writeFor(Duration time, int bytesPerTick) {
    for (int i = 0; i < time.toMillis() / 100; i++) {
      client.run(() -> lease.append(bytesPerTick));
      world.runFor(Duration.ofMillis(100));
    }
  }

  private Duration timeOfWrites(int entries, int bytes) {
    long startNanos = world.nowNanos();
    for (int i = 0; i < entries; i++) {
      client.run(() -> lease.append(bytes));
      world.runFor(Duration.ofMillis(5));
    }
    client.settle();
    return Duration.ofNanos(world.nowNanos() - startNanos);
  }
}
