package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.state.Membership;
import io.skerry.log.state.Position;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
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
  void theStoreKeepsFewAndAnOldDiskStillLearnsThatItWasRemoved() throws IOException {
    assertThat(versions(store)).isEqualTo(kept());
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
    assertThat(versions(store)).isEqualTo(kept());
  }

  /** Its view is from before all the versions that are pruned while it sleeps. */
  @Test
  void aLeaderThatWakesWithAnOldViewLearnsThatItWasRemoved() throws IOException {
    String sleeper = cluster.leader(0);
    List<String> others = cluster.ids().stream().filter(id -> !id.equals(sleeper)).toList();
    cluster.add("l5");
    // It begins a change, and finishes storing that long after.
    cluster.want(0, List.of(sleeper, "l1", "l5"));
    cluster.world.runFor(Duration.ofMillis(5));
    cluster.host(sleeper).pause();
    while (version(store) < 200) {
      cluster.reconfigure(0, List.of(others.get(0), others.get(1), "l5"));
      cluster.reconfigure(0, others);
    }
    cluster.host(sleeper).resume();
    cluster.await("the sleeper to drop its copy", () -> cluster.status(sleeper, 0).isEmpty());
    assertThat(cluster.leaderStatus(0).voters()).containsExactlyInAnyOrderElementsOf(others);
  }

  /**
   * The reader stalls at random, inside listings too, while hundreds of versions are stored and
   * pruned, and while slow writers store pruned numbers again.
   */
  @Test
  void aReadingGivesATrueVersionNoOlderThanWhenItBeganHoweverItStalls() throws IOException {
    for (long seed = 0; seed < 500; seed++) {
      Churn churn = new Churn(young.copy(), new SplittableRandom(seed));
      churn.stall();
      long began = churn.latest;
      StoredMembership read = StoredMembership.latest(churn.torn(), Map.of()).get(0);
      assertThat(read.version()).as("seed %d", seed).isGreaterThanOrEqualTo(began);
      assertThat(read.membership().voters()).as("seed %d", seed).doesNotContain("stray");
    }
  }

  private static final class Churn {
    final SimStore store;
    final SplittableRandom random;
    long latest;
    int stallsLeft = 6;

    Churn(SimStore store, SplittableRandom random) throws IOException {
      this.store = store;
      this.random = random;
      latest = version(store);
    }

    void stall() throws IOException {
      if (stallsLeft-- <= 0 || random.nextInt(4) == 0) {
        return;
      }
      long before = latest;
      for (int changes = random.nextInt(100); changes > 0; changes--) {
        put(++latest, "l1");
      }
      StoredMembership.prune(store, 0);
      if (random.nextBoolean()) {
        put(before, "stray");
      }
    }

    /** A listing shows what exists throughout it, and by chance some of the rest. */
    ObjectStore torn() {
      return new ObjectStore() {
        @Override
        public List<String> list(String prefix) throws IOException {
          List<String> before = store.list(prefix);
          stall();
          List<String> after = store.list(prefix);
          return before.stream()
              .filter(key -> after.contains(key) || random.nextBoolean())
              .toList();
        }

        @Override
        public Optional<byte[]> get(String key) throws IOException {
          stall();
          return store.get(key);
        }

        @Override
        public byte[] getRange(String key, long offset, int length) {
          throw new UnsupportedOperationException();
        }

        @Override
        public void put(String key, Slice content) {
          throw new UnsupportedOperationException();
        }

        @Override
        public boolean putIfAbsent(String key, Slice content) {
          throw new UnsupportedOperationException();
        }

        @Override
        public void delete(String key) {
          throw new UnsupportedOperationException();
        }
      };
    }

    private void put(long version, String voter) throws IOException {
      new StoredMembership(Membership.of(version, List.of(voter)), 1, Position.START, 0, List.of())
          .store(store, 0);
    }
  }

  private List<Long> kept() throws IOException {
    return LongStream.rangeClosed(1, version(store))
        .filter(version -> version <= 16 || version >= 64)
        .boxed()
        .toList();
  }

  private static List<Long> versions(SimStore store) {
    return store.list(FOLDER).stream()
        .map(key -> Long.valueOf(key.substring(FOLDER.length())))
        .sorted()
        .toList();
  }
}
