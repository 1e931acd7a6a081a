package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.log.rollback.RollbackGuard;
import io.skerry.log.state.ProgressNote;
import io.skerry.log.state.ReplayQuestion;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Origin;
import io.skerry.logclient.RegionState;
import io.skerry.testkit.SimDisk;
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

/** A log whose disks are older than the object store. */
class RollbackTest {
  private final LogCluster cluster = LogCluster.small(1);
  private final SimWorld world = cluster.world;
  private final Client client = new Client(cluster, new History(world), "s1");
  private Client.Lease lease = client.claim(0);
  private long manifests;
  private boolean deaf = true;

  /** Stores the next manifest, as a leader does before it publishes the checkpoint. */
  private ManifestKey storeManifest() {
    long version = lease.checkpoint.version() + 1;
    ManifestKey key =
        ManifestKey.of(
            world.cluster(), 0, lease.writer.epoch(), ++manifests, version, lease.committed);
    world.store().put(key.key(), Slice.EMPTY);
    return key;
  }

  private ManifestKey flush() {
    ManifestKey key = storeManifest();
    client.call(
        "a checkpoint", done -> lease.writer.publish(key.checkpoint(), () -> done.accept(1)));
    lease.checkpoint = key.checkpoint();
    return key;
  }

  private Map<String, SimDisk.Image> images() {
    world.runFor(Duration.ofSeconds(1));
    Map<String, SimDisk.Image> images = new TreeMap<>();
    cluster.ids().forEach(id -> images.put(id, cluster.host(id).disk().image()));
    return images;
  }

  /** Without the leader's note of its progress, so that the manifests alone must tell. */
  private void restartOn(Map<String, SimDisk.Image> images) {
    images.keySet().forEach(id -> cluster.host(id).losePower());
    world.store().delete(ProgressNote.key(0));
    startOn(images);
  }

  private void startOn(Map<String, SimDisk.Image> images) {
    images.keySet().forEach(id -> cluster.host(id).losePower());
    images.forEach((id, image) -> cluster.host(id).disk().restore(image));
    images.keySet().forEach(cluster::start);
  }

  private RegionState state() {
    return client.call("the region's state", done -> client.log.describe(0, done));
  }

  private void assertHeld() {
    List<Object> answers = new ArrayList<>();
    client.run(() -> client.log.describe(1, answers::add));
    client.run(() -> client.log.confirm(new int[] {0}, answers::add));
    world.runFor(Duration.ofSeconds(30));
    assertThat(answers).isEmpty();
    assertThat(cluster.node(cluster.leader(0)).ready()).isFalse();
    assertThat(cluster.leaderStatus(0).waiting())
        .startsWith(RollbackGuard.BEHIND)
        .contains("force-recovery --store STORE --topic 0 --survivors l1,l2,l3");
  }

  @Test
  void aWriterExposesARollbackOfWhichTheStoreHasNoTrace() {
    client.write(lease, 5, 10);
    var old = images();
    client.write(lease, 1, 10);
    var right = images();
    restartOn(old);
    List<Object> answers = new ArrayList<>();
    client.run(() -> client.log.describe(0, answers::add));
    world.runFor(Duration.ofSeconds(5));
    assertThat(answers).isEmpty();
    assertThat(cluster.leaderStatus(0).waiting())
        .startsWith(RollbackGuard.BEHIND_CLIENTS + ", such as region 0 at epoch 1 and entry 6.");

    startOn(right);
    assertThat(state().nextSequence()).isEqualTo(7);
  }

  @Test
  void aWriterThatIsHeardLateKeepsItsProofThoughItsCheckpointIsRefused() {
    client.write(lease, 5, 10);
    var old = images();
    client.write(lease, 1, 10);
    images();
    world
        .network()
        .addFilter((_, _, message) -> !deaf || !(message instanceof LogMessage.Testimony));
    restartOn(old);
    assertThat(state().nextSequence()).as("nobody has objected").isEqualTo(6);

    ManifestKey key = storeManifest();
    client.run(() -> lease.writer.publish(key.checkpoint(), () -> {}));
    world.runFor(Duration.ofSeconds(2));
    deaf = false;
    world.runFor(Duration.ofSeconds(5));
    assertThat(cluster.leaderStatus(0).waiting()).startsWith(RollbackGuard.BEHIND_CLIENTS);
  }

