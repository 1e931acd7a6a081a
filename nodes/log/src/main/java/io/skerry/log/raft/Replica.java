package io.skerry.log.raft;

import io.skerry.base.Invariant;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.Address;
import io.skerry.control.wire.TopicCommit;
import io.skerry.control.wire.TopicStatus;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.state.Membership;
import io.skerry.log.state.Position;
import io.skerry.log.state.Snapshot;
import io.skerry.log.store.TopicLog;
import io.skerry.logclient.RegionState;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in one topic. It deals with what is the same in every {@link Phase}, and passes
 * the rest on.
 */
public final class Replica {
  /** The time between calls of {@link #tick}. */
  public static final int TICK_MILLIS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final int FIRST_TERM_STEPS = 1 << 12;

  private final Host host;
  private final TopicLog log;
  private final long incarnation;
  private final Ballot ballot;
  private final Proposals proposals;
  private final Backfill backfill;
  private final Salvage salvage;

  private final SnapshotRequests snapshotRequests;
  private Guard guard;
  private Function<Leader, Service> services;
  private @Nullable StoredMembership stored;
  private Phase phase;

  /** The last term that it has led since its recovery; 0 if none. */
  private long ledTerm;

  private int failedElections;
  private boolean stopping;
  private boolean termDrawn;

  /** Whether its log has been found to be of its peers' history. Until then it serves no entry. */
  private boolean vouchedFor;

  /** Whether its log has been found to be of another. It then only waits to be closed. */
  private boolean forked;

  /** The version of the log's membership as the last reading of the store ended, and began. */
  private long versionAtReading;

  private long versionBeforeReading;
  private boolean closed;

  /** The host's directory must have been read since any earlier replica of the topic ended. */
  @SuppressWarnings("NullAway.Init")
  public Replica(Host host, TopicLog log) {
    this.host = host;
    this.log = log;
    incarnation = host.context().loop().random().nextLong(1, Long.MAX_VALUE);
    stored = host.directory().stored(log.topic());
    ballot = new Ballot(this, log);
    proposals = new Proposals(log);
    salvage = new Salvage(this, log);
    backfill = new Backfill(this, log, host.context().metrics());
    snapshotRequests = new SnapshotRequests(this);
  }

  /** Comes before any other call. A service is made each time that the replica is elected. */
  public void start(Guard guard, Function<Leader, Service> services) {
    this.guard = guard;
    this.services = services;
    guard.restart();
    phase = new Recovery(this);
    phase.enter();
  }

  public void tick() {
    if (forked) {
      return;
    }
    if (!knowsTheVoters()) {
      host.directory().refresh();
    }
    if (vouchedFor && !(phase instanceof Recovery)) {
      log.setTrusted(true);
    }
    guard.tick();
    phase.tick();
    snapshotRequests.tick(phase);
    backfill.tick();
  }

  public void onRelease() {
    if (phase instanceof Leader leader) {
      leader.onRelease();
    }
  }

  public void onDurable() {
    ballot.onDurable();
    phase.onDurable();
  }

  /** Null unless this replica leads. */
  public @Nullable Service service() {
    return phase instanceof Leader leader ? leader.service() : null;
  }

  Service newService(Leader leader) {
    return services.apply(leader);
  }

  /** The leader that this replica follows. */
  public Optional<String> followed() {
    return Optional.ofNullable(phase instanceof Follower follower ? follower.leader() : null);
  }

  public boolean fitToServe() {
    return stored != null && stored.fitToServe();
  }

  public void onPeerMessage(String from, PeerMessage message) {
    if (forked || (stored != null && stored.forced() && !stored.survivors().contains(from))) {
      return;
    }
    if (message instanceof PeerMessage.Termed termed && termed.term() > log.term()) {
      log.raiseTerm(termed.term());
      if (!(phase instanceof Recovery)) {
        become(Follower.expectant(this));
      }
    }
    switch (message) {
      case PeerMessage.RecoveryRequest(long nonce) -> answerRecovery(from, nonce);
      case PeerMessage.PullEntries pull -> answerPull(from, pull);
      case PeerMessage.PullRemnant(int skipped) -> salvage.serve(from, skipped);
      case PeerMessage.PullRemnantResponse pulled -> salvage.onPulled(from, pulled);
      case PeerMessage.RequestSnapshot _ -> sendSnapshot(from);
      case PeerMessage.InstallSnapshot install -> onSnapshot(from, install);
      case PeerMessage.FetchRegion fetch -> backfill.serve(from, fetch);
      case PeerMessage.FetchRegionResponse fetched -> backfill.onFetched(from, fetched);
      case PeerMessage.FetchQueued(int region) -> backfill.onQueued(region);
      case PeerMessage.LinkTrial trial -> send(from, new PeerMessage.LinkTrialResponse(trial.id()));
      case PeerMessage.LinkTrialResponse(long id) -> host.links().onTrialAnswered(from, id);
      case PeerMessage.MembershipChanged _ -> host.directory().refresh();
      case PeerMessage.PreVote request when !(phase instanceof Recovery) ->
          answerPreVote(from, request);
      case PeerMessage.RequestVote request when !(phase instanceof Recovery) ->
          ballot.onRequest(from, request);
      case PeerMessage.AppendEntries stale when stale.term() < log.term() ->
          send(from, new PeerMessage.VoteResponse(0, log.term(), false));
      default -> phase.onMessage(from, message);
    }
  }

