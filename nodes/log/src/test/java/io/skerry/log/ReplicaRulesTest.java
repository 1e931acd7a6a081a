package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.raft.Outline;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.raft.Replica;
import io.skerry.log.state.Command;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Membership;
import io.skerry.log.state.Position;
import io.skerry.log.state.Snapshot;
import io.skerry.log.store.DiskReport;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Owner;
import io.skerry.logclient.RegionState;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** One real replica between two scripted peers, for the rules that random faults seldom reach. */
class ReplicaRulesTest {
  private static final long PEERS_TERM = 5;

  private final SimWorld world = new SimWorld(6, SimWorld.spec(1, 1, 3));
  private final SimHost host = world.addHost(Role.LOG, "l1");
  private final Peer second = new Peer("l2");
  private final Peer third = new Peer("l3");
  private LogNode node = host.start(context -> new LogNode(context, LogSettings.tiny()));

  /** Answers recoveries as a replica with an empty log, and otherwise says only what it is told. */
  private final class Peer {
    final SimHost self;
    final Network.Channel<PeerMessage.Envelope> channel;
    final List<PeerMessage> heard = new ArrayList<>();

    /** Whether it acknowledges all that it is sent. */
    boolean following;

    /** Whether it reports gaps from the moment it is sent a voter's removal. */
    boolean leapsAtRemoval;

    boolean hasGaps;

    Peer(String id) {
      self = world.addHost(Role.LOG, id);
      channel = self.start(context -> context.network().open(PeerMessage.PROTOCOL, this::hear));
    }

    private void hear(Address from, PeerMessage.Envelope envelope) {
      heard.add(envelope.body());
      if (envelope.body() instanceof PeerMessage.RecoveryRequest(long nonce)) {
        Snapshot empty = Snapshot.initial(world.cluster(), 0);
        Outline outline =
            new Outline(Position.START, empty.lineage(), new long[empty.regions().size()]);
        send(
            from,
            new PeerMessage.RecoveryResponse(
                nonce,
                1,
                PEERS_TERM,
                Position.START,
                true,
                0,
                Optional.of(outline),
                Optional.empty(),
                true));
      } else if (following && envelope.body() instanceof PeerMessage.AppendEntries asked) {
        hasGaps |=
            leapsAtRemoval
                && asked.entries().stream()
                    .anyMatch(
                        entry ->
                            entry.command() instanceof Command.Configure(Membership next)
                                && next.nominated());
        send(from, acknowledgement(asked, asked.previous().index() + asked.entries().size()));
      }
    }

    private void send(Address to, PeerMessage message) {
      channel.send(to, new PeerMessage.Envelope(self.id(), "l1", 0, message, 0));
    }

    void say(PeerMessage message) {
      self.post(() -> send(host.info().address(), message));
      world.runFor(LogCluster.MOMENT);
    }

    <M extends PeerMessage> M next(Class<M> type) {
      heard.clear();
      world.await(
          type.getName(), LogCluster.PATIENCE, () -> heard.stream().anyMatch(type::isInstance));
      return type.cast(heard.stream().filter(type::isInstance).findFirst().orElseThrow());
    }

    boolean getsVote(long term, Position last) {
      heard.clear();
      say(new PeerMessage.RequestVote(1, term, last));
      return heard.stream()
          .anyMatch(message -> message instanceof PeerMessage.VoteResponse vote && vote.granted());
    }

    PeerMessage.AppendEntries elect() {
      PeerMessage.PreVote preVote = next(PeerMessage.PreVote.class);
      send(host.info().address(), new PeerMessage.VoteResponse(preVote.nonce(), 0, true));
      PeerMessage.RequestVote request = next(PeerMessage.RequestVote.class);
      say(new PeerMessage.VoteResponse(request.nonce(), request.term(), true));
      return next(PeerMessage.AppendEntries.class);
    }

    void acknowledge(PeerMessage.AppendEntries asked, long index) {
      say(acknowledgement(asked, index));
    }

    private PeerMessage acknowledgement(PeerMessage.AppendEntries asked, long index) {
      return new PeerMessage.AppendEntriesResponse(
          asked.term(),
          asked.session(),
          asked.round(),
          1,
          true,
          index,
          index,
          new DiskReport(Long.MAX_VALUE, true),
          false,
          false,
          !hasGaps,
          false,
          false);
    }

    long committedAtLeader() {
      return next(PeerMessage.AppendEntries.class).committed();
    }
  }

