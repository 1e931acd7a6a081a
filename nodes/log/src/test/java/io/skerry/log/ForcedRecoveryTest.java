package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.cluster.Splits;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.Baseline;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose disks a forced recovery goes on from. */
class ForcedRecoveryTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "l3", "l1,l3"})
  void aDemotedVotersCopyIsKept(String named) throws IOException {
    LogCluster cluster = LogCluster.small(1);
    SimWorld world = cluster.world;
    Client client = new Client(cluster, new History(world), "s1");
    client.write(client.claim(0), 10, 100);
    world.runFor(Duration.ofSeconds(1));
    cluster.host("l3").losePower();
    cluster.await("l3's demotion", () -> !cluster.storedAsVoter("l3"));
    for (String id : List.of("l1", "l2")) {
      cluster.host(id).losePower();
      cluster.host(id).disk().wipe();
    }

    var plan =
        ForcedRecovery.plan(
            ForcedRecovery.members(world.store(), world.cluster()),
            named.isEmpty() ? List.of() : List.of(named.split(",")));
    ForcedRecovery.force(world.store(), 0, plan.get(0), () -> Baseline.NONE);
    cluster.ids().forEach(cluster::start);
    assertThat(client.takeOver(0).committed).isEqualTo(10);
  }

  @Test
  void aTopicWhoseRegionsAreAllSplitIsLeftOut() throws IOException {
    LogCluster cluster = new LogCluster(1, 4, 2, LogSettings.tiny());
    cluster.awaitReady();
    SimWorld world = cluster.world;
    ClusterSpec spec = world.cluster();
    assertThat(ForcedRecovery.members(world.store(), spec)).containsOnlyKeys(0, 1);

    List<Integer> regions =
        IntStream.range(0, spec.regions()).filter(id -> spec.topicOf(id) == 1).boxed().toList();
    Splits splits = Splits.NONE.beginning(regions, List.of(cluster.ids())).finishing(regions);
    SettingsStore.update(world.store(), old -> old.with(Splits.SETTING, splits));
    assertThat(ForcedRecovery.members(world.store(), spec)).containsKey(0).doesNotContainKey(1);
  }

  @Test
  void noCopyIsPassedOverInSilence() {
    var members = Map.of(0, List.of("l1", "l2", "l3"), 1, List.of("l1", "l2", "l3", "l4"));
    assertThatThrownBy(() -> ForcedRecovery.plan(members, List.of("l1", "I2")))
        .hasMessageContaining("I2 holds no replica");
    assertThatThrownBy(() -> ForcedRecovery.plan(members, List.of()))
        .hasMessageContaining("topic 1 can go on with three of l1, l2, l3, l4");
    assertThatThrownBy(() -> ForcedRecovery.plan(members, List.of("l4")))
        .hasMessageContaining("name a survivor for topic 0");
    assertThat(ForcedRecovery.plan(members, List.of("l3", "l4")))
        .isEqualTo(Map.of(0, List.of("l3"), 1, List.of("l3", "l4")));
  }
}