  /** Only a history that is in service, and so commits in this term, displaces another. */
  private void onSnapshot(String from, PeerMessage.InstallSnapshot install) {
    Snapshot snapshot = install.snapshot();
    if (mayBeOfAnotherHistoryThan(snapshot)) {
      giveWay();
    } else if (!snapshot.lineage().divergesFrom(log.state().lineage())) {
      vouchedFor |= phase instanceof Follower && snapshot.position().index() >= log.committed();
      phase.onMessage(from, install);
    } else if (snapshot.position().term() == log.term() && !phase.sources().isEmpty()) {
      giveWay();
    }
  }

  /** Only if the snapshot would count on entries that are here does that matter. */
  private boolean mayBeOfAnotherHistoryThan(Snapshot snapshot) {
    if (!snapshot.lineage().hasForgotten(log.state().applied())) {
      return false;
    }
    List<RegionState> own = log.state().snapshot().regions();
    return IntStream.range(0, own.size())
        .anyMatch(
            place ->
                own.get(place).nextSequence() - 1
                    > snapshot.regions().get(place).checkpoint().sequence());
  }

  void onSameHistory() {
    vouchedFor = true;
  }

  Salvage salvage() {
    return salvage;
  }

  boolean vouchedFor() {
    return vouchedFor;
  }

  /** Ends its part in the topic. The next reading of the directory has its log set aside. */
  void giveWay() {
    forked = true;
    log.setTrusted(false);
    host.directory().refresh();
  }

  public boolean forked() {
    return forked;
  }

  /** The latest membership that it has taken in from the object store; 0 if none. */
  public long storedVersion() {
    return stored == null ? 0 : stored.version();
  }

  private void answerRecovery(String from, long nonce) {
    if (phase instanceof Leader leader) {
      leader.onRestarted(from);
    }
    if (!(phase instanceof Recovery)) {
      guard.onPeerRestarted(from);
    }
    send(
        from,
        new PeerMessage.RecoveryResponse(
            nonce,
            incarnation,
            log.term(),
            log.last(),
            log.whole(),
            storedVersion(),
            Optional.of(Outline.of(log)),
            salvage.reach(),
            backfill.complete() && log.durableIndex() == log.lastIndex()));
    phase.onPeerLost(from);
  }

  private void answerPull(String from, PeerMessage.PullEntries pull) {
    if (pull.outOfRoom()) {
      withdrawOwnEntries();
    }
    Position after = pull.after();
    if (after.index() < log.base().index()) {
      sendSnapshot(from);
      return;
    }
    boolean found = log.contains(after);
    send(
        from,
        new PeerMessage.PullEntriesResponse(
            pull.nonce(),
            incarnation,
            log.term(),
            after,
            found,
            log.committed(),
            log.lastIndex(),
            found ? log.entriesAfter(after.index(), host.settings().pageBytes()) : List.of()));
  }

  /**
   * Gives up what it logged as leader and never committed, since a peer that has no room for that
   * cannot recover, and so cannot vote. Only this process could commit in its term. A later leader
   * cannot have counted its copies, or it would know of a later term.
   */
  private void withdrawOwnEntries() {
    if (phase instanceof Candidate && log.term() == ledTerm) {
      log.withdrawUncommittedOf(ledTerm);
    }
  }

  private void sendSnapshot(String to) {
    send(to, new PeerMessage.InstallSnapshot(log.term(), log.state().snapshot()));
  }

  private boolean inLease() {
    return phase instanceof Follower follower ? follower.inLease() : phase instanceof Leader;
  }