  @Test
  void aRecoveredReplicaAbstainsInEveryTermThatItsPeersReported() {
    third.next(PeerMessage.PreVote.class);
    assertThat(second.getsVote(PEERS_TERM, Position.START)).isFalse();
    assertThat(second.getsVote(PEERS_TERM + 1, Position.START)).isTrue();
    assertThat(third.getsVote(PEERS_TERM + 1, Position.START)).isFalse();

    host.losePower();
    node = host.start(context -> new LogNode(context, LogSettings.tiny()));
    third.next(PeerMessage.PreVote.class);
    assertThat(third.getsVote(PEERS_TERM + 1, Position.START)).isFalse();
  }

  @Test
  void aLateAcknowledgementFromBeforeAPeersRestartCommitsNothing() {
    PeerMessage.AppendEntries before = second.elect();
    second.say(new PeerMessage.RecoveryRequest(1));
    second.acknowledge(before, 1);
    assertThat(second.committedAtLeader()).isZero();
    assertThat(node.ready()).isFalse();

    second.acknowledge(second.next(PeerMessage.AppendEntries.class), 1);
    assertThat(second.committedAtLeader()).isEqualTo(1);
  }

  @Test
  void anEarlierTermsEntryIsCommittedOnlyByOneOfTheLeadersOwn() {
    third.next(PeerMessage.PreVote.class);
    List<Entry> earlier = List.of(new Entry(PEERS_TERM, new Command.Noop()));
    third.say(new PeerMessage.AppendEntries(PEERS_TERM, 1, 0, Position.START, 0, 0, true, earlier));
    PeerMessage.AppendEntries asked = second.elect();
    second.acknowledge(asked, 1);
    assertThat(second.committedAtLeader()).isZero();
    second.acknowledge(asked, 2);
    assertThat(second.committedAtLeader()).isEqualTo(2);
  }

  @Test
  void aVotersRemovalIsNotStoredWhileAnotherHasGapsAndCommitsGoOn() throws IOException {
    Peer learner = new Peer("l4");
    learner.following = true;
    second.following = true;
    second.leapsAtRemoval = true;
    second.elect();
    List<NodeInfo> wanted = List.of(host.info(), second.self.info(), learner.self.info());
    host.post(() -> node.reconfigure(0, wanted));
    world.runFor(Duration.ofSeconds(3));
    assertThat(second.hasGaps).isTrue();
    assertThat(storedVoters()).containsExactly("l1", "l2", "l3");
    PeerMessage.AppendEntries heartbeat = second.next(PeerMessage.AppendEntries.class);
    assertThat(heartbeat.committed()).isEqualTo(heartbeat.previous().index());

    second.leapsAtRemoval = false;
    second.hasGaps = false;
    world.runFor(Duration.ofSeconds(1));
    assertThat(storedVoters()).containsExactly("l1", "l2", "l4");
  }

  private List<String> storedVoters() throws IOException {
    return StoredMembership.latest(world.store(), Map.of()).get(0).membership().voters();
  }

  /** The learner may have restarted since, and a learner's recovery tells nobody. */
  @Test
  void whatALearnerAcknowledgedCommitsNothingOnceItIsPromoted() throws IOException {
    second.following = true;
    second.elect();
    world.runFor(Duration.ofSeconds(3));
    assertThat(storedVoters()).containsExactly("l1", "l2");

    second.following = false;
    world
        .addHost(Role.STORAGE, "s1")
        .start(context -> context.network().open(LogMessage.PROTOCOL, (_, _) -> {}))
        .send(host.info().address(), new LogMessage.Claim(0, 1, 0, 0, Owner.NONE));
    world.runFor(LogCluster.MOMENT);
    PeerMessage.AppendEntries asked = third.next(PeerMessage.AppendEntries.class);
    long claimIndex = asked.previous().index();
    assertThat(asked.committed()).isLessThan(claimIndex);
    third.acknowledge(asked, claimIndex);
    world.runFor(Duration.ofMillis(3 * Replica.TICK_MILLIS));
    assertThat(storedVoters()).contains("l3");
    assertThat(third.committedAtLeader()).isLessThan(claimIndex);
  }

