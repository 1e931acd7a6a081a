package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.log.state.Command;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Patchwork;
import io.skerry.log.state.SalvagedState;
import io.skerry.log.state.Snapshot;
import io.skerry.log.state.TopicRegions;
import io.skerry.log.state.TopicState;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Owner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which records and checkpoints from behind a lost stretch of the log count. */
class SalvagedStateTest {
  private static final ClusterSpec CLUSTER =
      new ClusterSpec("c", 1, List.of(), List.of(List.of("l1", "l2", "l3")));

  @Test
  void aClaimKeepsTheRecordsBeforeItAndFencesThoseAfter() {
    Entry claim = new Entry(1, new Command.Claim(0, 1, Owner.NONE));
    SalvagedState graft = graft(record(1, 3, 1), claim, record(1, 4, 1), record(2, 6, 1));
    assertThat(graft.runs()).map(SalvagedState.Run::from).containsExactly(3L, 6L);
    assertThat(graft.runs()).map(run -> run.entries().size()).containsExactly(2, 2);
    assertThat(graft.snapshot(2).regions().getFirst().nextSequence()).isEqualTo(7);
  }

  @Test
  void noRecordCountsThatALostClaimMayHaveFencedOrThatWasBlanked() {
    SalvagedState graft = graft(record(1, 3, 1), record(2, 4, 1), record(2, 5, 0));
    assertThat(graft.runs()).map(SalvagedState.Run::from).containsExactly(4L);
    assertThat(graft.snapshot(2).regions().getFirst().nextSequence()).isEqualTo(5);
  }

  @Test
  void aRecordThatWasRefusedForAGapDoesNotFollowTheNextOwners() {
    Entry claim = new Entry(1, new Command.Claim(0, 1, Owner.NONE));
    SalvagedState graft = graft(record(1, 3, 1), record(1, 5, 1), claim, record(2, 4, 1));

    assertThat(graft.snapshot(2).regions().getFirst().nextSequence()).isEqualTo(5);
  }

  @Test
  void ofTwoCopiesThatConflictTheOneThatEndsLatestCounts() {
    var winner = List.of(piece(2, 1), piece(5, 3));
    var loser = List.of(piece(1, 1), piece(2, 2), piece(3, 2));

    assertThat(new Patchwork(List.of(loser, winner)).pieces())
        .containsExactly(piece(1, 1), piece(2, 1), piece(5, 3));
  }

  @Test
  void anEarlierOwnersRecordsCountIfTheNextHasCertainlyWrittenNothing() {
    Entry claim = new Entry(1, new Command.Claim(0, 1, Owner.NONE));
    TopicState state = new TopicState(TopicRegions.of(CLUSTER, 0), Snapshot.initial(CLUSTER, 0));
    for (Entry entry :
        List.of(new Entry(1, new Command.Claim(0, 0, Owner.NONE)), record(1, 1, 1), claim)) {
      state.apply(entry, TopicState.Effects.NONE);
    }
    SalvagedState graft = graft(record(1, 1, 1), claim);

    graft.keepThoseStoredBy(state);
    assertThat(graft.runs()).hasSize(1);

    state.apply(record(2, 2, 1), TopicState.Effects.NONE);
    graft.keepThoseStoredBy(state);
    assertThat(graft.runs()).isEmpty();
  }

  private static Patchwork.Piece piece(long index, long term) {
    return new Patchwork.Piece(index, new Entry(term, new Command.Noop()));
  }

  /** A lost claim may have fenced it. */
  @Test
  void noCheckpointCounts() {
    Checkpoint sent = ManifestKey.of(CLUSTER, 0, 1, 1, 1, 3).checkpoint();
    SalvagedState graft = graft(record(1, 3, 1), new Entry(1, new Command.Publish(0, 1, sent)));
    assertThat(graft.snapshot(2).regions().getFirst().checkpoint()).isEqualTo(Checkpoint.NONE);
  }

  private static SalvagedState graft(Entry... entries) {
    return new SalvagedState(
        Snapshot.initial(CLUSTER, 0),
        List.of(0, 1),
        IntStream.range(0, entries.length)
            .mapToObj(at -> new Patchwork.Piece(at + 2, entries[at]))
            .toList());
  }

  private static Entry record(long epoch, long sequence, int content) {
    ByteWriter out = new ByteWriter();
    AppendRecords.write(out, 0, epoch, sequence, Slice.of(new byte[] {(byte) content}));
    return new Entry(1, new Command.Records(out.slice()));
  }
}