  private void answerPreVote(String from, PeerMessage.PreVote request) {
    if (phase instanceof Follower follower && follower.givesWayToSpares()) {
      return;
    }
    if (host.store().stalled()) {
      // It could sync no vote, and as a learner it would be promoted for having answered.
      return;
    }
    boolean inLease = inLease();
    ballot.onPreVote(from, request, inLease);
    if (!inLease
        && phase instanceof Follower
        && request.last().isBefore(log.last())
        && mayStand()) {
      // The topic has no leader and that peer cannot win, so there is nothing to wait for.
      become(new Candidate(this, false));
    }
  }

  public void onDisconnect(Address peer) {
    for (String member : peers()) {
      if (peer.equals(host.directory().addressOf(member))) {
        if (phase instanceof Leader leader) {
          leader.onDisconnect(member);
        }
        phase.onPeerLost(member);
      }
    }
  }

  /** The directory has been read again, and this node is still a member. */
  public void onDirectoryRead() {
    versionBeforeReading = versionAtReading;
    versionAtReading = log.membership().version();
    StoredMembership before = stored;
    StoredMembership now = host.directory().stored(log.topic());
    if (now == null || (before != null && before.version() == now.version())) {
      return;
    }
    Invariant.check(before == null || before.version() < now.version(), "stored versions rise");
    stored = now;
    if (before != null && now.forcedVersion() > before.version()) {
      vouchedFor = false;
      log.setTrusted(false);
      guard.restart();
    }
    if (before == null || phase instanceof Recovery || now.forcedVersion() > before.version()) {
      backfill.abandonSnapshot();
      become(before == null ? Recovery.afterBirth(this) : new Recovery(this));
      return;
    }
    if (phase instanceof Leader || phase instanceof Candidate) {
      Stream.concat(before.membership().members().stream(), now.membership().members().stream())
          .distinct()
          .filter(member -> !member.equals(id()))
          .forEach(member -> send(member, new PeerMessage.MembershipChanged()));
    }
    phase.onMembershipChanged();
    host.onChange().run();
  }

  /** Tries to put the next membership in the object store. It takes effect once it is read back. */
  void store(StoredMembership next) {
    host.directory().publish(log.topic(), next);
  }

  /** Moves to a peer's committed state. */
  void take(Snapshot snapshot) {
    log.learnFrom(snapshot);
    if (log.committed() < snapshot.position().index()) {
      LOG.info("topic {} jumps from {} to {}", log.topic(), log.last(), snapshot.position());
      log.install(snapshot);
    }
    onCommittedBySnapshot();
  }

  void onCommittedBySnapshot() {
    snapshotRequests.onProgress();
    switch (phase) {
      case Recovery recovery -> recovery.onCommittedBySnapshot();
      case Follower follower -> follower.onCommittedBySnapshot();
      case Candidate _, Leader _ -> Invariant.check(false, "only a follower takes a snapshot");
    }
  }

  public void reconfigure(List<String> voters) {
    if (phase instanceof Leader leader) {
      leader.reconfiguration().want(voters);
    }
  }

  public void transferLeadership(String voter) {
    if (phase instanceof Leader leader) {
      leader.transferLeadership(voter);
    }
  }

  /** Stands for election as if the leader of this term had handed over, but without its help. */
  public void takeLead(long term) {
    if (phase instanceof Follower && log.term() == term && mayStand()) {
      become(new Candidate(this, true));
    }
  }

  /** Stops standing for election, and says whether the lead is still being handed over. */
  public boolean retire() {
    stopping = true;
    return phase instanceof Leader leader && leader.transferLeadershipToAny();
  }

  /** Ends the replica, which is no longer a member. */
  public void close() {
    closed = true;
    phase.leave();
  }

  public boolean ready() {
    return !forked && new ReplicaReport(this, phase).waiting().isEmpty();
  }

  /** The last entry that it knows to be committed. */
  public TopicCommit committed() {
    Position applied = log.state().applied();
    return new TopicCommit(log.topic(), applied.term(), applied.index());
  }

  /** Whether its state is the topic's latest, as far as it knows. */
  public boolean upToDate() {
    return vouchedFor && !forked && phase.waiting().isEmpty();
  }

  /** Whether it is a voter that leads, or has just heard from the leader. */
  public boolean votesUnderLeader() {
    return inLease() && membership().voters().contains(id());
  }

  /** Whether bytes are queueing between this node and a peer, or an owner of a region it leads. */
  public boolean hasBusyLink() {
    return peers().stream().anyMatch(peer -> Silence.busyWith(host, peer))
        || (phase instanceof Leader
            && log.state().ownerAddresses().stream().anyMatch(host.context().network()::busyWith));
  }

