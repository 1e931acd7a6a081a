package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.LogMessage;
import io.skerry.lsm.FileInfo;
import io.skerry.query.node.RegionSource;
import io.skerry.rows.BatchBuilder;
import io.skerry.storage.region.Role;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each of two regions has an old file and three recent ones. */
class WarmMoveTest {
  private static final int RECENT_FILES = 3;

  private final Rig rig =
      new Rig(
          1,
          2,
          StorageSettings.defaults()
              .withLsm(StorageSettings.defaults().lsm().withDay(Rig.UNSETTLED.lsm().day())));

  private boolean storeAway;

  @BeforeEach
  void flushFiles() {
    for (int region : new int[] {0, 1}) {
      rig.write(region, 1, 0);
      rig.flush(region);
      for (int file = 0; file < RECENT_FILES; file++) {
        flushRecentFile(region, file);
      }
    }
  }

  private void flushRecentFile(int region, int number) {
    long nowNanos = rig.node("s1").services().loop().wallMillis() * 1_000_000;
    var batch = new BatchBuilder().point("m", Map.of(), nowNanos + number, 1L).build();
    long before = rig.sender.acknowledged(region);
    rig.host("g1").post(() -> rig.sender.write(region, batch));
    rig.await("an acknowledgement", () -> rig.sender.acknowledged(region) > before);
    rig.flush(region);
  }

  @Test
  void theTargetHasTheRecentFilesBeforeItClaimsAndWritesDoNotWaitForThem() {
    rig.world.store().delayGets(this::isFile, Duration.ofMillis(300));
    rig.keepWriting(2, () -> rig.sender.write(0));

    assertThat(millisToMove(0)).isBetween(300L, 500L);

    assertThat(rig.host("s2").metrics().sum("skerry_file_fetches_total")).isEqualTo(RECENT_FILES);
    rig.stopWriting();
    assertThat(rig.sender.longestWait(0)).isLessThan(Duration.ofMillis(70));
  }