  @Test
  void aLogThatLacksFlushedEntriesServesNothingUntilTheRightDisksAreBack() {
    client.write(lease, 5, 10);
    var old = images();
    client.write(lease, 1, 10);
    flush();
    client.write(lease, 3, 10);
    var right = images();

    restartOn(old);
    assertHeld();
    restartOn(right);
    assertThat(client.takeOver(0).committed).isEqualTo(9);
  }

  @Test
  void aLogThatLacksOnlyUnflushedEntriesIsHeldUntilItIsForced() throws IOException {
    client.write(lease, 5, 10);
    var old = images();
    client.write(lease, 1, 10);
    world.runFor(Duration.ofSeconds(11));
    startOn(old);
    assertHeld();

    ForcedRecovery.force(world.store(), 0, cluster.ids(), () -> new Baseline(100, List.of()));
    assertThat(state().nextSequence()).isEqualTo(6);
  }

  /** A known limit: no note was due, and the only witness is gone. */
  @Test
  void aShortRollbackThatNobodyWitnessedPassesUnseen() {
    client.write(lease, 5, 10);
    var old = images();
    client.write(lease, 1, 10);
    world.host("s1").kill();
    world.store().list("log/progress/").forEach(world.store()::delete);
    restartOn(old);
    assertThat(new Client(cluster, new History(world), "s2").claim(0).committed).isEqualTo(5);
  }

  @Test
  void aLogThatLacksAnEpochIsHeld() {
    client.write(lease, 5, 10);
    var old = images();
    lease = client.claim(0);
    flush();
    restartOn(old);
    assertHeld();
  }

  @Test
  void aLogThatLacksOnlyCompactionsIsHeld() {
    client.write(lease, 5, 10);
    flush();
    var old = images();
    flush();
    flush();
    restartOn(old);
    assertHeld();
  }

  @Test
  void aLogWhoseManifestWasReplacedAndDeletedIsHeld() {
    client.write(lease, 5, 10);
    ManifestKey replaced = flush();
    var old = images();
    flush();
    world.store().delete(replaced.key());
    restartOn(old);
    assertHeld();
  }

  @Test
  void twoOldDisksBesideAReplicaThatLagsAreHeld() {
    client.write(lease, 5, 10);
    var old = images();
    old.remove("l3");
    cluster.host("l3").pause();
    world.network().addFilter((_, to, _) -> !to.equals("l3") || lease.checkpoint.version() > 0);
    client.write(lease, 5, 10);
    flush();
    restartOn(old);
    cluster.host("l3").resume();
    assertHeld();
  }

  @Test
  void twoOldDisksBesideALeaderThatSleptAreHeld() {
    client.write(lease, 5, 10);
    var old = images();
    String sleeper = cluster.leader(0);
    old.remove(sleeper);
    // It must stay a voter.
    world.store().failPuts(key -> key.startsWith("log/"));
    cluster.host(sleeper).pause();
    world.network().addFilter((_, to, _) -> !to.equals(sleeper) || !deaf);
    client.write(lease, 5, 10);
    storeManifest();

    restartOn(old);
    deaf = false;
    cluster.host(sleeper).resume();

    assertHeld();
  }

