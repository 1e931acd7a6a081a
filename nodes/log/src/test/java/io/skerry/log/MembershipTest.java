package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.cluster.Splits;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.store.LogSettings;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replacing the nodes of a topic. */
class MembershipTest {
  private final LogCluster cluster = LogCluster.small(4);
  private final SimWorld world = cluster.world;
  private final Client client = new Client(cluster, new History(world), "s1");
  private final Client.Lease lease = client.takeOver(0);

  @Test
  void aDeadReplicaIsReplacedAndTheTopicThenSurvivesRestarts() {
    client.write(lease, 40, 1000);
    cluster.host("l1").losePower();
    cluster.add("l4");
    cluster.reconfigure(0, List.of("l2", "l3", "l4"));
    world.runFor(Duration.ofSeconds(1));
    cluster.running().forEach(cluster::restart);
    assertThat(client.takeOver(0).committed).isEqualTo(40);
  }

  @Test
  void removedMembersWithOldDisksFormNoGhostGroup() {
    client.write(lease, 5, 100);
    Map<String, SimDisk.Image> images = new TreeMap<>();
    cluster.ids().forEach(id -> images.put(id, cluster.host(id).disk().image()));
    List<String> successors = List.of("l4", "l5", "l6");
    successors.forEach(cluster::add);
    cluster.reconfigure(0, successors);
    client.write(lease, 5, 100);

    successors.forEach(world.network()::isolate);
    images.forEach(
        (id, image) -> {
          cluster.host(id).losePower();
          cluster.host(id).disk().restore(image);
          cluster.start(id);
        });
    world.runFor(Duration.ofSeconds(10));
    for (String ghost : images.keySet()) {
      assertThat(cluster.node(ghost).topics()).isEmpty();
      assertThat(cluster.host(ghost).disk().usedBytes()).isLessThan(1000);
    }
    world.network().heal();
    assertThat(client.takeOver(0).committed).isEqualTo(10);
  }

  @Test
  void noChangeFollowsOneThatTheObjectStoreLacks() {
    cluster.add("l4");
    world.store().failPuts(key -> key.startsWith("log/"));
    for (int second = 0; second < 10; second++) {
      cluster.want(0, List.of("l2", "l3", "l4"));
      client.write(lease, 1, 10);
      world.runFor(Duration.ofSeconds(1));
    }
    assertThat(cluster.leaderStatus(0).voters()).containsExactly("l1", "l2", "l3");
    world.store().failPuts(_ -> false);
    cluster.reconfigure(0, List.of("l2", "l3", "l4"));
  }

  @Test
  void aRemovedVoterIsReportedUntilItsRemovalIsStored() {
    String outgoing = cluster.followers(0).getFirst();
    List<String> wanted = List.of(cluster.leader(0), cluster.followers(0).getLast(), "l4");
    cluster.add("l4");
    world.store().failPuts(key -> key.startsWith("log/members/0/") && !key.matches(".*/[12]"));
    cluster.await(
        "the removal to be logged",
        () -> {
          cluster.want(0, wanted);
          return !cluster.leaderStatus(0).voters().contains(outgoing);
        });
    assertThat(cluster.leaderStatus(0).leaving()).containsExactly(outgoing);
    world.store().failPuts(_ -> false);
    cluster.reconfigure(0, wanted);
    assertThat(cluster.leaderStatus(0).leaving()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"l3", "l4"})
  void anAddedTopicIsBornWithoutADeadFounderAndGetsAThirdVoterLater(String third)
      throws IOException {
    Splits splits = Splits.NONE.beginning(List.of(0), List.of(List.of("l1", "l2", "l3")));
    SettingsStore.update(world.store(), stored -> stored.with(Splits.SETTING, splits));
    // With no controller, nodes read the settings as they start. Topic 0 must not wait for l3.
    cluster.host("l3").kill();
    cluster.await("a pair", () -> !cluster.leader(0).isEmpty() && !cluster.storedAsVoter("l3"));
    List.of("l1", "l2").forEach(cluster::restart);
    cluster.await("a leader of the new topic", () -> !cluster.leader(1).isEmpty());
    cluster.awaitReady();
    assertThat(cluster.leaderStatus(1).voters()).containsExactly("l1", "l2");

    if (third.equals("l3")) {
      cluster.start(third);
    } else {
      cluster.add(third);
    }
    cluster.reconfigure(1, List.of("l1", "l2", third));
  }

  @Test
  void anAddedTopicStartsThoughAFounderDiesWhileItsBirthIsBeingStored() throws IOException {
    Splits splits = Splits.NONE.beginning(List.of(0), List.of(List.of("l1", "l2", "l3")));
    SettingsStore.update(world.store(), stored -> stored.with(Splits.SETTING, splits));
    List<String> puts = new ArrayList<>();
    world.store().failPuts(key -> !puts.add(key));
    world
        .network()
        .addFilter((from, _, _) -> !from.equals("l3") || !puts.contains("log/members/1/1"));
    cluster.ids().forEach(cluster::restart);
    cluster.await("the birth", () -> puts.contains("log/members/1/1"));
    cluster.host("l3").losePower();
    cluster.await("a leader of the new topic", () -> !cluster.leader(1).isEmpty());

    cluster.add("l4");
    cluster.reconfigure(1, List.of("l1", "l2", "l4"));
  }

  @Test
  void aReplicaWithGapsTakesNewEntriesButLetsNoCopyGo() {
    String leader = cluster.leader(0);
    String lagging = cluster.followers(0).get(0);
    String other = cluster.followers(0).get(1);
    world.network().isolate(lagging);
    client.write(lease, 50, 1000);
    SimNetwork.Filter noFetches =
        (_, to, message) ->
            !to.equals(lagging)
                || !(message instanceof PeerMessage.Envelope envelope
                    && envelope.body() instanceof PeerMessage.FetchRegionResponse);
    world.network().heal();
    world.network().addFilter(noFetches);
    world.network().isolate(other);
    client.write(lease, 5, 1000);

    cluster.add("l4");
    List<String> wanted = List.of(leader, lagging, "l4");
    cluster.want(0, wanted);
    world.runFor(Duration.ofSeconds(4));
    assertThat(cluster.node(lagging).ready()).isFalse();
    assertThat(cluster.leaderStatus(0).inSync()).containsExactly(leader);
    assertThat(cluster.leaderStatus(0).voters()).contains(other);

    world.network().removeFilter(noFetches);
    cluster.reconfigure(0, wanted);
    cluster.host(leader).kill();
    assertThat(client.takeOver(0).committed).isEqualTo(55);
  }

  @Test
  void leadersStartSpreadOverTheNodes() {
    LogCluster wide = new LogCluster(5, 6, 3, LogSettings.tiny());
    wide.awaitReady();
    assertThat(IntStream.range(0, 3).mapToObj(wide::leader)).containsExactly("l1", "l2", "l3");
  }
}
