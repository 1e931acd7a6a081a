package io.skerry.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.store.EarlierRunFiles;
import io.skerry.log.store.LogSettings;
import io.skerry.testkit.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small entries are regrouped by region, so that a replay costs a read for each segment. */
class RegroupTest {
  private static final int REGIONS = 50;
  private static final int TICKS = 400;
  private static final int PAGE_BYTES = 64 << 10;
  private static final LogSettings SETTINGS = LogSettings.tiny().withTopicBudgetBytes(2 << 20);

  private final LogCluster cluster = new LogCluster(1, REGIONS, 1, SETTINGS);
  private final Client client = new Client(cluster, new History(cluster.world), "s1");

  @Test
  void aReplayOfInterleavedRowsTakesFewReads() {
    restart();
    write(claimAll(), TICKS, 40);
    cluster.world.runFor(Duration.ofSeconds(1));

    long before = reads();
    assertThat(client.readAll(7, PAGE_BYTES)).isEqualTo(TICKS);
    assertThat(reads() - before).isBetween(1L, TICKS / 20L);
    assertThat(anyFileHolds("skerry-log-runs")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 3_000, PAGE_BYTES})
  void pagesOfAnySizeCrossFilesOfBothLevelsAndMemory(int pageBytes) {
    restart();
    List<Client.Lease> leases = claimAll().subList(0, 10);
    write(leases, TICKS, 70);
    for (String id : cluster.ids()) {
      cluster.host(id).kill();
      EarlierRunFiles.convert(cluster.host(id).disk());
    }
    assertThat(cluster.host("l1").disk().filesThatHold("skerry-log-index"))
        .anyMatch(name -> name.startsWith("copy-"));
    cluster.ids().forEach(cluster::start);
    cluster.awaitReady();
    write(leases, TICKS, 100);

    assertThat(client.readAll(3, pageBytes)).isEqualTo(2 * TICKS);
    restart();
    assertThat(client.readAll(4, pageBytes)).isEqualTo(2 * TICKS);
    assertThat(cluster.sum("skerry_log_damaged_total")).isZero();
  }

  @Test
  void regroupingUsesLessOfTheBudgetThanTheSegmentsDid() {
    restart();
    write(claimAll(), TICKS, 40);

    double journalled = cluster.sum("skerry_log_written_bytes_total") / 3;
    assertThat((double) cluster.leaderStatus(0).retainedBytes()).isLessThan(journalled);
  }

