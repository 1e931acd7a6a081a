package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Disk;
import io.skerry.log.store.LogSettings;
import io.skerry.log.store.UnflushedEntries;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Log;
import io.skerry.logclient.Waiver;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Regions 0 and 1 have ten entries each, in the newest segment of the journal. */
class SalvageTest {
  private final LogCluster cluster = new LogCluster(1, 2, 1, LogSettings.defaults());
  private final SimWorld world = cluster.world;
  private final Client client = new Client(cluster, new History(world), "s1");

  @BeforeEach
  void writeAndStop() {
    cluster.awaitReady();
    List<Client.Lease> leases = List.of(client.claim(0), client.claim(1));
    for (int round = 0; round < 10; round++) {
      leases.forEach(lease -> client.write(lease, 1, 10));
      world.runFor(Duration.ofMillis(100));
    }
    world.runFor(Duration.ofSeconds(1));
    cluster.ids().forEach(id -> cluster.host(id).losePower());
  }

  /** Each disk's damaged entry of region 0; 0 if the disk is lost. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 3, false, false",
    "0, 0, 3, true, false",
    "0, 0, 3, true, true",
    "3, 3, 3, false, false"
  })
  void aForcedRecoveryLosesOnlyTheDamagedEntry(
      int l1, int l2, int l3, boolean startedBefore, boolean alone) throws IOException {
    damage("l1", l1);
    damage("l2", l2);
    damage("l3", l3);
    if (startedBefore) {
      cluster.ids().forEach(cluster::start);
      world.runFor(Duration.ofSeconds(10));
      cluster.ids().forEach(id -> cluster.host(id).losePower());
    }
    force(alone ? List.of("l3") : cluster.ids());
    cluster.ids().forEach(cluster::start);

    assertThat(client.takeOver(1).committed).isEqualTo(10);
    assertThat(client.claim(0).committed).isEqualTo(10);
    assertThat(replay(3)).isEmpty();
    assertThat(replay(4))
        .isEqualTo(LongStream.rangeClosed(4, 10).mapToObj(SalvageTest::entry).toList());
    assertThat(Waiver.through(world.store(), 0, 0)).isEqualTo(10);
    awaitNoRemnant();
  }

  @Test
  void nothingIsLostIfAnotherLogReachesPastTheDamage() throws IOException {
    damage("l1", 2);
    damage("l2", 0);
    damage("l3", 5);
    force(cluster.ids());
    cluster.ids().forEach(cluster::start);
    assertThat(client.takeOver(0).committed).isEqualTo(10);
    assertThat(client.takeOver(1).committed).isEqualTo(10);
  }

  @Test
  void runningNodesNoticeAForcedRecoveryAtOnceIfAReplayWaitsForIt() throws IOException {
    cluster.ids().forEach(id -> damage(id, 3));
    force(cluster.ids());
    cluster.ids().forEach(cluster::start);
    client.claim(0);
    assertThat(replay(3)).isEmpty();
    world.runFor(Duration.ofSeconds(10));

    ForcedRecovery.force(world.store(), 0, cluster.ids(), () -> new Baseline(200, List.of()));
    world.runFor(Duration.ofSeconds(15));
    assertThat(world.store().list("log/waivers/")).contains("log/waivers/0/200");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anExportReadsEverySoundEntryOfOneDisk(boolean startedSince) throws IOException {
    damage("l3", 3);
    if (startedSince) {
      cluster.start("l3");
      world.runFor(Duration.ofSeconds(1));
      cluster.host("l3").losePower();
    }
    assertThat(exported("l3")).containsExactly(1L, 2L, 4L, 5L, 6L, 7L, 8L, 9L, 10L);
    assertThat(exported("l2")).hasSize(10);
  }

  @Test
  void damageToTheLastWriteIsNotTakenForATornOne() {
    assertThat(cluster.host("l3").disk().corruptEvery(History.entry(1, 1, 10, 10).toArray()))
        .isEqualTo(1);

    cluster.start("l3");
    world.runFor(Duration.ofSeconds(1));

    assertThat(cluster.host("l3").metrics().sum("skerry_log_damaged_total")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nothingIsLostThatAnySurvivorHasBehindItsDamage(boolean startedBefore) throws IOException {
    damage("l1", 2);
    damage("l1", 6);
    damage("l1", 8);
    damage("l2", 3);
    damage("l2", 6);
    damage("l2", 7);
    damage("l3", 4);
    damage("l3", 7);
    damage("l3", 8);
    if (startedBefore) {
      cluster.ids().forEach(cluster::start);
      world.runFor(Duration.ofSeconds(10));
      cluster.ids().forEach(id -> cluster.host(id).losePower());
    }

    force(cluster.ids());
    cluster.ids().forEach(cluster::start);

    assertThat(client.takeOver(0).committed).isEqualTo(10);
    assertThat(client.takeOver(1).committed).isEqualTo(10);
    awaitNoRemnant();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEntryBehindOneDisksDamageFillsTheGapInAnothersWholeLog(boolean forced) throws IOException {
    SimDisk.Image earlier = cluster.host("l2").disk().image();
    cluster.ids().forEach(cluster::start);
    cluster.awaitReady();
    world.runFor(Duration.ofSeconds(2));
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    cluster.host("l2").disk().restore(earlier);
    damage("l1", 7);
    damage("l2", 3);
    damage("l3", forced ? 0 : 7);

    if (forced) {
      force(List.of("l1", "l2"));
    }
    cluster.ids().forEach(cluster::start);

    assertThat(client.takeOver(0).committed).isEqualTo(10);
    awaitNoRemnant();
  }

  @Test
  void survivorsThatLackAnEarlierEntryStillTakeTheSalvagedLog() throws IOException {
    cluster.ids().forEach(cluster::start);
    Client.Lease lease = client.claim(0);
    for (int write = 0; write < 3; write++) {
      client.write(lease, 1, 10);
    }
    world.runFor(Duration.ofSeconds(1));
    for (String id : cluster.ids()) {
      cluster.host(id).losePower();
      damage(id, 3);
      assertThat(cluster.host(id).disk().corruptEvery(History.entry(0, 2, 12, 10).toArray()))
          .isEqualTo(1);
    }

    force(cluster.ids());
    cluster.ids().forEach(cluster::start);

    assertThat(client.claim(0).committed).isEqualTo(13);
  }

  private List<Long> exported(String id) throws IOException {
    List<Long> sequences = new ArrayList<>();
    Disk disk = cluster.host(id).start(NodeContext::disk);
    UnflushedEntries.load(disk, world.cluster())
        .getFirst()
        .forEach(
            (entry, sequence) -> {
              assertThat(entry).isEqualTo(entry(sequence));
              sequences.add(sequence);
            });
    return sequences;
  }

  @Test
  void aReplicaWithSoundPeersTakesTheirLog() {
    damage("l3", 3);
    cluster.ids().forEach(cluster::start);
    cluster.awaitReady();
    assertThat(client.takeOver(0).committed).isEqualTo(10);
    awaitNoRemnant();
  }

  @Test
  void aRemnantKeepsTheNameThatTheLastReleaseReads() {
    damage("l3", 3);
    cluster.start("l3");
    world.runFor(Duration.ofSeconds(1));
    assertThat(cluster.host("l3").disk().fileNames())
        .contains("side-0-0.tmp")
        .noneMatch(name -> name.startsWith("remnant-"));
  }

  private static Slice entry(long sequence) {
    return History.entry(0, 1, sequence, 10);
  }

  /** A page of region 0. It is empty, and the call goes on, if every replica lacks the entry. */
  private List<Slice> replay(long from) {
    return client.call(
        "a page",
        done ->
            client.log.replay(
                0,
                from,
                4096,
                100,
                new Log.ReplayListener() {
                  @Override
                  public void onTurn() {}

                  @Override
                  public void onPage(Log.Page page) {
                    done.accept(page.entries().stream().map(it -> Slice.of(it.toArray())).toList());
                  }

                  @Override
                  public void onLost(long through) {
                    done.accept(List.of());
                  }
                }));
  }

  private void force(List<String> survivors) throws IOException {
    ForcedRecovery.force(world.store(), 0, survivors, () -> new Baseline(100, List.of()));
  }

  private void awaitNoRemnant() {
    cluster.await(
        "the remnants to go",
        () ->
            cluster.ids().stream()
                .flatMap(id -> cluster.host(id).disk().fileNames().stream())
                .noneMatch(name -> name.startsWith("side-0-") || name.startsWith("copy-0-")));
  }

  private void damage(String id, int sequence) {
    if (sequence == 0) {
      cluster.host(id).disk().wipe();
    } else {
      Slice entry = entry(sequence);
      byte[] bytes = Arrays.copyOfRange(entry.array(), entry.offset(), entry.end());
      assertThat(cluster.host(id).disk().corruptEvery(bytes)).isEqualTo(1);
    }
  }
}
