package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.rollback.RollbackGuard;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.RegionState;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rollback that passes no flush, of an idle topic and a busy one on the same disks. */
class WitnessesTest {
  /** Each is the only region of the topic with its number. */
  private static final int IDLE = 0;

  private static final int BUSY = 1;

  private final LogCluster cluster = new LogCluster(1, 2, 2, LogSettings.tiny());
  private final SimWorld world = cluster.world;
  private final Client client = newClient("s1");
  private final Client.Lease idle = client.claim(IDLE);
  private final Client.Lease busy = client.claim(BUSY);

  private Client newClient(String id) {
    return new Client(cluster, new History(world), id);
  }

  private Map<String, SimDisk.Image> images() {
    world.runFor(Duration.ofSeconds(2));
    Map<String, SimDisk.Image> images = new TreeMap<>();
    cluster.ids().forEach(id -> images.put(id, cluster.host(id).disk().image()));
    return images;
  }

  private void startOn(Map<String, SimDisk.Image> images) {
    images.keySet().forEach(id -> cluster.host(id).losePower());
    images.forEach((id, image) -> cluster.host(id).disk().restore(image));
    images.keySet().forEach(cluster::start);
  }

  private static RegionState state(Client asker, int region) {
    return asker.call("the region's state", done -> asker.log.describe(region, done));
  }

  /** Returns the latest disks. Only the store knows of them. */
  private Map<String, SimDisk.Image> rollBackBesideAnIdleTopic() {
    client.write(idle, 2, 10);
    var old = images();
    client.write(busy, 3, 10);
    world.runFor(Duration.ofSeconds(11));
    client.host.losePower();
    var latest = images();
    startOn(old);

    Client next = newClient("s2");
    List<Boolean> answers = new ArrayList<>();
    next.run(() -> next.tryClaim(IDLE, answers::add));
    next.run(() -> next.tryClaim(IDLE, answers::add));
    world.runFor(Duration.ofSeconds(30));
    assertThat(answers).isEmpty();
    assertThat(cluster.leaderStatus(IDLE).waiting())
        .contains(RollbackGuard.BEHIND, "force-recovery --store STORE --topic 0 ");
    next.host.losePower();
    return latest;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anIdleTopicLeavesOldDisksAloneUntilTheLatestAreBack(int putBack) {
    var latest = rollBackBesideAnIdleTopic();
    var disks = images();
    cluster.ids().subList(0, putBack).forEach(id -> disks.put(id, latest.get(id)));
    startOn(disks);
    cluster.awaitReady();
    Client next = newClient("s3");
    assertThat(state(next, IDLE).nextSequence()).isEqualTo(3);
    assertThat(state(next, BUSY).nextSequence()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {IDLE, BUSY})
  void aTopicThatIsForcedGoesOnWhileTheOtherWaits(int forced) throws IOException {
    rollBackBesideAnIdleTopic();
    ForcedRecovery.force(world.store(), forced, cluster.ids(), () -> new Baseline(100, List.of()));
    cluster.ids().forEach(cluster::restart);
    assertThat(state(newClient("s3"), forced).nextSequence()).isEqualTo(forced == IDLE ? 3 : 1);
    world.runFor(Duration.ofSeconds(10));
    assertThat(cluster.leaderStatus(1 - forced).waiting()).startsWith(RollbackGuard.BEHIND);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 63, 66, 69, 600})
  void aTopicThatHasLongBeenIdleSeesARollbackOfElevenSeconds(int idleSeconds) {
    client.write(idle, 2, 10);
    client.host.losePower();
    world.runFor(Duration.ofSeconds(idleSeconds));
    var old = images();
    world.runFor(Duration.ofSeconds(11));
    startOn(old);
    world.runFor(Duration.ofSeconds(10));
    assertThat(cluster.leaderStatus(IDLE).waiting()).startsWith(RollbackGuard.BEHIND);
  }

  @Test
  void aTopicOnOtherNodesGoesOnBesideOneThatIsRolledBack() {
    List<String> others = List.of("l4", "l5", "l6");
    others.forEach(cluster::add);
    cluster.reconfigure(BUSY, others);
    client.write(idle, 2, 10);
    var old = images();
    client.write(busy, 3, 10);
    world.runFor(Duration.ofSeconds(11));
    var disks = images();
    others.forEach(id -> disks.put(id, old.get(id)));
    startOn(disks);

    client.write(idle, 1, 10);
    world.runFor(Duration.ofSeconds(10));
    assertThat(cluster.leaderStatus(BUSY).waiting()).startsWith(RollbackGuard.BEHIND);
  }

  @Test
  void oneOldDiskStopsNoTopic() {
    var old = images();
    client.write(busy, 3, 10);
    world.runFor(Duration.ofSeconds(11));
    var disks = images();
    disks.put("l1", old.get("l1"));
    startOn(disks);
    cluster.awaitReady();
    client.write(idle, 1, 10);
  }

  /** Returns the client that wrote to the old disks. */
  private Client stopTheBusyTopicByALateWitness() {
    client.write(busy, 5, 10);
    cluster.ids().forEach(id -> world.store().limitUploads(id, 1));
    var old = images();
    client.write(busy, 1, 10);
    world.network().isolate("s1");
    startOn(old);
    cluster.ids().forEach(id -> world.store().limitUploads(id, 0));
    Client next = newClient("s2");
    next.write(next.claim(BUSY), 3, 20);

    world.network().heal();
    cluster.await("the topic to stop", this::isBehindClients);
    return next;
  }

  @Test
  void aTopicThatALateWitnessHasStoppedKeepsItsMembers() {
    stopTheBusyTopicByALateWitness();
    cluster.host(cluster.followers(BUSY).getFirst()).losePower();
    world.runFor(Duration.ofMinutes(2));

    assertThat(cluster.leaderStatus(BUSY).voters()).hasSameElementsAs(cluster.ids());
  }

  @Test
  void aLateWitnessStopsATopicThatHasGoneFurtherSinceAndItsProofOutlivesIt() throws IOException {
    Client next = stopTheBusyTopicByALateWitness();
    world.runFor(Duration.ofSeconds(11));
    client.host.losePower();
    cluster.ids().forEach(cluster::restart);
    cluster.await("the topic to stay stopped", this::isBehindClients);

    ForcedRecovery.force(world.store(), BUSY, cluster.ids(), () -> new Baseline(100, List.of()));
    assertThat(state(next, BUSY).nextSequence()).isEqualTo(9);
  }

  @Test
  void aWriteThatTheOldDisksRefusedIsNoProofAgainstTheLatest() {
    client.write(busy, 5, 10);
    cluster.ids().forEach(id -> world.store().limitUploads(id, 1));
    var old = images();
    Client.Lease next = client.claim(BUSY);
    var latest = images();
    List<Object> refusals = new ArrayList<>();
    SimNetwork.Filter unheard =
        (_, _, message) -> {
          if (message instanceof LogMessage.Appended answer) {
            refusals.addAll(answer.refusals());
          }
          return !(message instanceof LogMessage.Testimony);
        };
    world.network().addFilter(unheard);
    startOn(old);
    client.run(() -> next.append(10));
    cluster.await("a refusal", () -> !refusals.isEmpty());
    world.runFor(LogCluster.MOMENT);

    world.network().removeFilter(unheard);
    startOn(latest);
    assertThat(state(client, BUSY).epoch()).isEqualTo(2);
  }

  private boolean isBehindClients() {
    return !cluster.leader(BUSY).isEmpty()
        && cluster.leaderStatus(BUSY).waiting().startsWith(RollbackGuard.BEHIND_CLIENTS);
  }
}
