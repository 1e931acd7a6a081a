package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.store.LogSettings;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node is dead and still a voter, and another starts without it. */
class RejoinTest {
  private final LogCluster cluster = LogCluster.small(1);
  private final SimWorld world = cluster.world;
  private final History history = new History(world);
  private final Client client = new Client(cluster, history, "s1");
  private final Client.Lease lease = client.claim(0);
  private final String leader = cluster.leader(0);
  private final String partner = cluster.followers(0).get(0);
  private final String third = cluster.followers(0).get(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aCrashedNodeGoesOnWithoutTheDeadOne(int crashes) {
    writeWithoutThird();
    for (int crash = 0; crash < crashes; crash++) {
      cluster.host(partner).kill();
      cluster.start(partner);
      world.runFor(Duration.ofMillis(500));
    }
    world.network().heal();

    assertThat(client.takeOver(0).committed).isEqualTo(8);
  }

  @Test
  void startsThatWereCutShortDoNotSpendTheMarker() throws IOException {
    writeWithoutThird();
    cluster.host(partner).kill();
    for (boolean stored : List.of(true, false, true, true)) {
      cluster.host(partner).failToStart(stored);
    }
    cluster.start(partner);
    cluster.host(partner).kill();
    cluster.start(partner);
    world.network().heal();

    assertThat(client.takeOver(0).committed).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "empty", "clone"})
  void aStartThatWasCutShortProvesNoOtherDisk(String disk) throws IOException {
    SimDisk.Image old = writeWithoutThird();
    SimHost host = cluster.host(partner);
    host.kill();
    host.failToStart(true);
    switch (disk) {
      case "old" -> host.disk().restore(old);
      case "empty" -> host.disk().restore(new SimDisk.Image(Map.of()));
      default -> {
        SimHost original = host.replaceMachine();
        host.disk().restore(original.disk().image());
      }
    }
    host.failToStart(true);
    world.network().heal();
    cluster.start(partner);

    assertWaitsForTheDeadOne();
  }

  @Test
  void twoOfThreeThatCrashedTogetherGoOn() {
    writeWithoutThird();
    List.of(partner, third).forEach(id -> cluster.host(id).kill());
    world.network().heal();
    List.of(partner, third).forEach(cluster::start);

    assertThat(client.takeOver(0).committed).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldOrEmptyDiskOnTheSameMachineWaitsThroughAnyNumberOfCrashes(boolean empty) {
    SimDisk.Image old = writeWithoutThird();
    cluster.host(partner).kill();
    cluster.host(partner).disk().restore(empty ? new SimDisk.Image(Map.of()) : old);
    world.network().heal();
    for (int crash = 0; crash < 3; crash++) {
      cluster.host(partner).kill();
      cluster.start(partner);
      world.runFor(Duration.ofSeconds(2));
    }

    assertWaitsForTheDeadOne();
  }

  @Test
  void aLastBatchThatIsDamagedDoesNotPassForATornOne() {
    writeWithoutThird();
    cluster.host(partner).kill();
    SimDisk disk = cluster.host(partner).disk();
    String segment =
        disk.fileNames().stream().filter(it -> it.startsWith("journal")).toList().getLast();
    disk.cutShort(segment, disk.image().files().get(segment).length - 1);
    world.network().heal();
    cluster.start(partner);

    assertWaitsForTheDeadOne();
  }

  @Test
  void aCloneOnAnotherMachineWaits() {
    writeWithoutThird();
    SimHost original = cluster.host(partner).replaceMachine();
    original.pause();
    cluster.host(partner).disk().restore(original.disk().image());
    world.network().heal();
    cluster.start(partner);

    assertWaitsForTheDeadOne();
  }

  /** Its disk and its marker agree, and both are old. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "stored", "unstored"})
  void aMachineThatTheNodeHasLeftAndComesBackToWaits(String failedStart) throws IOException {
    client.write(lease, 3, 100);
    cluster.host(partner).kill();
    if (!failedStart.equals("none")) {
      cluster.host(partner).failToStart(failedStart.equals("stored"));
    }
    SimHost first = cluster.host(partner).replaceMachine();
    cluster.host(partner).disk().restore(first.disk().image());
    cluster.start(partner);
    cluster.awaitReady();
    assertThat(cluster.leader(0)).isEqualTo(leader);
    world.network().isolate(third);
    client.write(lease, 5, 100);
    List.of(leader, partner).forEach(id -> cluster.host(id).kill());
    world.network().heal();

    LogNode returned = first.start(context -> new LogNode(context, LogSettings.tiny()));
    world.runFor(Duration.ofSeconds(20));

    assertThat(returned.topics().getFirst().waiting())
        .isEqualTo("recovering: no answer from " + leader);
  }

  @Test
  void afterALossOfPowerItWaits() {
    writeWithoutThird();
    world.network().heal();
    cluster.restart(partner);

    assertWaitsForTheDeadOne();
  }

  @Test
  void anOperatorsWordThatTheDeadDiskIsLostEndsTheWait() throws IOException {
    writeWithoutThird();
    world.network().heal();
    List.of(partner, third).forEach(cluster::restart);
    world.runFor(Duration.ofSeconds(5));
    cluster.declareDiskLost(leader);
    client.write(client.takeOver(0), 2, 100);

    cluster.host(leader).disk().wipe();
    cluster.start(leader);
    cluster.awaitReady();
    assertThat(client.takeOver(0).committed).isEqualTo(10);
  }

  @Test
  void aLostDiskBesideAnEmptyOneIsStillTwoLosses() throws IOException {
    writeWithoutThird();
    world.network().heal();
    cluster.host(partner).losePower();
    cluster.host(partner).disk().wipe();
    cluster.start(partner);
    cluster.declareDiskLost(leader);
    world.runFor(Duration.ofSeconds(20));

    assertThat(cluster.leader(0)).isEmpty();
    assertThat(cluster.status(partner, 0).orElseThrow().waiting()).contains("empty or damaged");
  }

  @Test
  void theWordOnALostDiskSaysNothingOfTheNodesNextOne() throws IOException {
    cluster.host(partner).losePower();
    cluster.declareDiskLost(partner);
    cluster.host(partner).disk().wipe();
    cluster.start(partner);
    cluster.awaitReady();
    client.write(lease, 1, 100);
    cluster.host(partner).losePower();
    List.of(leader, third).forEach(cluster::restart);
    world.runFor(Duration.ofSeconds(20));

    assertThat(cluster.leader(0)).isEmpty();
  }

  @Test
  void aProcessThatWasOnlyPausedEndsOnceItsDiskIsSaidToBeLost() throws IOException {
    client.write(lease, 3, 100);
    cluster.host(leader).pause();
    cluster.restart(partner);
    cluster.declareDiskLost(leader);
    client.write(client.takeOver(0), 2, 100);
    cluster.host(leader).resume();

    cluster.await("the process to end", () -> !cluster.host(leader).running());
    assertThat(client.takeOver(0).committed).isEqualTo(5);
  }

  /** Kills the leader once five of eight writes are only there and on the partner. */
  private SimDisk.Image writeWithoutThird() {
    client.write(lease, 3, 100);
    world.runFor(Duration.ofSeconds(1));
    SimDisk.Image before = cluster.host(partner).disk().image();
    world.network().isolate(third);
    client.write(lease, 5, 100);
    cluster.host(leader).kill();
    return before;
  }

  private void assertWaitsForTheDeadOne() {
    world.runFor(Duration.ofSeconds(20));
    assertThat(cluster.leader(0)).isEmpty();
    cluster.start(leader);
    assertThat(client.takeOver(0).committed).isEqualTo(8);
  }
}
