package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.rows.BatchBuilder;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.services.StorageSettings;
import io.skerry.write.Room;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A region is written faster than its node can replay, apply or store it. */
class OutrunRegionTest {
  private static final int BUDGET = 16 << 20;
  private static final StorageSettings SETTINGS =
      StorageSettings.tiny().withWriteBufferBytes(BUDGET).withFlushAge(Duration.ofHours(1));

  @Test
  void heavySendersWaitUntilANewLeaderHasCaughtUp() {
    Rig rig = floodAndSlowReplays(2);
    rig.lead("s2", 0);

    assertCatchesUp(rig, Duration.ofSeconds(8));
  }

  @Test
  void aMovesTargetThatIsFarBehindHasTheRegionFlushedBeforeItClaims() {
    Rig rig = floodAndSlowReplays(20);
    rig.order("s2", rig.takeOver(0));
    rig.awaitLeader("s2", 0);

    assertCatchesUp(rig, Duration.ofSeconds(3));
  }

  /** It gets 10 KB in each period, and a replay goes at four fifths of that pace. */
  private static Rig floodAndSlowReplays(int periodMillis) {
    Rig rig = new Rig(1, 1, SETTINGS.withWriteBufferBytes(4 * BUDGET));
    rig.write(0, 300, 10_000);
    rig.world
        .hosts(Role.LOG)
        .forEach(
            log -> rig.world.network().limitBandwidth(log.id(), "s2", 8_000_000 / periodMillis));
    rig.keepWriting(periodMillis, () -> rig.sender.offer(0, 10_000));
    return rig;
  }

  private static void assertCatchesUp(Rig rig, Duration limit) {
    var region = rig.node("s2").regions().get(0);
    rig.world.await("the replay", limit, () -> region.data().applied() >= region.wantedSequence());
    rig.stopWriting();
    rig.assertWhole(0);
  }

  @Test
  void aLargeEntryThatWaitsClosesItsOwnRegionAndLetsSmallPartsPass() {
    Rig rig = new Rig(2, 2, SETTINGS);
    rig.write(1, 1, 0);
    RegionData data = rig.node("s1").regions().get(0).data();
    rig.host("g1").post(() -> rig.sender.write(0, largeBatch().build()));
    rig.await("the queue", () -> data.applier().queuedBytes() > BUDGET / 2);

    assertThat(rig.memory("s1").mayLog(BUDGET / 4)).isFalse();
    assertThat(rig.memory("s1").mayLog(100)).isTrue();
    rig.await(
        "the closing", () -> rig.sender.limitsAtLeaderOf(0).stream().anyMatch(Room.Limit::closed));
    assertThat(rig.sender.limitsAtLeaderOf(0)).extracting(Room.Limit::region).containsExactly(0);
  }

  private static BatchBuilder largeBatch() {
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < 10_000; row++) {
      batch.point("bulk", Map.of("n", "1"), row, (row + "x").repeat(200));
    }
    return batch;
  }

  @Test
  void heavySendersOfARegionOverItsShareGetAPartOfWhatEachFlushFrees() {
    int budget = 1 << 20;
    Rig rig = new Rig(3, 1, SETTINGS.withWriteBufferBytes(budget).withSpillBytes(0));
    rig.world.store().limitUploads("s1", 32 << 10);
    rig.write(0, 70, 10_000);
    rig.runMillis(1_000);
    long before = rig.sender.written(0);
    rig.keepWriting(100, () -> rig.sender.offer(0, 10_000));
    rig.runMillis(7_000);

    assertThat(rig.node("s1").regions().get(0).data().bytes()).isGreaterThan(budget / 2);
    assertThat(rig.sender.written(0) - before).isBetween(2L, 6L);
  }
}
