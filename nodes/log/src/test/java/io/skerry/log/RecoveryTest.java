package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.logclient.Baseline;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Restarts with good, old, empty and damaged disks. */
class RecoveryTest {
  private final LogCluster cluster = LogCluster.small(1);
  private final SimWorld world = cluster.world;
  private final History history = new History(world);
  private final Client client = new Client(cluster, history, "s1");
  private final Client.Lease lease = client.claim(0);

  @Test
  void allThreeLosePowerAndOneReturnsEmpty() {
    client.write(lease, 30, 300);
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    cluster.host("l1").disk().wipe();
    cluster.ids().forEach(cluster::start);
    cluster.awaitReady();

    cluster.host("l2").losePower();
    cluster.host("l2").disk().wipe();
    cluster.start("l2");
    cluster.awaitReady();
    cluster.host("l3").kill();
    assertThat(client.takeOver(0).committed).isEqualTo(30);
  }

  @Test
  void theTopicWaitsWhileTheOnlyGoodCopyIsCutOff() {
    String leader = cluster.leader(0);
    String forgetful = cluster.followers(0).get(0);
    String ignorant = cluster.followers(0).get(1);
    SimDisk.Image old = cluster.host(forgetful).disk().image();
    world.network().isolate(ignorant);
    client.write(lease, 5, 100);

    world.network().heal();
    world.network().isolate(leader);
    cluster.host(forgetful).losePower();
    cluster.host(forgetful).disk().restore(old);
    cluster.start(forgetful);
    world.runFor(Duration.ofSeconds(20));
    assertThat(cluster.leader(0)).isEmpty();
    assertThat(cluster.status(forgetful, 0).orElseThrow().waiting())
        .isEqualTo("recovering: no answer from " + leader);

    world.network().heal();
    assertThat(client.takeOver(0).committed).isEqualTo(5);
  }

  @Test
  void threeEmptyDisksDoNotPassForANewLog() {
    client.write(lease, 1, 10);
    for (String id : cluster.ids()) {
      cluster.host(id).losePower();
      cluster.host(id).disk().wipe();
    }
    cluster.ids().forEach(cluster::start);
    world.runFor(Duration.ofSeconds(20));
    assertThat(cluster.leader(0)).isEmpty();
    assertThat(cluster.status("l1", 0).orElseThrow().waiting()).contains("empty or damaged");
  }

  @Test
  void aDamagedEntryIsRepairedFromAPeerWhileOtherRegionsGoOn() {
    lease.flushesWhenAsked = false;
    client.write(lease, 20, 1000);
    Client.Lease neighbour = client.claim(1);
    SimDisk disk = cluster.host(cluster.leader(0)).disk();
    disk.fileNames().stream()
        .filter(name -> name.matches("(journal|copy)-.*"))
        .forEach(disk::corrupt);

    client.write(neighbour, 3, 10);
    assertThat(client.readAll(0, 4096)).isEqualTo(20);
    assertThat(cluster.sum("skerry_log_damaged_total")).isPositive();
    // The reader was served by a peer, so did not have to wait for the repair.
    cluster.world.runFor(Duration.ofMillis(200));
    assertThat(cluster.sum("skerry_log_fetched_bytes_total")).isPositive();
  }

  @Test
  void damageThatAStartFindsIsCounted() {
    client.write(lease, 25, 1000);
    String id = cluster.followers(0).getFirst();
    cluster.host(id).losePower();
    cluster.start(id);
    cluster.awaitReady();
    assertThat(cluster.sum("skerry_log_damaged_total")).isZero();

    SimDisk disk = cluster.host(id).disk();
    cluster.host(id).losePower();
    disk.fileNames().stream().filter(name -> name.startsWith("index")).forEach(disk::corrupt);
    cluster.start(id);
    cluster.awaitReady();
    assertThat(cluster.sum("skerry_log_damaged_total")).isPositive();
  }

  @Test
  void damageToAnyFileIsMadeGoodAtTheNextStart() {
    lease.flushesWhenAsked = false;
    client.write(lease, 25, 1000);
    for (int file = 0; file < 16; file++) {
      String id = cluster.leader(0);
      SimDisk disk = cluster.host(id).disk();
      cluster.host(id).losePower();
      disk.corrupt(disk.fileNames().get(file % disk.fileNames().size()));
      cluster.start(id);
      cluster.awaitReady();
      cluster.await(
          "the damaged node to lead again",
          () -> {
            cluster.ids().forEach(any -> cluster.transferLeader(any, 0, id));
            return cluster.leader(0).equals(id);
          });
      assertThat(client.readAll(0, 4096)).isEqualTo(25);
    }
  }

  @Test
  void anOperatorCanForceALoneSurvivorToGoOn() throws IOException {
    client.write(lease, 10, 100);
    world.runFor(Duration.ofSeconds(1));
    cluster.host("l1").losePower();
    cluster.host("l2").losePower();
    cluster.restart("l3");
    world.runFor(Duration.ofSeconds(10));
    assertThat(cluster.leader(0)).isEmpty();
    assertThatThrownBy(
            () -> ForcedRecovery.force(world.store(), 0, List.of("l9"), () -> Baseline.NONE))
        .hasMessageContaining("its members: l1, l2, l3");

    ForcedRecovery.force(world.store(), 0, List.of("l3"), () -> Baseline.NONE);
    cluster.add("l4");
    client.write(client.takeOver(0), 10, 100);
    cluster.start("l1");
    cluster.reconfigure(0, List.of("l1", "l3", "l4"));
    cluster.awaitReady();
    cluster.host("l3").kill();
    assertThat(client.takeOver(0).committed).isEqualTo(20);
  }
}
