package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.log.raft.StoredMembership;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A topic whose members have changed so often that old versions are gone from the store. */
class MembersPruningTest {
  private static final String FOLDER = "log/members/0/";

  private final LogCluster cluster = LogCluster.small(1);
  private final SimStore store = cluster.world.store();
  private final SimDisk.Image oldDisk = cluster.host("l1").disk().image();
  private final SimStore young = store.copy();

  @BeforeEach
  void changeTheMembersOften() throws IOException {
    cluster.add("l4");
    while (version(store) < 80) {
      cluster.reconfigure(0, List.of("l1", "l2", "l3"));
      cluster.reconfigure(0, List.of("l2", "l3", "l4"));
    }
    cluster.world.runFor(Duration.ofSeconds(1));
  }

  private static long version(ObjectStore store) throws IOException {
    return StoredMembership.latest(store, Map.of()).get(0).version();
  }

  @Test
  void theStoreKeepsABoundedNumberAndAnOldDiskStillLearnsThatItWasRemoved() {
    assertThat(store.list(FOLDER)).hasSize(32).contains(FOLDER + 1);
    cluster.host("l1").losePower();
    cluster.host("l1").disk().restore(oldDisk);
    cluster.start("l1");
    cluster.awaitReady();
    assertThat(cluster.status("l1", 0)).isEmpty();
    cluster.reconfigure(0, List.of("l1", "l2", "l3"));
  }

  @Test
  void aPrunedVersionThatASlowWriterStoresAgainCountsForNothing() throws IOException {
    long latest = version(store);
    StoredMembership stale = StoredMembership.latest(young, Map.of()).get(0);
    while (stale.version() < 20) {
      stale = stale.forcedTo(List.of("l1"));
    }
    assertThat(stale.store(store, 0)).isTrue();
    assertThat(version(store)).isEqualTo(latest);
    StoredMembership.prune(store, 0);
    assertThat(store.list(FOLDER)).hasSize(32);
  }

  @Test
  void aListingThatMissesAllTheLatestVersionsIsNotBelieved() throws IOException {
    SimStore torn = store.copy();
    List<String> recent =
        store.list(FOLDER).stream()
            .filter(key -> Long.parseLong(key.substring(FOLDER.length())) > 16)
            .toList();
    torn.deleteAll(recent);
    Deque<List<String>> appearing = new ArrayDeque<>(List.of(List.of(), recent));
    ObjectStore view =
        new WatchedStore(
            torn,
            _ -> {
              for (String key : appearing.isEmpty() ? List.<String>of() : appearing.poll()) {
                torn.put(key, Slice.of(store.get(key).orElseThrow()));
              }
            });
    assertThat(version(view)).isEqualTo(version(store));
  }
}
