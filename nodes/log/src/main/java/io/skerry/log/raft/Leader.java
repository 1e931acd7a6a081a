package io.skerry.log.raft;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.log.state.Command;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Membership;
import io.skerry.log.store.DiskReport;
import io.skerry.log.store.LogStore;
import io.skerry.log.store.TopicLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Orders a topic's entries and replicates them, while its own write runs in parallel. */
public final class Leader implements Phase {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  /** Writes pause during a leadership transfer, so one that takes longer than this is given up. */
  private static final int TRANSFER_TICKS = 5;

  /** Over a busy link it must first outlast the backlog, or each try would end in resends. */
  private static final int BUSY_TRANSFER_TICKS = 30;

  /** How long a leader serves nothing for want of the object store, before it hands over. */
  private static final int TICKS_FOR_STORE = 10;

  private final Replica replica;
  private final TopicLog log;
  private final Map<String, Progress> followers = new TreeMap<>();
  private final Service service;
  private final Reconfiguration reconfiguration;
  private long round;

  /** The index of this term's first entry; 0 until the log is found fit to be added to. */
  private long firstIndex;

  /** The voters as of the last change of members. */
  private List<String> voters;

  /** Entries up to here are part of a group commit; later ones wait for the next. */
  private long released;

  private @Nullable Progress transferee;
  private int transferTicks;
  private int ticksWithoutStore;

  Leader(Replica replica) {
    this.replica = replica;
    log = replica.log();
    service = replica.newService(this);
    reconfiguration = new Reconfiguration(replica, this);
    voters = replica.membership().voters();
  }

  @Override
  public void enter() {
    LOG.info("leading topic {} in term {}", log.topic(), log.term());
    replica.host().elections().increment();
    replica.onLeaderKnown();
    replica.guard().onElected();
    trackMembers();
    replica.guard().review(this);
    begin();
    service.onLeading();
  }

  /** An entry of a later term would make a log that is behind look better than the right one. */
  private void begin() {
    if (!begun() && replica.guard().mayLog()) {
      replica.proposals().begin();
      firstIndex = propose(new Command.Noop());
    }
  }

  boolean begun() {
    return firstIndex > 0;
  }

  /** The voters that have yet to sync an entry of this term. */
  List<String> votersNotInTerm() {
    return replica.othersAmong(voters).stream()
        .filter(voter -> progressOf(voter).durable() < firstIndex)
        .toList();
  }

  /** Owners that were turned away while the state was unverified may come back at once. */
  private void reviewHighWaterMark() {
    if (replica.guard().review(this)) {
      service.onOpen();
    }
    begin();
  }

  @Override
  public void leave() {
    LOG.info("no longer leading topic {}", log.topic());
    service.abandon();
  }

  Service service() {
    return service;
  }

  Reconfiguration reconfiguration() {
    return reconfiguration;
  }

  public long round() {
    return round;
  }

  long released() {
    return released;
  }

  /** Whether an entry of this term is committed, so that the state holds all earlier ones. */
  public boolean established() {
    return log.state().applied().term() == log.term();
  }

  public boolean transferring() {
    return transferee != null;
  }

  /** Logs a command and returns its index. */
  public long propose(Command command) {
    if (command instanceof Command.Records(Slice records)) {
      log.appendRecords(records);
    } else {
      log.append(new Entry(log.term(), command));
    }
    return log.lastIndex();
  }

  void configure(Membership next) {
    LOG.info("topic {} changes to {}", log.topic(), next);
    Invariant.check(next.voters().contains(replica.id()), "a leader never removes itself");
    propose(new Command.Configure(next));
    trackMembers();
  }

  @Override
  public void onMembershipChanged() {
    if (replica.membership().voters().contains(replica.id())) {
      trackMembers();
      reconfiguration.onMembershipChanged();
    } else {
      replica.become(Follower.expectant(replica));
    }
  }

  boolean misses(String member) {
    Progress follower = followers.get(member);
    return follower != null && !follower.present();
  }

  Progress progressOf(String member) {
    return Objects.requireNonNull(followers.get(member));
  }

