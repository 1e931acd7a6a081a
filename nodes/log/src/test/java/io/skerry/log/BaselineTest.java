package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.log.state.HighWaterMark;
import io.skerry.log.state.Snapshot;
import io.skerry.log.state.TopicRegions;
import io.skerry.log.state.TopicState;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Origin;
import io.skerry.logclient.RegionState;
import io.skerry.logclient.Waiver;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Which of its entries a forced topic keeps. Region 0 is in its second epoch, has ten entries, and
 * has flushed four with delete 7.
 */
class BaselineTest {
  private static final long BASELINE_EPOCH = 100;

  private final LogCluster cluster = LogCluster.small(1);
  private final SimWorld world = cluster.world;
  private final Client client = new Client(cluster, new History(world), "s1");

  @BeforeEach
  void writeAndFlush() {
    client.write(client.claim(0), 4, 10);
    Client.Lease lease = client.claim(0);
    lease.flushesWhenAsked = false;
    Checkpoint flushed = stored(2, 1, 4, new Origin(ownClaim(), 4, 7)).checkpoint();
    client.call("a checkpoint", done -> lease.writer.publish(flushed, () -> done.accept(1)));
    client.write(lease, 6, 10);
  }

  @ParameterizedTest
  @CsvSource({
    "2, true, 4, 2, 6, a flush whose commit it missed",
    "2, false, 4, 2, 10, the same epoch of another process",
    "3, false, 10, 2, 6, a later leader's flush in mid-replay",
    "3, false, 4, 2, 10, a later leader that never had these entries",
    "1, false, 0, 2, 6, a deposed leader's upload",
    "1, false, 0, 3, 10, an earlier epoch that committed what this log did not"
  })
  void aManifestsSequenceCountsOnlyInItsOwnHistory(
      long epoch, boolean ownClaim, long inherited, long version, long expected, String writer)
      throws IOException {
    Origin origin = new Origin(ownClaim ? ownClaim() : 1, inherited, 7);
    ManifestKey manifest = stored(epoch, version, 6, origin);
    assertThat(forceTo(List.of(manifest)).checkpoint())
        .as(writer)
        .isEqualTo(new Checkpoint(version, expected, manifest.key()));
  }

  @ParameterizedTest
  @CsvSource({"7, 4", "8, 10"})
  void aManifestThatMakesUpForADeleteTakesOnlyEntriesFromAfterIt(long delete, long expected)
      throws IOException {
    ManifestKey manifest = stored(BASELINE_EPOCH, 50, 2, Origin.ofForcedRecovery(delete));
    assertThat(forceTo(List.of(manifest)).checkpoint())
        .isEqualTo(new Checkpoint(50, expected, manifest.key()));
  }

  @ParameterizedTest
  @CsvSource({"0, 6", "7, 6", "8, 10"})
  void anEarlierEpochsManifestIsOfAnotherHistoryIfItFinishedADeleteThatTheLogLacks(
      long finished, long expected) throws IOException {
    ManifestKey manifest = stored(1, 2, 6, new Origin(1, 0, 8, finished));
    assertThat(forceTo(List.of(manifest)).checkpoint())
        .isEqualTo(new Checkpoint(2, expected, manifest.key()));
  }

  /** The entries behind one voter's damage may be of another history than the best log. */
  @ParameterizedTest
  @CsvSource({
    "2, true, 4, true",
    "2, false, 4, false",
    "3, false, 10, true",
    "3, false, 4, false",
    "1, false, 0, false"
  })
  void aSalvageIsOfferedOnlyAManifestThatTheLogBeforeItMayHaveLedTo(
      long epoch, boolean ownClaim, long inherited, boolean offered) throws IOException {
    ManifestKey manifest = stored(epoch, 2, 6, new Origin(ownClaim ? ownClaim() : 1, inherited, 7));
    new Baseline(BASELINE_EPOCH, List.of(manifest)).store(world.store(), 0);
    Snapshot initial = Snapshot.initial(world.cluster(), 0);
    List<RegionState> regions = new ArrayList<>(initial.regions());
    regions.set(0, state());
    TopicState log =
        new TopicState(
            TopicRegions.of(world.cluster(), 0),
            new Snapshot(initial.position(), List.of(), initial.membership(), regions));
    assertThat(HighWaterMark.read(world.store(), world.cluster(), 0, true).successors(log))
        .isEqualTo(offered ? List.of(manifest) : List.of());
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

  private RegionState forceTo(List<ManifestKey> manifests) throws IOException {
    world.runFor(Duration.ofSeconds(1));
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    ForcedRecovery.force(
        world.store(), 0, cluster.ids(), () -> new Baseline(BASELINE_EPOCH, manifests));
    cluster.ids().forEach(cluster::start);
    cluster.awaitReady();
    return state();
  }

  private RegionState state() {
    return client.call("the region's state", done -> client.log.describe(0, done));
  }
}
