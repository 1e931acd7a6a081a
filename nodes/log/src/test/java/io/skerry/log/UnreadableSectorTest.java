package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.raft.PeerMessage;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start meets a sector that cannot be read, for good or for a while. */
class UnreadableSectorTest {
  private final LogCluster cluster = LogCluster.small(1);
  private final SimWorld world = cluster.world;
  private final History history = new History(world);
  private final Client client = new Client(cluster, history, "s1");
  private final Client.Lease lease = client.claim(0);
  private final String leader = cluster.leader(0);
  private final String partner = cluster.followers(0).get(0);
  private final String third = cluster.followers(0).get(1);

  @BeforeEach
  void keepEntriesInTheLog() {
    lease.flushesWhenAsked = false;
  }

  @Test
  void anyFileIsMendedWhileTheOthersServe() {
    client.write(lease, 20, 1000);
    SimDisk disk = cluster.host(third).disk();
    for (int turn = 0; turn < 40; turn++) {
      cluster.host(third).losePower();
      Map<String, byte[]> files = disk.image().files();
      String name = world.pick(List.copyOf(files.keySet()));
      disk.makeUnreadable(name, world.random().nextInt(files.get(name).length + 1));
      cluster.start(third);
      cluster.awaitReady();
      cluster.await("its vote", () -> cluster.leaderStatus(0).inSync().contains(third));
    }
    cluster.host(partner).losePower();
    cluster.host(partner).disk().wipe();
    cluster.start(partner);
    cluster.awaitReady();
    assertThat(client.takeOver(0).committed).isEqualTo(20);
  }

  @Test
  void afterAllThreeLosePowerItIsMendedIfAPeerReachesAsFar() {
    client.write(lease, 8, 200);
    world.runFor(Duration.ofMillis(200));
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    cluster.host(third).disk().makeUnreadable(lastSegment(third), 600);
    cluster.ids().forEach(cluster::start);

    cluster.awaitReady();
    assertThat(client.takeOver(0).committed).isEqualTo(8);
  }

  /** The error may pass, and then this is the only disk with the last writes. */
  @ParameterizedTest
  @ValueSource(strings = {"start of the journal", "end of the journal", "index"})
  void besideAnOldDiskAndOneThatIsBehindItIsNotGivenUp(String place) {
    client.write(lease, 3, 200);
    SimDisk.Image old = cluster.host(partner).disk().image();
    world.network().isolate(third);
    client.write(lease, 5, 200);
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    client.host.losePower();
    world.network().heal();
    cluster.host(partner).disk().restore(old);
    SimDisk disk = cluster.host(leader).disk();
    String segment = lastSegment(leader);
    switch (place) {
      case "start of the journal" -> disk.makeUnreadable(segment, 2);
      case "end of the journal" -> disk.makeUnreadable(segment, sizeOf(leader, segment) - 1);
      default -> makeIndexUnreadable(leader);
    }
    cluster.ids().forEach(cluster::start);
    world.runFor(Duration.ofSeconds(60));
    assertThat(cluster.leader(0)).isEmpty();

    disk.makeReadable();
    assertThat(new Client(cluster, history, "s2").takeOver(0).committed).isEqualTo(8);
  }

  /** A snapshot takes a log as far at once, and its entries follow. */
  @Test
  void besideAnEmptiedDiskThatIsStillFetchingItIsNotGivenUp() {
    cluster.host(third).losePower();
    cluster.await("a pair", () -> !cluster.storedAsVoter(third));
    client.write(lease, 8, 200);
    world.runFor(Duration.ofSeconds(1));
    SimNetwork.Filter noFetches =
        (_, _, message) ->
            !(message instanceof PeerMessage.Envelope sent
                && sent.body() instanceof PeerMessage.FetchRegion);
    world.network().addFilter(noFetches);
    cluster.host(partner).losePower();
    cluster.host(partner).disk().wipe();
    cluster.start(partner);
    world.runFor(Duration.ofSeconds(3));
    assertThat(cluster.status(partner, 0).orElseThrow().waiting()).contains("fetching");

    cluster.host(leader).losePower();
    client.host.losePower();
    SimDisk disk = cluster.host(leader).disk();
    disk.makeUnreadable(lastSegment(leader), 600);
    cluster.start(leader);
    world.runFor(Duration.ofSeconds(30));
    disk.makeReadable();
    world.network().removeFilter(noFetches);

    assertThat(new Client(cluster, history, "s2").readAll(0, 1 << 20)).isEqualTo(8);
  }

  @Test
  void errorsOnEveryDiskChangeNoFileAndCostNothingOnceTheyPass() {
    client.write(lease, 20, 1000);
    Map<String, SimDisk.Image> before = new TreeMap<>();
    for (String id : cluster.ids()) {
      cluster.host(id).losePower();
      SimDisk disk = cluster.host(id).disk();
      before.put(id, disk.image());
      disk.fileNames().forEach(name -> disk.makeUnreadable(name, 2));
    }
    cluster.ids().forEach(cluster::start);
    world.runFor(Duration.ofSeconds(60));
    before.forEach(
        (id, image) -> {
          image.files().keySet().removeIf(name -> name.endsWith(".tmp"));
          assertThat(cluster.host(id).disk().image().files()).containsAllEntriesOf(image.files());
        });

    cluster.ids().forEach(id -> cluster.host(id).disk().makeReadable());
    cluster.awaitReady();
    assertThat(client.takeOver(0).committed).isEqualTo(20);
    assertThat(cluster.sum("skerry_log_damaged_total")).isZero();
  }

  @Test
  void aFileOfFloorsIsReplaced() {
    client.write(lease, 3, 200);
    cluster.host(third).losePower();
    SimDisk disk = cluster.host(third).disk();
    disk.makeUnreadable("floors-0", 2);
    cluster.start(third);
    cluster.awaitReady();
    cluster.host(third).kill();
    cluster.host(leader).kill();
    cluster.start(third);

    assertThat(client.takeOver(0).committed).isEqualTo(3);
  }

  /** Its header and its trailer. */
  private void makeIndexUnreadable(String id) {
    SimDisk disk = cluster.host(id).disk();
    for (String name : disk.fileNames()) {
      if (name.startsWith("index")) {
        disk.makeUnreadable(name, 2);
        disk.makeUnreadable(name, sizeOf(id, name) - 1);
      }
    }
  }

  private int sizeOf(String id, String name) {
    return cluster.host(id).disk().image().files().get(name).length;
  }

  private String lastSegment(String id) {
    return cluster.host(id).disk().fileNames().stream()
        .filter(name -> name.startsWith("journal-"))
        .max(Comparator.comparingLong(name -> Long.parseLong(name.replaceAll("\\D", ""))))
        .orElseThrow();
  }
}