  private void trackMembers() {
    List<String> others = replica.othersAmong(replica.membership().members());
    followers.keySet().retainAll(others);
    // A node that leaves and returns within one term must not meet a session number twice.
    long session = replica.membership().version() << 32;
    others.forEach(id -> followers.computeIfAbsent(id, _ -> new Progress(replica, id, session)));
    List<String> votersBefore = voters;
    voters = replica.membership().voters();
    for (String voter : replica.othersAmong(voters)) {
      if (!votersBefore.contains(voter)) {
        // A learner's recovery tells nobody, so what it acknowledged as one may be gone.
        progressOf(voter).distrust();
      }
    }
  }

  /** Sends the entries that have been gathered. */
  void onRelease() {
    service.onRelease();
    released = log.lastIndex();
    for (Progress follower : followers.values()) {
      follower.sendEntries(this);
    }
  }

  /** Asks the followers whether this is still their leader. */
  public void beginRound() {
    round++;
    followers.values().forEach(follower -> follower.sendHeartbeat(this));
  }

  /** The latest round that a quorum has answered. */
  public long confirmedRound() {
    return reachedByQuorum(round, Progress::round);
  }

  /** The highest value that a quorum of the voters has reached. */
  private long reachedByQuorum(long own, ToLongFunction<Progress> ofFollower) {
    Membership membership = replica.membership();
    long[] values = new long[membership.voters().size()];
    for (int i = 0; i < values.length; i++) {
      String voter = membership.voters().get(i);
      values[i] = voter.equals(replica.id()) ? own : ofFollower.applyAsLong(progressOf(voter));
    }
    Arrays.sort(values);
    return values[values.length - membership.quorum()];
  }

  private boolean holdsForQuorum(boolean own, Predicate<Progress> ofFollower) {
    return reachedByQuorum(own ? 1 : 0, follower -> ofFollower.test(follower) ? 1 : 0) == 1;
  }

  /** Whether a quorum of the disks has {@link DiskReport#plenty}. */
  public boolean quorumHasPlenty() {
    return holdsForQuorum(
        replica.host().store().room().plenty(),
        follower -> follower.present() && follower.room().plenty());
  }

  /** The {@link DiskReport#spareBytes} that a quorum of the disks has, this node's among them. */
  public long spareBytesOnQuorum() {
    long own = replica.host().store().room().spareBytes();
    return Math.min(
        own,
        reachedByQuorum(own, follower -> follower.present() ? follower.room().spareBytes() : 0));
  }

  /** The {@link DiskReport#spareBytes} of the fullest voter's disk, as last heard. */
  public long leastSpareBytes() {
    long least = replica.host().store().room().spareBytes();
    for (Progress follower : followers.values()) {
      if (voters.contains(follower.peer())) {
        least = Math.min(least, follower.reportedSpareBytes());
      }
    }
    return least;
  }

  /** The index up to which every member has the log, so that nobody need keep it in memory. */
  long settled() {
    long settled = log.committed();
    for (Progress follower : followers.values()) {
      settled = Math.min(settled, follower.durable());
    }
    return settled;
  }

  boolean inSync(String member) {
    Progress follower = followers.get(member);
    return follower == null
        ? member.equals(replica.id())
            && replica.backfill().complete()
            && !replica.host().store().stalled()
        : follower.inSync();
  }

  @Override
  public void tick() {
    followers.values().forEach(follower -> follower.tick(this));
    if (!holdsForQuorum(true, Progress::present)) {
      LOG.warn("topic {} has heard from no quorum for a second", log.topic());
      replica.become(Follower.expectant(replica));
      return;
    }
    if (transferee != null
        && ++transferTicks
            > (Silence.busyWith(replica.host(), transferee.peer())
                ? BUSY_TRANSFER_TICKS
                : TRANSFER_TICKS)) {
      transferee = null;
      service.onOpen();
    }
    LogStore store = replica.host().store();
    ticksWithoutStore = replica.guard().lacksStore() ? ticksWithoutStore + 1 : 0;
    if (replica.stopping()
        || ticksWithoutStore > TICKS_FOR_STORE
        || store.failing()
        || store.backlogged()
        || store.stalled()) {
      transferLeadershipToAny();
    } else if (!store.room().plenty()) {
      followers.values().stream()
          .filter(follower -> store.room().shouldPassLeadTo(follower.room()))
          .forEach(follower -> transferLeadership(follower.peer()));
    }
    yieldIfNobodyHasRoom();
    service.tick();
    reviewHighWaterMark();
    if (replica.guard().reached()) {
      reconfiguration.proceed();
    }
    replica.guard().noteProgress(this);
    sendTimeoutNow();
  }