  /** A leader could not store a voter's removal while this follower reported gaps. */
  @Test
  void aSnapshotThatNobodyServesLeavesNoGapsOnceTheLogHoldsIt() {
    ByteWriter records = new ByteWriter();
    AppendRecords.write(records, 0, 1, 1, History.entry(0, 1, 1, 10));
    List<Entry> entries =
        List.of(
            new Entry(PEERS_TERM, new Command.Claim(0, 0, Owner.NONE)),
            new Entry(PEERS_TERM, new Command.Records(records.slice())));
    Position end = new Position(PEERS_TERM, 2);
    List<RegionState> regions =
        List.of(new RegionState(1, Owner.NONE, 2, Checkpoint.NONE), RegionState.INITIAL);
    Membership members = Membership.of(1, List.of("l1", "l2", "l3"));
    List<Entry> lost = List.of(new Entry(PEERS_TERM - 1, new Command.Noop()));
    third.next(PeerMessage.PreVote.class);
    third.say(new PeerMessage.AppendEntries(PEERS_TERM, 1, 0, Position.START, 0, 0, true, lost));
    third.say(
        new PeerMessage.InstallSnapshot(
            PEERS_TERM, new Snapshot(end, List.of(), members, regions)));
    assertThat(third.heard).hasAtLeastOneElementOfType(PeerMessage.FetchRegion.class);

    second.say(
        new PeerMessage.AppendEntries(PEERS_TERM + 1, 1, 0, Position.START, 1, 0, true, entries));
    world.runFor(Duration.ofMillis(Replica.TICK_MILLIS));
    second.say(new PeerMessage.AppendEntries(PEERS_TERM + 1, 1, 0, end, 1, 0, false, List.of()));
    assertThat(second.heard.getLast())
        .isInstanceOfSatisfying(
            PeerMessage.AppendEntriesResponse.class,
            answer -> assertThat(answer.complete()).isTrue());
  }

  @Test
  void anEpochIsConfirmedOnlyByARoundThatBeganAfterTheQuestion() {
    PeerMessage.AppendEntries before = second.elect();
    second.acknowledge(before, 1);
    List<LogMessage> answers = new ArrayList<>();
    Network.Channel<LogMessage> client =
        world
            .addHost(Role.STORAGE, "s1")
            .start(
                context ->
                    context
                        .network()
                        .open(LogMessage.PROTOCOL, (_, answer) -> answers.add(answer)));
    client.send(host.info().address(), new LogMessage.Confirm(0, 1, new int[] {0}));
    world.runFor(LogCluster.MOMENT);
    second.acknowledge(before, 1);
    assertThat(answers).containsExactly(new LogMessage.Summons(0));
    answers.clear();

    second.acknowledge(second.next(PeerMessage.AppendEntries.class), 1);
    assertThat(answers).singleElement().isInstanceOf(LogMessage.Confirmed.class);
  }

  @Test
  void anEmptyLearnerElectsNobodyFromBeforeTheStoredMembership() throws IOException {
    host.kill();
    Position committed = new Position(PEERS_TERM, 9);
    Membership members = new Membership(7, List.of("l3", "l4", "l5"), Optional.of("l1"), false);
    new StoredMembership(members, PEERS_TERM, committed, 0, List.of()).store(world.store(), 0);
    node = host.start(context -> new LogNode(context, LogSettings.tiny()));
    world.runFor(Duration.ofSeconds(1));
    assertThat(second.getsVote(PEERS_TERM + 1, new Position(PEERS_TERM, 8))).isFalse();
    assertThat(third.getsVote(PEERS_TERM + 1, committed)).isTrue();
  }

  /** The next leader may not have read the membership that added the learner. */
  @Test
  void aLearnerWhoseLeaderFallsSilentTellsTheVotersToReadTheStore() throws IOException {
    host.kill();
    Membership members = new Membership(7, List.of("l2", "l3", "l4"), Optional.of("l1"), false);
    new StoredMembership(members, PEERS_TERM, Position.START, 0, List.of()).store(world.store(), 0);
    node = host.start(context -> new LogNode(context, LogSettings.tiny()));
    world.runFor(Duration.ofSeconds(1));
    third.heard.clear();
    for (int beat = 0; beat < 10; beat++) {
      second.say(
          new PeerMessage.AppendEntries(PEERS_TERM, 1, 0, Position.START, 0, 0, true, List.of()));
      world.runFor(Duration.ofMillis(3 * Replica.TICK_MILLIS));
    }
    assertThat(second.heard).hasAtLeastOneElementOfType(PeerMessage.AppendEntriesResponse.class);
    assertThat(third.heard).doesNotHaveAnyElementsOfTypes(PeerMessage.MembershipChanged.class);

    world.runFor(Duration.ofSeconds(3));
    assertThat(third.heard).hasAtLeastOneElementOfType(PeerMessage.MembershipChanged.class);
  }
}