  @Test
  void aLeaderWithoutTheStoreHandsOverOnceBothFollowersHaveRestarted() {
    client.write(lease, 5, 10);
    String storeless = cluster.leader(0);
    List<String> followers = cluster.followers(0);
    world.store().cutOff(storeless, true);
    world.runFor(Duration.ofSeconds(3));

    for (String id : followers) {
      cluster.restart(id);
      world.runFor(Duration.ofSeconds(3));
    }
    client.write(lease, 5, 10);

    // It could not stand, so writes do not pause for it.
    cluster.transferLeader(cluster.leader(0), 0, storeless);
    long startNanos = world.nowNanos();
    client.write(lease, 2, 10);
    assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(300));
    assertThat(client.takeOver(0).committed).isEqualTo(12);
  }

  @Test
  void aRemovedReplicaStopsAskingForAMarkThatItCouldNotRead() {
    client.write(lease, 5, 10);
    List<String> asked = new ArrayList<>();
    world.store().failGets(key -> key.equals(ProgressNote.key(0)) && asked.add(key));
    List<String> followers = cluster.followers(0);
    cluster.restart(followers.getFirst());
    cluster.add("l4");
    cluster.reconfigure(0, List.of(cluster.leader(0), followers.getLast(), "l4"));
    cluster.await("the removal", () -> cluster.node(followers.getFirst()).topics().isEmpty());
    cluster.host("l4").kill();
    assertThat(asked).isNotEmpty();

    world.runFor(Duration.ofSeconds(1));
    asked.clear();
    world.runFor(Duration.ofSeconds(10));
    assertThat(asked).isEmpty();
  }

  /** The start of a manifest of 0.3.0. */
  record OldManifest(int region, long sequence) {}

  @Test
  void aLogThatIsOlderThanAManifestOfAnEarlierReleaseIsHeld() {
    client.write(lease, 5, 10);
    var format = StoredFormat.of("skerry-manifest", 2, OldManifest.class);
    world.store().put("regions/0/1-2.manifest", format.encode(new OldManifest(0, 6)));
    world.store().delete("log/old-manifests/0");
    restartOn(images());
    assertHeld();
  }

  @Test
  void aManifestThatWasNeverCommittedHoldsNothing() {
    client.write(lease, 5, 10);
    flush();
    client.write(lease, 5, 10);
    storeManifest();
    restartOn(images());
    assertThat(client.takeOver(0).committed).isEqualTo(10);
  }

  /** The other history's manifest looks just like one that a deposed leader never committed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLogThatLacksWhatAnotherHistoryCommittedIsHeld(int claims) {
    client.write(lease, 5, 10);
    flush();
    var old = images();
    Client rival = new Client(cluster, new History(world), "s2");
    for (int claim = 0; claim < claims; claim++) {
      rival.write(rival.claim(0), 3, 10);
    }
    var latest = images();
    cluster.host("s2").losePower();

    restartOn(old);
    lease = client.claim(0);
    client.write(lease, 1, 10);
    long epoch = lease.writer.epoch();
    ManifestKey key = storeManifest().with(new Origin(state().owner().claimOf(epoch), 5, 0));
    client.call(
        "a checkpoint", done -> lease.writer.publish(key.checkpoint(), () -> done.accept(1)));
    world.runFor(Duration.ofSeconds(1));
    restartOn(latest);
    assertHeld();
  }

  @Test
  void anElectionNeedsNoStore() {
    client.write(lease, 5, 10);
    flush();
    restartOn(images());
    cluster.awaitReady();
    world.store().setErrorChance(1);
    cluster.host(cluster.leader(0)).kill();
    assertThat(client.takeOver(0).committed).isEqualTo(5);
  }

  @Test
  void aForcedRecoveryGoesOnFromTheStoreAndExcusesNoLaterRollback() throws IOException {
    client.write(lease, 5, 10);
    var old = images();
    client.write(lease, 5, 10);
    ManifestKey flushed = flush();
    restartOn(old);
    assertHeld();

    ForcedRecovery.force(
        world.store(), 0, cluster.ids(), () -> new Baseline(100, List.of(flushed)));
    restartOn(images());
    cluster.await("a question", () -> !world.store().list("log/questions/").isEmpty());
    ReplayQuestion.open(world.store()).get(0).answer(world.store(), List.of());
    assertThat(state())
        .extracting(RegionState::epoch, RegionState::nextSequence, RegionState::checkpoint)
        .containsExactly(100L, 11L, new Checkpoint(1, 10, flushed.key()));
    lease = client.claim(0);
    client.write(lease, 2, 10);
    assertThat(client.readAll(0, 4096)).isEqualTo(2);

    var forced = images();
    client.write(lease, 2, 10);
    flush();
    restartOn(forced);
    assertHeld();
  }
}