  /**
   * An append that no other voter takes holds up the checkpoints that would make room. A leader
   * cannot take an entry back, so it has the furthest of them elected, which overwrites the entry.
   * That one has no room for it, and the other has none either, is still further behind, or is
   * away. In the last case it takes this replica's own vote: see {@link Proposals}.
   */
  private void yieldIfNobodyHasRoom() {
    List<Progress> others =
        followers.values().stream()
            .filter(follower -> follower.present() && voters.contains(follower.peer()))
            .toList();
    if (others.isEmpty()) {
      return;
    }
    Proposals proposals = replica.proposals();
    Progress furthest = Collections.max(others, Comparator.comparingLong(Progress::durable));
    boolean yields =
        others.size() < replica.membership().quorum()
            ? furthest.reserveSpent() && furthest.durable() >= proposals.binding()
            : others.stream().allMatch(Progress::outOfRoom) || furthest.reserveSpent();
    if (yields) {
      proposals.waive();
      replica.send(furthest.peer(), new PeerMessage.TimeoutNow(log.term()));
    } else if (proposals.wary() && service.uncommitted() == 0 && quorumHasPlenty()) {
      proposals.onQuorumHasPlenty();
    }
  }

  @Override
  public void onMessage(String from, PeerMessage message) {
    Invariant.check(!(message instanceof PeerMessage.AppendEntries), "a term has one leader");
    Progress follower = followers.get(from);
    if (follower != null
        && message instanceof PeerMessage.AppendEntriesResponse answer
        && answer.term() == log.term()) {
      follower.onAnswer(this, answer);
      advance();
    } else if (message instanceof PeerMessage.SpareResponse) {
      reconfiguration.onSpareResponse(from);
    }
  }

  @Override
  public void onDurable() {
    advance();
  }

  private void advance() {
    long reached = reachedByQuorum(log.durableIndex(), Progress::durable);
    if (reached > log.committed() && log.positionAt(reached).term() == log.term()) {
      boolean first = !established();
      log.commit(reached, service);
      if (first) {
        replica.onSameHistory();
        reviewHighWaterMark();
        service.onLeading();
      }
      service.onCommitted();
    }
    log.forget(settled(), replica.host().store().tailShare());
    service.onAnswered();
    sendTimeoutNow();
  }

  /** The follower has restarted, so it may have lost what it acknowledged. */
  void onRestarted(String peer) {
    Progress follower = followers.get(peer);
    if (follower != null) {
      follower.onRestarted();
    }
  }

  void onDisconnect(String peer) {
    Progress follower = followers.get(peer);
    if (follower != null) {
      follower.onDisconnect();
    }
  }

  /** Begins to hand over to some voter, and says whether there is one fit for it. */
  boolean transferLeadershipToAny() {
    List<String> others = new ArrayList<>(replica.othersAmong(voters));
    Collections.rotate(others, log.topic());
    others.forEach(this::transferLeadership);
    return transferring();
  }

  void transferLeadership(String voter) {
    Progress follower = followers.get(voter);
    if (transferee == null
        && follower != null
        && follower.fitToLead()
        && replica.membership().voters().contains(voter)) {
      transferee = follower;
      transferTicks = 0;
      sendTimeoutNow();
    }
  }

  private void sendTimeoutNow() {
    if (transferee != null && transferee.durable() == log.lastIndex()) {
      replica.send(transferee.peer(), new PeerMessage.TimeoutNow(log.term()));
    }
  }

  @Override
  public String waiting() {
    if (begun() && !established()) {
      return "elected, and waiting for a quorum to sync";
    } else if (!replica.guard().reached()) {
      return replica.guard().waiting();
    } else if (replica.fitToServe()) {
      return "";
    } else if (voters.size() == 1) {
      return "it has one replica, and needs a second log node";
    }
    List<String> late = votersNotInTerm();
    return "ending its forced recovery"
        + (late.isEmpty() ? "" : ": no answer from " + String.join(" and ", late));
  }
}
