package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.log.state.ReplayQuestion;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Origin;
import io.skerry.logclient.RegionState;
import io.skerry.logclient.Waiver;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which of its entries a forced topic keeps. Region 0 is in its second epoch, has ten entries, and
 * has flushed four with delete 7.
 */
class BaselineTest {
  private static final long BASELINE_EPOCH = 100;

  private final LogCluster cluster = LogCluster.small(1);
  private final SimWorld world = cluster.world;
  private final Client client = new Client(cluster, new History(world), "s1");
  private Checkpoint flushed = Checkpoint.NONE;

  @BeforeEach
  void writeAndFlush() {
    client.write(client.claim(0), 4, 10);
    Client.Lease lease = client.claim(0);
    lease.flushesWhenAsked = false;
    flushed = stored(2, 1, 4, new Origin(ownClaim(), 4, 7)).checkpoint();
    client.call("a checkpoint", done -> lease.writer.publish(flushed, () -> done.accept(1)));
    client.write(lease, 6, 10);
  }

  /** Each could be of this history or of another, whatever its origin says. */
  @ParameterizedTest
  @CsvSource({
    "2, 2, true, 6, a flush whose commit it missed",
    "2, 2, false, 6, the same epoch of another process",
    "3, 2, false, 6, a later leader's flush",
    "3, 2, false, 12, a flush of as many entries as it has",
    "1, 2, false, 6, a deposed leader's upload",
    "1, 3, false, 6, an earlier epoch that committed what this log did not",
    "3, 1, false, 6, another history's manifest of the same version",
    "3, 2, false, 2, another history's manifest of fewer entries"
  })
  void entriesWaitForAnAnswerUnlessTheyFollowTheNewestManifest(
      long epoch, long version, boolean ownClaim, long sequence, String writer) throws IOException {
    ManifestKey manifest =
        stored(epoch, version, sequence, new Origin(ownClaim ? ownClaim() : 1, 4, 7));
    force(List.of(manifest));
    ReplayQuestion question = awaitQuestion();
    assertThat(question.regions())
        .as(writer)
        .containsExactly(new ReplayQuestion.Region(0, flushed, manifest.checkpoint(), 10));

    question.answer(world.store(), List.of());
    cluster.awaitReady();
    assertThat(state().checkpoint())
        .isEqualTo(new Checkpoint(Math.max(2, version), Math.max(4, sequence), manifest.key()));
    assertThat(ReplayQuestion.open(world.store())).isEmpty();
  }

