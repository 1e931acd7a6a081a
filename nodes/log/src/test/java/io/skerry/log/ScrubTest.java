package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.testkit.SimDisk;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that no reader meets is found and repaired before the next replica is damaged too. */
class ScrubTest {
  private static final int ENTRIES = 20;
  private static final int PADDING = 500;
  private static final Duration A_PASS = Duration.ofSeconds(3);

  private final LogCluster cluster = LogCluster.small(1);
  private final Client client = new Client(cluster, new History(cluster.world), "s1");
  private final Client.Lease lease = client.claim(0);

  @BeforeEach
  void writeWithoutFlushing() {
    lease.flushesWhenAsked = false;
    client.write(lease, ENTRIES, PADDING);
    cluster.world.runFor(LogCluster.MOMENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, ENTRIES})
  void oneEntryDamagedOnEachStoppedReplicaInTurnSurvives(int sequence) {
    restartAll();
    for (String id : cluster.ids()) {
      cluster.host(id).losePower();
      damage(id, sequence);
      cluster.start(id);
      cluster.awaitReady();
    }
    restartAll();
    assertThat(client.readAll(0, 4096)).isEqualTo(ENTRIES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, ENTRIES})
  void oneEntryDamagedOnEachRunningReplicaInTurnSurvives(int sequence) {
    for (String id : cluster.ids()) {
      damage(id, sequence);
      awaitScrub();
    }
    restartAll();
    assertThat(client.readAll(0, 4096)).isEqualTo(ENTRIES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, ENTRIES})
  void oneEntryDamagedBelowEachReplicasPageCacheInTurnSurvives(int sequence) {
    byte[] entry = History.entry(0, 1, sequence, PADDING).toArray();
    for (String id : cluster.ids()) {
      assertThat(cluster.host(id).disk().corruptEveryBelowTheCache(entry)).isPositive();
      awaitScrub();
    }
    assertThat(cluster.sum("skerry_log_damaged_total")).isGreaterThanOrEqualTo(3);
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    cluster.ids().forEach(cluster::start);
    cluster.awaitReady();
    assertThat(client.readAll(0, 4096)).isEqualTo(ENTRIES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void damageToEveryFileOfEachRunningReplicaInTurnSurvives(int bitsInEachFile) {
    for (String id : cluster.ids()) {
      SimDisk disk = cluster.host(id).disk();
      for (int bit = 0; bit < bitsInEachFile; bit++) {
        disk.fileNames().forEach(disk::corrupt);
      }
      awaitScrub();
    }
    restartAll();
    assertThat(client.readAll(0, 4096)).isEqualTo(ENTRIES);
  }

  @Test
  void replicasThatEachLackADifferentEntryRepairEachOther() {
    restartAll();
    damage("l1", 1);
    damage("l2", 2);
    damage("l3", 3);
    awaitScrub();
    assertThat(client.readAll(0, 4096)).isEqualTo(ENTRIES);
  }

  @Test
  void withNoGoodCopyLeftNoNodeIsReadyUntilTheOwnerFlushes() {
    restartAll();
    cluster.ids().forEach(id -> damage(id, 1));
    cluster.world.runFor(A_PASS);
    assertThat(cluster.ids()).noneMatch(id -> cluster.node(id).ready());
    assertThat(cluster.leaderStatus(0).waiting()).contains("damaged entries of regions [0]");
    client.write(client.claim(1), 3, 10);

    lease.flushesWhenAsked = true;
    cluster.awaitReady();
    assertThat(lease.checkpoint.sequence()).isEqualTo(ENTRIES);
  }

  @Test
  void theStoreNamesAnEntryForAsLongAsEveryReplicaLacksIt() {
    restartAll();
    SimDisk.Image sound = cluster.host("l3").disk().image();
    cluster.ids().forEach(id -> damage(id, 7));
    cluster.await("a note", () -> !cluster.world.store().list("log/lost/").isEmpty());
    assertThat(cluster.world.store().list("log/lost/"))
        .hasSize(1)
        .allMatch(key -> key.startsWith("log/lost/0/0-"));

    cluster.host("l3").losePower();
    cluster.host("l3").disk().restore(sound);
    cluster.start("l3");
    cluster.await("no note", () -> cluster.world.store().list("log/lost/").isEmpty());
    assertThat(client.readAll(0, 4096)).isEqualTo(ENTRIES);
  }

  @Test
  void aSoundLogIsLeftAlone() {
    restartAll();
    client.write(lease, ENTRIES, PADDING);
    awaitScrub();
    assertThat(cluster.sum("skerry_log_scrubbed_bytes_total")).isGreaterThan(ENTRIES * PADDING);
    assertThat(cluster.sum("skerry_log_damaged_total")).isZero();
  }

  private void damage(String id, int sequence) {
    byte[] entry = History.entry(0, 1, sequence, PADDING).toArray();
    assertThat(cluster.host(id).disk().corruptEvery(entry)).as("copies on " + id).isPositive();
  }

  private void awaitScrub() {
    cluster.world.runFor(A_PASS);
    cluster.awaitReady();
  }

  private void restartAll() {
    cluster.ids().forEach(cluster::restart);
    cluster.awaitReady();
  }
}