  @Test
  void anHeirFetchesTheRecentFilesWithoutWaitingForThem() {
    rig.world.store().delayGets(this::isFile, Duration.ofSeconds(2));
    long startNanos = rig.world.nowNanos();

    rig.lead("s2", 0);
    rig.write(0, 1, 0);

    assertThat(Duration.ofNanos(rig.world.nowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(200));
    rig.runMillis(3_000);
    assertThat(rig.host("s2").metrics().sum("skerry_file_fetches_total")).isEqualTo(RECENT_FILES);
  }

  @Test
  void anHeirAsksForStoredResultsAndLetsDashboardsFetchOnlyAfterThoseFiles() {
    List<String> results = new ArrayList<>();
    rig.world.store().delayGets(this::isFile, Duration.ofSeconds(2));
    rig.world.store().failGets(key -> key.endsWith(".results") && !results.add(key));
    RegionSource reads = rig.node("s2").regionSource();

    rig.lead("s2", 0);
    rig.runMillis(1_000);
    assertThat(results).isEmpty();
    assertThat(reads.isRecovering()).isTrue();

    rig.runMillis(1_500);
    assertThat(results).hasSize(1);
    assertThat(reads.isRecovering()).isFalse();
  }

  @Test
  void anHeirSaysThatItReplaysUntilItIsLevel() {
    rig.write(0, 1, 0);
    SimNetwork.Filter noPages =
        (_, _, message) ->
            !(message instanceof LogMessage.Entries page && page.entries().length() > 0);
    rig.world.network().addFilter(noPages);
    RegionSource reads = rig.node("s2").regionSource();
    List<RegionSource.Answer> answers = new ArrayList<>();

    rig.lead("s2", 0);
    rig.host("s2").post(() -> reads.pin(new int[] {0}, false, answers::addAll));
    rig.runMillis(3_100);
    assertThat(reads.replaysAny(new int[] {1, 0})).isTrue();
    assertThat(answers)
        .containsExactly(RegionSource.NotHere.replayedBy(rig.host("s2").info().address(), 0));

    rig.world.network().removeFilter(noPages);
    rig.await("the replay", () -> !reads.replaysAny(new int[] {1, 0}));
  }

  @Test
  void filesThatHangHoldUpAnHeirsDashboardsOnlyBriefly() {
    rig.world.store().delayGets(this::isFile, Duration.ofHours(1));

    rig.lead("s2", 0);
    rig.runMillis(3_500);

    assertThat(rig.node("s2").regionSource().isRecovering()).isFalse();
  }

  @Test
  void aRegionStaysWithItsFilesIfTheStoreHangsDuringItsMove() {
    rig.world.store().delayGets(this::isFile, Duration.ofSeconds(30));

    assertStays();
  }

  @Test
  void aRegionStaysWithItsFilesIfTheStoreGoesAwayDuringItsMove() {
    rig.world.store().failGets(key -> (storeAway |= isFile(key)));

    assertStays();
  }

  @Test
  void aFollowerGetsFromItsLeaderTheFileThatTheStoreDidNotGive() {
    rig.order("s2", new RegionOrder.Follow(0));
    rig.runMillis(1_000);
    rig.world.store().failGets(this::isFile);
    flushRecentFile(0, RECENT_FILES);
    rig.runMillis(5_000);

    var files = rig.node("s2").services().files();
    assertThat(files.prefetchesForRules(rig.manifest(0).files(), List.of())).isEmpty();
  }

  private void assertStays() {
    rig.keepWriting(100, () -> rig.sender.write(0));
    rig.order("s2", rig.takeOver(0));
    rig.runMillis(7_000);

    assertThat(rig.node("s2").regions().get(0).role()).isEqualTo(new Role.Following(false));
    assertThat(rig.leads("s1", 0)).isTrue();
    rig.stopWriting();
    assertThat(rig.sender.longestWait(0)).isLessThan(Duration.ofMillis(70));
  }

  @Test
  void aFlushDuringTheMoveIsFetchedToo() {
    rig.world.store().delayGets(this::isFile, Duration.ofSeconds(1));
    rig.order("s2", rig.takeOver(0));
    rig.runMillis(100);
    flushRecentFile(0, RECENT_FILES);

    rig.awaitLeader("s2", 0);

    assertThat(rig.host("s2").metrics().sum("skerry_file_fetches_total"))
        .isEqualTo(RECENT_FILES + 1);
  }

  @Test
  void filesThatAStoreCannotGiveHoldUpNoMove() {
    rig.world.store().failGets(this::isFile);

    assertThat(millisToMove(0)).isLessThan(200);
  }

  @Test
  void norDoFilesThatItHasLostOrCutShort() {
    rig.world.store().delete(newestFile(0));
    rig.world.store().put(newestFile(1), Slice.of(new byte[3]));

    assertThat(millisToMove(0)).isLessThan(200);
    assertThat(millisToMove(1)).isLessThan(200);
  }

  @Test
  void aMoveThatWasDeclinedSucceedsOnceTheStoreIsBack() {
    rig.world.store().failGets(key -> (storeAway |= isFile(key)));
    assertStays();

    rig.world.store().failGets(_ -> false);

    assertThat(millisToMove(0)).isLessThan(200);
    assertThat(rig.host("s2").metrics().sum("skerry_file_fetches_total"))
        .isGreaterThanOrEqualTo(RECENT_FILES);
  }

  @Test
  void aStoreThatIsOnlySlowDoesNotStopADrain() {
    rig.world.store().delayGets(this::isFile, Duration.ofSeconds(7));
    assertStays();

    assertThat(millisToMove(0)).isLessThan(6_000);
  }

  @Test
  void aFollowerThatHasItsFilesWaitsForNoFetchOfAnotherRegion() {
    rig.order("s2", new RegionOrder.Follow(0));
    rig.runMillis(1_000);
    rig.world.store().delayGets(this::isFile, Duration.ofHours(1));
    rig.order("s2", new RegionOrder.Follow(1));
    for (int file = 0; file < 8; file++) {
      flushRecentFile(1, RECENT_FILES + file);
      rig.runMillis(1_000);
    }

    assertThat(millisToMove(0)).isLessThan(200);
  }

  private String newestFile(int region) {
    return rig.node("s1").regions().get(region).data().manifest().files().getLast().name();
  }

  private boolean isFile(String key) {
    return rig.node("s1").regions().all().stream()
        .flatMap(region -> region.data().manifest().files().stream())
        .map(FileInfo::name)
        .anyMatch(key::equals);
  }

  private long millisToMove(int region) {
    long startNanos = rig.world.nowNanos();
    rig.move(region, "s2");
    return (rig.world.nowNanos() - startNanos) / 1_000_000;
  }
}