  /**
   * The log's checkpoint names no origin, as after a restore. The manifest has a delete or none.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void entriesWaitThoughOriginsAreMissing(boolean hasDelete) throws IOException {
    Client.Lease lease = client.takeOver(0);
    Checkpoint plain = ManifestKey.of(world.cluster(), 0, 3, 1, 2, 5).checkpoint();
    client.call("a checkpoint", done -> lease.writer.publish(plain, () -> done.accept(1)));
    ManifestKey other = ManifestKey.of(world.cluster(), 0, 3, 2, 3, 6);
    ManifestKey manifest =
        hasDelete ? other.with(new Origin(state().owner().claimOf(3), 10, 8)) : other;
    force(List.of(manifest));

    awaitQuestion().answer(world.store(), List.of(0));
    cluster.awaitReady();
    assertThat(state().checkpoint())
        .extracting(Checkpoint::key, Checkpoint::sequence)
        .containsExactly(other.key(), 10L);
  }

  @Test
  void entriesThatFollowTheNewestManifestAreReplayedUnasked() throws IOException {
    ManifestKey own = ManifestKey.parse(flushed.key()).orElseThrow();
    assertThat(forceTo(List.of(own)))
        .extracting(RegionState::checkpoint, RegionState::nextSequence)
        .containsExactly(flushed, 11L);
  }

  @Test
  void aTopicWaitsThroughRestartsAndThenGoesOnWithoutWhatIsDiscarded() throws IOException {
    ManifestKey manifest = ManifestKey.of(world.cluster(), 0, 3, 2, 2, 6);
    force(List.of(manifest));
    ReplayQuestion question = awaitQuestion();
    cluster.ids().forEach(cluster::restart);
    assertThat(awaitQuestion()).isEqualTo(question);

    cluster.ids().forEach(id -> cluster.host(id).losePower());
    question.answer(world.store(), List.of(0));
    cluster.ids().forEach(cluster::start);
    cluster.awaitReady();
    assertThat(state().checkpoint())
        .isEqualTo(new Checkpoint(2, 10, Origin.ofForcedRecovery(0).name(manifest.key())));
  }

  @Test
  void anAnswerDoesNotCountForOtherEntries() throws IOException {
    ManifestKey manifest = stored(3, 2, 6, new Origin(1, 4, 7));
    var fewer = new ReplayQuestion.Region(0, flushed, manifest.checkpoint(), 9);
    new ReplayQuestion(0, BASELINE_EPOCH, List.of(fewer)).answer(world.store(), List.of(0));
    force(List.of(manifest));
    assertThat(awaitQuestion().regionIds()).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"7, false", "8, true"})
  void aManifestThatMakesUpForADeleteTakesOnlyEntriesFromAfterIt(long delete, boolean mayPrecede)
      throws IOException {
    force(List.of(stored(BASELINE_EPOCH, 50, 2, Origin.ofForcedRecovery(delete))));
    assertThat(awaitQuestion().regions().getFirst().mayPrecedeDelete()).isEqualTo(mayPrecede);
  }

  @Test
  void theControllersDoubtfulEntriesAreDiscardedUnasked() throws IOException {
    int region = world.cluster().controlRegion();
    client.write(client.claim(region), 5, 10);
    ManifestKey snapshot = ManifestKey.of(world.cluster(), region, 1, 1, 1, 2);
    forceTo(List.of(snapshot));
    RegionState state = client.call("its state", done -> client.log.describe(region, done));
    assertThat(state.checkpoint()).isEqualTo(new Checkpoint(1, 5, snapshot.key()));
  }

  @Test
  void theWaiverCoversTheEntriesFromBeforeTheRecoveryAndNoLaterOne() throws IOException {
    assertThat(Waiver.through(world.store(), 0, 0)).isZero();
    forceTo(List.of());
    assertThat(Waiver.through(world.store(), 0, 0)).isEqualTo(10);

    client.write(client.takeOver(0), 2, 10);
    cluster.ids().forEach(cluster::restart);
    cluster.awaitReady();
    assertThat(Waiver.through(world.store(), 0, 0)).isEqualTo(10);
  }

  private long ownClaim() {
    return state().owner().claimOf(2);
  }

  private ManifestKey stored(long epoch, long version, long sequence, Origin origin) {
    ManifestKey key =
        ManifestKey.of(world.cluster(), 0, epoch, version, version, sequence).with(origin);
    world.store().put(key.checkpoint().key(), Slice.EMPTY);
    return key;
  }

  private ReplayQuestion awaitQuestion() throws IOException {
    world.runFor(LogCluster.PATIENCE);
    assertThat(cluster.leaderStatus(0).serving()).isFalse();
    assertThat(cluster.leaderStatus(0).waiting()).contains("regions [0]", "skerry unflushed");
    return Objects.requireNonNull(ReplayQuestion.open(world.store()).get(0));
  }

  private RegionState forceTo(List<ManifestKey> manifests) throws IOException {
    force(manifests);
    cluster.awaitReady();
    return state();
  }

  private void force(List<ManifestKey> manifests) throws IOException {
    world.runFor(Duration.ofSeconds(1));
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    ForcedRecovery.force(
        world.store(), 0, cluster.ids(), () -> new Baseline(BASELINE_EPOCH, manifests));
    cluster.ids().forEach(cluster::start);
  }

  private RegionState state() {
    return client.call("the region's state", done -> client.log.describe(0, done));
  }
}
