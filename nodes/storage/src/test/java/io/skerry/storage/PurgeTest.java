package io.skerry.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.env.ObjectStore;
import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.Matcher;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.Selector;
import io.skerry.storage.backup.RecoveryBaseline;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.data.Snapshots;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.KeptTables;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.RulePurge;
import io.skerry.storage.manifest.SharedFiles;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.storage.services.Services;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Removed points leave the files that they share with others. The simulator covers deletes. */
class PurgeTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long DAY = Duration.ofDays(1).toMillis();

  private static final int MONTHS = 12;
  private static final int MONTHS_POINTS = 20_000;

  private Rig rig = new Rig(3, 1);

  @Test
  void aRuleRewritesEachFileOnceAfterItsGracePeriod() {
    for (int file = 0; file < 2; file++) {
      rig.write(0, 5, 100);
      rig.flush(0);
    }
    rig.await("the files to settle", () -> rig.manifest(0).files().getLast().isSettled());
    long withPadding = points();
    Policy policy = Policy.KEEP_ALL.withRule(Selector.of(List.of(Matcher.metric("padding"))), DAY);
    Retention retention = Retention.KEEP_ALL.withPolicy(policy).withClockAt(NOW);
    set(retention.advance(DAY - 1, NOW + DAY - 1), 15_000);
    assertThat(points()).isEqualTo(withPadding);

    set(retention.advance(DAY, NOW + DAY), 15_000);
    assertThat(points()).isEqualTo(withPadding - 10);
    rig.assertWhole(0);

    long version = rig.log.state(0).checkpoint().version();
    rig.move(0, "s2");
    set(retention.advance(2 * DAY, NOW + 2 * DAY), 15_000);
    assertThat(rig.log.state(0).checkpoint().version()).as("no second search").isEqualTo(version);
  }

  @Test
  void aRestoreKeepsTombstonesOnTheFilesThatTheyCover() throws IOException {
    for (int file = 0; file < 2; file++) {
      rig.write(0, 1, 0);
      rig.flush(0);
    }
    List<FileInfo> files = rig.manifest(0).files();
    Deletion all = new Deletion(List.of(Selector.of(List.of())), Long.MIN_VALUE, Long.MAX_VALUE);
    Tombstones both = Tombstones.NONE.with(1, all, 1).with(2, all, 2);
    ObjectStore store = rig.world.store();
    Checkpoint checkpoint = rig.log.state(0).checkpoint();
    String key = checkpoint.key();
    new Manifest(0, checkpoint.sequence(), files, List.of())
        .with(new FileSet(files, both, RulePurge.Progress.NONE, 0))
        .save(store, key);
    StoredManifest.load(store, ManifestKey.parse(key).orElseThrow())
        .forNewCluster(Set.of(files.getFirst()))
        .save(store, key);
    assertThat(rig.manifest(0).tombstones()).isEqualTo(Tombstones.NONE.with(2, all, 1));
  }

  /** The follower's manifest is from before the delete, so it has no tombstone to wait for. */
  @Test
  void aFollowerThatLagsWipesTheFilesThatThePurgeHasReplaced() {
    rig.write(0, 5, 100);
    rig.flush(0);
    rig.order("s2", new RegionOrder.Follow(0));
    rig.await("the follower", () -> rig.read("s2", 0, true).equals(Optional.of(5L)));
    assertThat(rig.host("s2").disk().filesThatHold("padding")).isNotEmpty();
    rig.world.network().isolate("s2");

    purgePadding();

    Services services = rig.node("s2").services();
    CacheSweeper sweeper =
        new CacheSweeper(services, rig.node("s2").regions(), new Snapshots(services));
    repeatUntil("s2", () -> sweeper.wipe(7) == 7);
    assertThat(rig.host("s2").disk().filesThatHold("padding")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noManifestKeepsTheKeysOfABufferThatFilledUp(boolean recovered) throws IOException {
    rig.write(0, 5, 100);
    rig.host("s1").post(() -> rig.node("s1").regions().get(0).data().applier().freeze());
    rig.host("s1").post(() -> rig.node("s1").regions().get(0).openLeader().flushThrough(0));
    rig.await("a flush in mid-numbering", () -> rig.manifest(0).table().isPresent());
    if (recovered) {
      RecoveryBaseline.prepare(rig.world.store(), rig.world.cluster(), 0);
      assertThat(KeptTables.of(rig.world.store(), 0)).hasSize(1);
    }
    purgePadding();
    for (String key : rig.storedObjects(0)) {
      assertThat(new String(rig.world.store().get(key).orElseThrow(), ISO_8859_1))
          .as(key)
          .doesNotContain("padding");
    }
    rig.write(0, 2, 0);
    rig.lead("s2", 0);
    rig.assertWhole(0);
  }

  /** The reader keeps the leader's spilled files, and the follower that lags keeps its own. */
  @ParameterizedTest
  @ValueSource(strings = {"s1", "s2"})
  void aWipeReachesSpilledFiles(String id) {
    rig.order("s2", new RegionOrder.Follow(0));
    rig.world.store().failPuts(_ -> true);
    rig.keepWriting(10, () -> rig.sender.write(0, 2_000));
    rig.await("spilled files", () -> !rig.host("s2").disk().filesThatHold("padding").isEmpty());
    rig.stopWriting();
    assertThat(rig.pin("s1", 0, false)).isPresent();
    rig.world.network().isolate("s2");
    rig.world.store().failPuts(_ -> false);
    purgePadding();
    rig.host("s1").post(() -> rig.node("s1").regions().get(0).owedDeletes().update());
    assertThat(rig.host(id).disk().filesThatHold("padding"))
        .anyMatch(name -> name.contains("local"));

    Services services = rig.node(id).services();
    var sweeper = new CacheSweeper(services, rig.node(id).regions(), new Snapshots(services));
    repeatUntil(id, () -> sweeper.wipe(7) == 7);
    assertThat(rig.host(id).disk().filesThatHold("padding")).isEmpty();
  }

  /** The follower's file has entries from both sides of the delete's checkpoint. */
  @Test
  void aWipeReachesAFileThatAFollowerDroppedForTheDeletesManifest() {
    rig.order("s2", new RegionOrder.Follow(0));
    rig.world.store().failPuts(_ -> true);
    rig.write(0, 1, 2_000);

    rig.keepWriting(10, () -> rig.sender.write(0, 2_000));
    rig.await("spilled files", () -> !rig.host("s2").disk().filesThatHold("padding").isEmpty());
    rig.stopWriting();
    assertThat(rig.pin("s2", 0, true)).isPresent();
    RegionData follower = rig.node("s2").regions().get(0).data();
    Manifest first = Manifest.empty(0);
    Deletion all = new Deletion(List.of(Selector.of(List.of())), Long.MIN_VALUE, Long.MAX_VALUE);
    Manifest withDelete = first.with(first.fileSet().withDelete(7, all, 0));
    rig.host("s2").post(() -> follower.install(Checkpoint.NONE.next(1, "manifest"), withDelete));
    rig.order("s2", new RegionOrder.Drop(0));
    rig.runMillis(100);
    List<String> held = rig.host("s2").disk().filesThatHold("padding");

    repeatUntil("s2", () -> rig.node("s2").services().spiller().wipe(7, true));
    assertThat(held).isNotEmpty();
    assertThat(rig.host("s2").disk().filesThatHold("padding")).isEmpty();
  }

  @Test
  void aWipeSparesTheReadersOfARegionThatNoDeleteReached() {
    rig.world.store().failPuts(_ -> true);
    rig.write(0, 100, 2_000);
    SeriesSnapshot reader = rig.pin("s1", 0, false).orElseThrow();
    rig.world.store().failPuts(_ -> false);
    rig.flush(0);
    assertThat(rig.metric("s1", "spilled_bytes")).isPositive();

    repeatUntil("s1", () -> rig.node("s1").services().spiller().wipe(7, true));
    assertThat(Content.parts(reader, rig.sender)).isEqualTo(100);
  }

  @Test
  void aReaderDoesNotHoldUpAPurge() {
    rig.write(0, 5, 100);
    rig.flush(0);
    String replaced = rig.manifest(0).files().getFirst().name();
    assertThat(rig.pin("s1", 0, false)).isPresent();
    purgePadding();
    assertThat(rig.storedObjects(0)).doesNotContain(replaced);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s1", "s3"})
  void aFailoverAfterAPurgeLeavesALaterReaderItsFiles(String heir) {
    Duration delay = Duration.ofMinutes(5);
    rig = new Rig(3, 1, Rig.UNSETTLED.withDeletionDelay(delay));
    rig.write(0, 5, 100);
    rig.flush(0);
    purgePadding(rig.node("s1").services().loop().wallMillis(), List.of("s1", "s2", "s3"));
    List<String> read = rig.manifest(0).files().stream().map(FileInfo::name).toList();
    assertThat(rig.pin("s1", 0, false)).isPresent();
    rig.move(0, "s2");
    for (int flushes = 0; rig.listedObjects(0).containsAll(read); flushes++) {
      assertThat(flushes).isLessThan(200);
      rig.write(0, 2, 0);
      rig.flush(0);
    }
    rig.world.runFor(delay.multipliedBy(2));
    assertThat(rig.storedObjects(0)).containsAll(read);

    rig.host("s2").kill();
    rig.lead(heir, 0);
    rig.write(0, 2, 0);
    rig.flush(0);
    rig.world.runFor(delay.multipliedBy(3));
    assertThat(rig.storedObjects(0)).as("after the failover").containsAll(read);
  }

  @Test
  void aNodeThatIsShortOfMemoryPurges() {
    rig.write(0, 5, 100);
    rig.flush(0);
    long withPadding = points();
    rig.host("s1").post(() -> rig.memory("s1").addInFlight(rig.memory("s1").slowLevel() + 1));
    purgePadding();
    assertThat(points()).isEqualTo(withPadding - 5);
  }

  /** Flushes come faster than merges end, so one is always due. */
  @Test
  void aRegionThatAlwaysHasAMergeDuePurges() {
    rig.write(0, 5, 100);
    rig.flush(0);
    rig.world.store().setLatency(Duration.ofMillis(20));
    rig.keepWriting(
        15,
        () -> {
          rig.sender.write(0, 0);
          rig.askToFlush(0);
        });
    rig.runMillis(1_000);
    purgePadding();
    rig.stopWriting();
    rig.assertWhole(0);
  }

  @Test
  void anErasureRewritesOneFileOfEachMonthAndPutsFewManifests() {
    List<FileInfo> before = settleMonths(NOW - DAY);
    assertThat(before).hasSizeGreaterThanOrEqualTo(3 * MONTHS);
    rig.runMillis(1_000);
    long version = rig.log.state(0).checkpoint().version();

    purgePadding();

    assertThat(before).filteredOn(file -> !rig.manifest(0).files().contains(file)).hasSize(MONTHS);
    assertThat(points()).isEqualTo(MONTHS * MONTHS_POINTS);
    assertThat(rig.log.state(0).checkpoint().version() - version)
        .as("three manifests for the rewrites, and the rest for the index")
        .isLessThanOrEqualTo(MONTHS / 2);
  }

  /** Back-fills months of 100 meters, of which one has a point of padding in each. */
  private List<FileInfo> settleMonths(long fromMillis) {
    Random random = new Random(1);
    for (int month = 0; month < MONTHS; month++) {
      long nanos = (fromMillis + month * 40_000L) * 1_000_000;
      for (int part = 0; part < 5; part++) {
        BatchBuilder batch = new BatchBuilder().point("padding", Map.of("meter", "m50"), nanos, 1);
        for (int point = part; point < MONTHS_POINTS; point += 5) {
          batch.point("kwh", Map.of("meter", "m" + point % 100), nanos + point, random.nextLong());
        }
        flush(batch);
      }
    }
    rig.await(
        "a layer for each month",
        () ->
            CompactionPlanner.groupsOf(rig.manifest(0).files()).size() == MONTHS
                && rig.manifest(0).files().getLast().isSettled());
    return rig.manifest(0).files();
  }

  /** The older layer keeps the settling from applying the rule, and the pass is long over. */
  @Test
  void aRuleReachesTheOldPointsThatSettlingCutsFromANewFile() {
    long old = (NOW - 3 * DAY) * 1_000_000;
    BatchBuilder month = new BatchBuilder();
    Random random = new Random(1);
    for (int point = 0; point < 1000; point++) {
      month.point("kwh", Map.of(), old + point, random.nextLong());
    }
    flush(month);
    rig.await("it to settle", () -> rig.manifest(0).files().getLast().isSettled());
    long soon = NOW * 1_000_000 + rig.world.nowNanos() + 10_000_000_000L;
    flush(
        new BatchBuilder()
            .point("padding", Map.of(), old, 1)
            .point("kwh", Map.of(), soon, 1)
            .point("kvarh", Map.of(), soon, 1));
    Policy policy = Policy.KEEP_ALL.withRule(Selector.of(List.of(Matcher.metric("padding"))), DAY);

    set(Retention.KEEP_ALL.withPolicy(policy).withClockAt(NOW - DAY).advance(DAY, NOW), 15_000);

    rig.await("the padding to go", () -> points() == 1002);
  }

  private void flush(BatchBuilder batch) {
    rig.host("g1").post(() -> rig.sender.write(0, batch.build()));
    rig.runMillis(1);
    rig.await("the acknowledgement", rig.sender::idle);
    rig.flush(0);
  }

  @Test
  void sharedFilesThatHaveLostTheirFirstPartAreRewritten() {
    FileInfo own = new FileInfo("regions/1/1-1.data", 9, 1, 0, 1, 1, 0, false, 0, List.of());
    FileInfo shared = new FileInfo("regions/0/1-7.data", 9, 1, 0, 1, 1, 1, false, 0, List.of());
    assertThat(
            SharedFiles.planRewrite(
                    List.of(own, shared), file -> file.equals(own) ? 0 : 1, Long.MIN_VALUE)
                .orElseThrow()
                .inputs())
        .contains(shared);
  }

  @Test
  void aSettledFileStaysSharedForTwoSplits() {
    rig.write(0, 1, 0);
    rig.flush(0);
    rig.await("it to settle", () -> rig.manifest(0).files().getLast().isSettled());

    assertThat(SharedFiles.planRewrite(rig.manifest(0).files(), _ -> 2, Long.MIN_VALUE)).isEmpty();
    assertThat(SharedFiles.planRewrite(rig.manifest(0).files(), _ -> 3, Long.MIN_VALUE))
        .isPresent();
  }

  private void purgePadding() {
    purgePadding(7, List.of("s1"));
  }

  private void purgePadding(long id, List<String> told) {
    Selector padding = Selector.of(List.of(Matcher.metric("padding")));
    Deletion deletion = new Deletion(List.of(padding), Long.MIN_VALUE, Long.MAX_VALUE);
    Deletes deletes = Deletes.NONE.with(1, id, deletion, Deletes.Reach.EVERYWHERE).purging(true);
    ClusterSettings settings = ClusterSettings.NONE.with(Deletes.SETTING, deletes);
    StorageNode leader = rig.node("s1");
    for (String node : told) {
      rig.host(node).post(() -> rig.node(node).services().removals().update(settings));
    }
    repeatUntil("s1", () -> leader.deleter().survey(0).regions().getFirst().purgedThrough() == id);
  }

  /** Runs a step on a node's loop, as the controller's messages would. */
  private void repeatUntil(String id, BooleanSupplier step) {
    AtomicBoolean done = new AtomicBoolean();
    for (int tries = 0; tries < 200 && !done.get(); tries++) {
      rig.host(id).post(() -> done.set(step.getAsBoolean()));
      rig.runMillis(100);
    }
    assertThat(done).isTrue();
  }

  private long points() {
    return rig.manifest(0).files().stream().mapToLong(FileInfo::points).sum();
  }

  private void set(Retention retention, long runMillis) {
    ClusterSettings settings = ClusterSettings.NONE.with(Retention.SETTING, retention);
    for (String id : List.of("s1", "s2")) {
      rig.host(id).post(() -> rig.node(id).services().removals().update(settings));
    }
    rig.runMillis(runMillis);
  }
}