  @Test
  void aBusyLogOverwritesItsDeadFilesAndKeepsFew() {
    restart();
    List<Client.Lease> leases = claimAll();
    leases.forEach(lease -> lease.flushesWhenAsked = true);
    write(leases, 300, 400);
    SimDisk disk = cluster.host("l1").disk();
    long freedBefore = disk.freedBytes();
    double writtenBefore = cluster.sum("skerry_log_written_bytes_total") / 3;

    write(leases, 300, 400);

    double journalled = cluster.sum("skerry_log_written_bytes_total") / 3 - writtenBefore;
    assertThat(journalled).isGreaterThan(2.0 * SETTINGS.topicBudgetBytes());
    assertThat((double) (disk.freedBytes() - freedBefore)).isLessThan(journalled / 4);
    assertThat(disk.usedBytes())
        .isLessThan(SETTINGS.topicBudgetBytes() + 5L * SETTINGS.segmentBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void runsInOverwrittenFilesOutlastPowerLosses(int seed) {
    restart();
    var random = new SplittableRandom(seed);
    List<Client.Lease> leases = claimAll();
    for (int round = 0; round < 6; round++) {
      write(leases, 40, 400);
      leases.forEach(client::flush);
      int ticks = random.nextInt(10, 50);
      write(leases, ticks, random.nextInt(200, 400));
      cluster.ids().forEach(id -> cluster.host(id).losePower());
      cluster.ids().forEach(cluster::start);
      cluster.awaitReady();
      assertThat(client.readAll(random.nextInt(REGIONS), PAGE_BYTES)).isEqualTo(ticks);
    }
    assertThat(cluster.sum("skerry_log_damaged_total")).isZero();
  }

  @Test
  void anIdleLogKeepsNoSpareRuns() {
    restart();
    List<Client.Lease> leases = claimAll();
    write(leases, 40, 400);
    leases.forEach(client::flush);
    SimDisk disk = cluster.host("l1").disk();
    Predicate<String> isSpare = name -> name.startsWith("copy-") && name.endsWith(".tmp");
    cluster.await("a spare", () -> disk.fileNames().stream().anyMatch(isSpare));

    cluster.await("it to go", () -> disk.fileNames().stream().noneMatch(isSpare));
  }

  @Test
  void largeEntriesAreWrittenOnce() {
    restart();
    write(claimAll().subList(0, 2), 300, 2_000);

    SimDisk disk = cluster.host("l1").disk();
    assertThat(disk.fileNames().stream().filter(name -> name.startsWith("journal-")))
        .hasSizeGreaterThan(3);
    assertThat(disk.fileNames().stream().filter(name -> name.startsWith("copy-")))
        .as("only the first segment, which nothing foretold, with its last uncommitted entries")
        .hasSize(2);
    assertThat(client.readAll(1, PAGE_BYTES)).isEqualTo(300);
  }

  /** The last image then has slots of a kept segment, and awaits entries of a regrouped one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void unseenDamageToARegroupedSegmentIsHarmlessAfterAKeptOne(int segmentsOfSmallEntries) {
    restart();
    List<Client.Lease> leases = claimAll();
    int ticks = 0;
    for (long until = newestSegment("l1") + 3; newestSegment("l1") < until; ticks++) {
      write(leases, 1, 2_000);
    }
    long until = newestSegment("l1") + segmentsOfSmallEntries;
    for (; newestSegment("l1") < until; ticks++) {
      write(leases, 1, 40);
    }
    cluster.world.runFor(Duration.ofSeconds(1));

    for (String id : cluster.ids()) {
      SimDisk disk = cluster.host(id).disk();
      String closed = "journal-" + (newestSegment(id) - 1);
      for (int bit = 0; bit < 2_000 && disk.fileNames().contains(closed); bit++) {
        disk.corrupt(closed);
      }
      cluster.world.runFor(Duration.ofSeconds(4));
      cluster.awaitReady();
    }
    restart();

    for (int region = 0; region < REGIONS; region++) {
      assertThat(client.readAll(region, PAGE_BYTES)).isEqualTo(ticks);
    }
  }

  @Test
  void replicasThatEachLackADifferentEntryOfOneChunkRepairEachOther() {
    restart();
    write(claimAll(), TICKS, 40);
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    int sequence = 1;
    for (String id : cluster.ids()) {
      byte[] entry = History.entry(7, 1, ++sequence, 40).toArray();
      assertThat(cluster.host(id).disk().corruptEvery(entry)).isPositive();
    }
    cluster.ids().forEach(cluster::start);
    cluster.awaitReady();
    assertThat(client.readAll(7, PAGE_BYTES)).isEqualTo(TICKS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"index-", "copy-"})
  void aFailedImageLeavesNoRunsBehindOnceTheyAreFlushed(String failing) {
    restart();
    List<Client.Lease> leases = claimAll();
    String follower = cluster.followers(0).getFirst();
    SimDisk disk = cluster.host(follower).disk();
    String runs = "copy-" + newestSegment(follower) + "-";
    List<String> refused = new ArrayList<>();
    disk.failRenames(name -> name.startsWith(failing) && refused.add(name));
    while (refused.isEmpty()) {
      write(leases, 1, 40);
    }
    leases.forEach(client::flush);
    cluster.world.runFor(Duration.ofSeconds(1));

    disk.failRenames(_ -> false);

    cluster.await(
        "the runs to go", () -> disk.fileNames().stream().noneMatch(it -> it.startsWith(runs)));
  }

  private long newestSegment(String id) {
    return cluster.host(id).disk().fileNames().stream()
        .filter(name -> name.startsWith("index-"))
        .mapToLong(name -> Long.parseLong(name.replaceAll("\\D", "")))
        .max()
        .orElseThrow();
  }

  private List<Client.Lease> claimAll() {
    List<Client.Lease> leases = IntStream.range(0, REGIONS).mapToObj(client::claim).toList();
    leases.forEach(lease -> lease.flushesWhenAsked = false);
    return leases;
  }

  private void write(List<Client.Lease> leases, int ticks, int padding) {
    for (int tick = 0; tick < ticks; tick++) {
      client.run(() -> leases.forEach(lease -> lease.append(padding)));
      client.settle();
    }
  }

  private void restart() {
    cluster.ids().forEach(cluster::restart);
    cluster.awaitReady();
  }

  private long reads() {
    return cluster.ids().stream().mapToLong(id -> cluster.host(id).disk().reads()).sum();
  }

  private boolean anyFileHolds(String text) {
    return cluster.host("l1").disk().image().files().values().stream()
        .anyMatch(content -> new String(content, ISO_8859_1).contains(text));
  }
}
