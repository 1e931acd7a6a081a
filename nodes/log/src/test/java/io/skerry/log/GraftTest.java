package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.Address;
import io.skerry.log.state.Command;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Graft;
import io.skerry.log.state.Snapshot;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Origin;
import io.skerry.logclient.Owner;
import io.skerry.logclient.RegionState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which records and checkpoints from behind a lost stretch of the log count. */
class GraftTest {
  private static final ClusterSpec CLUSTER =
      new ClusterSpec("c", 1, List.of(), List.of(List.of("l1", "l2", "l3")));
  private static final Owner WRITER = new Owner("s1", 1, new Address("s1", 1));
  private static final Owner OTHER = new Owner("s2", 1, new Address("s2", 1));

  @Test
  void aClaimKeepsTheRecordsBeforeItAndFencesThoseAfter() {
    Entry claim = new Entry(1, new Command.Claim(0, 1, Owner.NONE));
    Graft graft = graft(record(1, 3, 1), claim, record(1, 4, 1), record(2, 6, 1));
    assertThat(graft.runs()).map(Graft.Run::from).containsExactly(3L, 6L);
    assertThat(graft.runs()).map(run -> run.entries().size()).containsExactly(2, 2);
    assertThat(graft.snapshot(2).regions().getFirst().nextSequence()).isEqualTo(7);
  }

  @Test
  void noRecordCountsThatALostClaimMayHaveFencedOrThatWasBlanked() {
    Graft graft = graft(record(1, 3, 1), record(2, 4, 1), record(2, 5, 0));
    assertThat(graft.runs()).map(Graft.Run::from).containsExactly(4L);
    assertThat(graft.snapshot(2).regions().getFirst().nextSequence()).isEqualTo(5);
  }

  @Test
  void aManifestCountsIfItsCheckpointWasSentThoughItsClaimAndEntriesAreLost() {
    ManifestKey manifest = manifest(WRITER, 0);
    RegionState state = over(manifest, publish(manifest), claim(1, OTHER));
    assertThat(state).isEqualTo(new RegionState(2, OTHER, 6, manifest.checkpoint()));
    assertThat(over(manifest, publish(manifest(OTHER, 0)), claim(1, OTHER)).checkpoint())
        .as("another history has used the same key")
        .isEqualTo(Checkpoint.NONE);
  }

  @Test
  void aCheckpointThatTheBaselineDoesNotNameMayHaveBeenFenced() {
    ManifestKey later =
        ManifestKey.of(CLUSTER, 0, 2, 1, 3, 4).with(new Origin(OTHER.claimOf(2), 5, 0));
    assertThat(over(later, record(1, 5, 1), publish(manifest(WRITER, 0))).checkpoint())
        .isEqualTo(Checkpoint.NONE);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 5, 0, true, its checkpoint is lost",
    "false, 5, 0, false, another process wrote it",
    "true, 4, 0, false, its writer may have gone on in another history",
    "true, 5, 7, false, another history may have finished the delete"
  })
  void otherwiseItsWriterMustHaveOwnedTheRegionAndTheLogMustHaveAllThatItHas(
      boolean owned, long last, long finishedDelete, boolean taken, String why) {
    ManifestKey manifest = manifest(WRITER, finishedDelete);
    Entry first = claim(0, owned ? WRITER : OTHER);
    for (Entry end : List.of(claim(1, OTHER), record(2, last + 1, 1))) {
      assertThat(over(manifest, first, record(1, last, 1), end, record(2, 9, 1)).checkpoint())
          .as(why)
          .isEqualTo(taken ? manifest.checkpoint() : Checkpoint.NONE);
    }
  }

  /** A forced recovery cannot tell that a purged delete has reached the region. */
  @Test
  void aDeleteBeyondTheLogsCountsThoughItIsNotKnownToHaveFinished() {
    ManifestKey manifest = manifest(WRITER, 0).with(new Origin(WRITER.claimOf(1), 0, 7));
    assertThat(over(manifest, claim(0, WRITER), record(1, 5, 1), claim(1, OTHER)).checkpoint())
        .as("the log has no checkpoint")
        .isEqualTo(Checkpoint.NONE);
    ManifestKey withoutOrigin = ManifestKey.of(CLUSTER, 0, 1, 2, 2, 4);
    ManifestKey without = withoutOrigin.with(new Origin(WRITER.claimOf(1), 0, 6));
    ManifestKey with = withoutOrigin.with(new Origin(WRITER.claimOf(1), 0, 7));
    for (ManifestKey last : List.of(without, with)) {
      RegionState state =
          over(manifest, claim(0, WRITER), record(1, 5, 1), publish(last), claim(1, OTHER));
      assertThat(state.checkpoint())
          .isEqualTo(last.equals(with) ? manifest.checkpoint() : Checkpoint.NONE);
    }
  }

  /** It is from before a restore or an upgrade, and so may the delete be. */
  @ParameterizedTest
  @CsvSource({"0", "7"})
  void aCheckpointWithNoOriginMayHaveAnyDelete(long finishedDelete) {
    ManifestKey manifest =
        manifest(WRITER, 0).with(new Origin(WRITER.claimOf(1), 0, 7, finishedDelete));
    Entry last = publish(ManifestKey.of(CLUSTER, 0, 1, 2, 2, 4));
    RegionState state = over(manifest, claim(0, WRITER), last, record(1, 5, 1), claim(1, OTHER));
    assertThat(state.checkpoint()).isEqualTo(manifest.checkpoint());
  }

  /** The next owner has finished the delete later in the log, and the store lost its manifest. */
  @ParameterizedTest
  @CsvSource({"0, true", "7, false"})
  void aFencedCheckpointCountsOnlyIfItBringsNoDelete(long delete, boolean taken) {
    ManifestKey manifest = manifest(WRITER, delete);
    ManifestKey lost =
        ManifestKey.of(CLUSTER, 0, 2, 3, 4, 6).with(new Origin(OTHER.claimOf(2), 6, delete));
    assertThat(over(manifest, claim(1, OTHER), publish(lost), publish(manifest)).checkpoint())
        .isEqualTo(taken ? manifest.checkpoint() : Checkpoint.NONE);
  }

  /** Region 0's third, of the first epoch and five entries. */
  private static ManifestKey manifest(Owner writer, long delete) {
    return ManifestKey.of(CLUSTER, 0, 1, 3, 3, 5)
        .with(new Origin(writer.claimOf(1), 0, delete).withFinishedDelete(delete));
  }

  private static RegionState over(ManifestKey manifest, Entry... entries) {
    return graft(List.of(manifest), entries).snapshot(2).regions().getFirst();
  }

  private static Graft graft(Entry... entries) {
    return graft(List.of(), entries);
  }

  private static Graft graft(List<ManifestKey> manifests, Entry... entries) {
    return new Graft(Snapshot.initial(CLUSTER, 0), List.of(0, 1), List.of(entries), manifests);
  }

  private static Entry claim(long expectedEpoch, Owner owner) {
    return new Entry(1, new Command.Claim(0, expectedEpoch, owner));
  }

  private static Entry publish(ManifestKey manifest) {
    return new Entry(1, new Command.Publish(0, manifest.epoch(), manifest.checkpoint()));
  }

  private static Entry record(long epoch, long sequence, int content) {
    ByteWriter out = new ByteWriter();
    AppendRecords.write(out, 0, epoch, sequence, Slice.of(new byte[] {(byte) content}));
    return new Entry(1, new Command.Records(out.slice()));
  }
}