  public TopicStatus status() {
    return new ReplicaReport(this, phase).status(orStored(log.state().membership()));
  }

  void become(Phase next) {
    Phase before = phase;
    checkTransition(before, next);
    phase = next;
    ledTerm = next instanceof Leader ? log.term() : next instanceof Recovery ? 0 : ledTerm;
    before.leave();
    host.onChange().run();
    next.enter();
  }

  private void checkTransition(Phase from, Phase to) {
    boolean voter = membership().voters().contains(id());
    switch (to) {
      case Recovery _ -> {}
      case Follower _ -> Invariant.check(log.whole(), "only a recovered replica follows");
      case Candidate _ ->
          Invariant.check(from instanceof Follower && voter, "only a following voter stands");
      case Leader _ -> {
        Invariant.check(from instanceof Candidate && voter, "only a standing voter is elected");
        Invariant.check(log.termDurable(), "a leader's term is durable");
        Invariant.check(log.last().term() < log.term(), "a leader's term has no entries yet");
      }
    }
  }

  public void send(String to, PeerMessage message) {
    Address address = host.directory().addressOf(to);
    if (address == null) {
      host.directory().refresh();
    } else {
      long version = host.directory().version(log.topic());
      host.peers().send(address, new PeerMessage.Envelope(id(), to, log.topic(), message, version));
    }
  }

  /** The membership in force: the later of the log's and the object store's, which wins a tie. */
  public Membership membership() {
    // An added topic's log starts without the founders' names.
    return log.membership().voters().isEmpty() && stored == null
        ? host.directory().founding(log.topic())
        : orStored(log.membership());
  }

  private Membership orStored(Membership logged) {
    return stored != null && stored.version() >= logged.version() ? stored.membership() : logged;
  }

  /** The other nodes with a copy. One that is being removed keeps its own until that is stored. */
  public List<String> peers() {
    List<String> kept = stored == null ? List.of() : stored.membership().members();
    return othersAmong(
        Stream.concat(membership().members().stream(), kept.stream()).distinct().toList());
  }

  public List<String> othersAmong(List<String> nodes) {
    return nodes.stream().filter(node -> !node.equals(id())).toList();
  }

  /** This node's turn, from 0, in an order of the nodes that differs from topic to topic. */
  public int rankAmong(List<String> nodes) {
    return nodes.isEmpty() ? 0 : Math.floorMod(nodes.indexOf(id()) - log.topic(), nodes.size());
  }

  boolean mayStand() {
    return !stopping
        && !forked
        && guard.informed()
        && membership().voters().contains(id())
        && knowsTheVoters();
  }

  /**
   * A replica of a pair recovers without the learner, who may thus never hear that it has a twin.
   * So nobody counts votes under a promotion until it has read the store since.
   */
  private boolean knowsTheVoters() {
    Membership logged = log.membership();
    return stored == null
        || logged.hasVacancy()
        || logged.version() <= Math.max(stored.version(), versionBeforeReading);
  }

  /** How long to wait for votes: longer after each failure, so that slow disks still elect. */
  int electionTicks() {
    int least = 2 << Math.min(failedElections++, 4);
    return least + random().nextInt(least + 1);
  }

  /**
   * The term to stand in. Disks that have all gone back would use their terms again, for other
   * entries. They restart to do so, so the first term after a start with no leader is drawn by lot.
   */
  long nextTerm() {
    long step = termDrawn ? 1 : 1 + random().nextInt(FIRST_TERM_STEPS);
    termDrawn = true;
    return log.term() + step;
  }

  void onLeaderKnown() {
    termDrawn = true;
    failedElections = 0;
    guard.onLeaderKnown();
  }

  void abstain() {
    ballot.abstain();
  }

  public String id() {
    return host.context().self().id();
  }

  public ClusterSpec cluster() {
    return host.context().cluster();
  }

  RandomGenerator random() {
    return host.context().loop().random();
  }

  public Host host() {
    return host;
  }

  public Phase phase() {
    return phase;
  }

  public TopicLog log() {
    return log;
  }

  SnapshotRequests snapshotRequests() {
    return snapshotRequests;
  }

  Guard guard() {
    return guard;
  }

  Proposals proposals() {
    return proposals;
  }

  public Backfill backfill() {
    return backfill;
  }

  public @Nullable StoredMembership stored() {
    return stored;
  }

  long incarnation() {
    return incarnation;
  }

  boolean stopping() {
    return stopping;
  }

  public boolean closed() {
    return closed;
  }
}
