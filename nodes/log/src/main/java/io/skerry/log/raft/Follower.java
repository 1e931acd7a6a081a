package io.skerry.log.raft;

import io.skerry.base.Invariant;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Position;
import io.skerry.log.store.DiskSpace;
import io.skerry.log.store.TopicLog;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a leader's entries, acknowledges them once they are synced, and notices its silence. */
final class Follower implements Phase {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

  /** For this long after hearing a leader, a follower helps nobody to depose it. */
  private static final int LEASE_TICKS = 6;

  private static final int MIN_TIMEOUT_TICKS = 8;

  private static final int TICKS_PER_REFRESH = 20;

  /**
   * A declined append that stays uncommitted for this long cannot commit without this replica. Had
   * the other follower declined it too, the leader would by now have had it overwritten.
   */
  private static final int TICKS_UNTIL_BLOCKING = 20;

  /** Time for the leader's partner to stand, find a spare and store it as the learner. */
  private static final int TICKS_FOR_SPARES = 50;

  private final Replica replica;
  private final TopicLog log;
  private final Silence silence;
  private @Nullable String leader;
  private int timeoutTicks;

  private long session;
  private long round;

  /** The index up to which the log is known to be this term's leader's. */
  private long matched;

  private long acknowledged;
  private boolean caughtUp;

  /** The weight of the appends that it last declined for lack of disk space; 0 if none. */
  private long declinedBytes;

  /** For how long it has declined an append that the leader has not committed. */
  private int ticksHoldingUp;

  private long leaderCommitted;

  private Follower(Replica replica, int timeoutTicks) {
    this.replica = replica;
    this.timeoutTicks = timeoutTicks;
    log = replica.log();
    silence = new Silence(replica.host());
  }

  /** A follower that expects a leader to appear. */
  static Follower expectant(Replica replica) {
    return new Follower(replica, MIN_TIMEOUT_TICKS + replica.random().nextInt(4));
  }

  /** Voters stand in an order that differs by topic, which spreads the leaders. */
  static Follower recovered(Replica replica) {
    return new Follower(replica, 3 * replica.rankAmong(replica.membership().voters()));
  }

  @Nullable String leader() {
    return leader;
  }

  boolean inLease() {
    return leader != null
        && silence.ticks() < LEASE_TICKS
        && !replica.host().links().trickles(leader);
  }

  /**
   * A learner that answers a pre-vote is promoted, and a topic with one dead voter and one full one
   * can change its members no more. So one that is short of room lets a spare go first.
   */
  boolean givesWayToSpares() {
    return !replica.host().store().room().plenty()
        && !isVoter()
        && replica.membership().learner().equals(Optional.of(replica.id()))
        && silence.ticks() < TICKS_FOR_SPARES;
  }

  @Override
  public void enter() {
    standIfDue();
  }

  @Override
  public void tick() {
    if (leader != null && wouldLeadFasterThan(leader)) {
      LOG.warn("topic {} stands for election, since the link from {} is slow", log.topic(), leader);
      replica.become(new Candidate(replica, false));
      return;
    }
    ticksHoldingUp = declinedBytes > 0 && leaderCommitted <= matched ? ticksHoldingUp + 1 : 0;
    if (silence.tick(leader) % TICKS_PER_REFRESH == 0) {
      replica.host().directory().refresh();
    }
    if (leaderless() && silence.ticks() % TICKS_PER_REFRESH == 1 && !isVoter()) {
      // A learner asks nobody anything. The leader may still send to its last address, or be a new
      // one that has not read of this learner.
      replica.peers().forEach(peer -> replica.send(peer, new PeerMessage.MembershipChanged()));
    }
    standIfDue();
  }

  /** If the slow link is this node's own, the other follower refuses it. */
  private boolean wouldLeadFasterThan(String present) {
    LinkRates links = replica.host().links();
    return links.trickles(present)
        && caughtUp
        && replica.mayStand()
        && replica.peers().stream()
            .anyMatch(peer -> !peer.equals(present) && links.outpaces(replica, present, peer));
  }

  private boolean leaderless() {
    return leader == null || silence.ticks() >= timeoutTicks;
  }

  private boolean isVoter() {
    return replica.host().directory().membership(log.topic()).voters().contains(replica.id());
  }

  private void standIfDue() {
    if (silence.ticks() >= timeoutTicks && replica.mayStand()) {
      replica.become(new Candidate(replica, false));
    }
  }

  /** The two survivors stand one after the other, so as not to split the vote. */
  @Override
  public void onPeerLost(String peer) {
    if (peer.equals(leader)) {
      leader = null;
      List<String> rest =
          replica.membership().voters().stream().filter(voter -> !voter.equals(peer)).toList();
      silence.end();
      timeoutTicks = 2 * replica.rankAmong(rest);
      standIfDue();
    }
  }

  @Override
  public void onMessage(String from, PeerMessage message) {
    switch (message) {
      case PeerMessage.AppendEntries append -> appendEntries(from, append);
      case PeerMessage.InstallSnapshot install ->
          replica.backfill().onSnapshot(install.snapshot(), from);
      case PeerMessage.TimeoutNow(long term) when term == log.term() && replica.mayStand() ->
          replica.become(new Candidate(replica, true));
      default -> {}
    }
  }

  private void appendEntries(String from, PeerMessage.AppendEntries message) {
    hear(from);
    session = Math.max(session, message.session());
    round = Math.max(round, message.round());
    leaderCommitted = Math.max(leaderCommitted, message.committed());
    Position previous = message.previous();
    if (contradictsWhatIsCommitted(message)) {
      caughtUp = false;
      replica.snapshotRequests().send(List.of(from));
      return;
    }
    if (previous.index() > log.committed() && !log.contains(previous)) {
      caughtUp &= !message.oldest();
      long hint = previous.index() > log.lastIndex() ? log.lastIndex() : log.committed();
      answer(from, message.session(), false, hint);
      if (message.oldest()) {
        replica.snapshotRequests().send(List.of(from));
      }
      return;
    }
    List<Entry> entries = busy() ? List.of() : thoseThatFit(message.entries());
    Invariant.check(message.term() == log.term(), "entries are taken only from this term's leader");
    log.accept(previous.index(), entries);
    matched = Math.max(matched, previous.index() + entries.size());
    log.commit(Math.min(message.committed(), matched), TopicLog.Listener.NONE);
    log.forget(message.settled(), replica.host().store().tailShare());
    caughtUp |= matched >= message.committed();
    if (matched >= log.committed()) {
      replica.onSameHistory();
    }
    if (entries.isEmpty() || outOfRoom() || durable() > acknowledged) {
      answer(from, session, true, matched);
    }
  }

  /** A learner's recovery asks nobody, so this is where it meets another history. */
  private boolean contradictsWhatIsCommitted(PeerMessage.AppendEntries message) {
    Position at = message.previous();
    for (Entry entry : message.entries()) {
      if (at.index() >= log.committed()) {
        break;
      }
      at = new Position(entry.term(), at.index() + 1);
    }
    return log.state().contradicts(at);
  }

  /** The entries before the first write that does not fit. Other kinds may use the reserve. */
  private List<Entry> thoseThatFit(List<Entry> entries) {
    if (entries.isEmpty()) {
      return entries;
    }
    declinedBytes = 0;
    long roomBytes = roomBytes();
    long bytes = 0;
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      bytes += entry.weight();
      if (bytes > roomBytes && !DiskSpace.mayUseReserve(entry.command(), replica.cluster())) {
        declinedBytes = entry.weight();
        return entries.subList(0, i);
      }
    }
    return entries;
  }

  @Override
  public List<String> sources() {
    return leader == null ? List.of() : List.of(leader);
  }

  @Override
  public boolean outOfRoom() {
    return declinedBytes > 0 && declinedBytes > roomBytes();
  }

  private long roomBytes() {
    DiskSpace room = replica.host().store().exactRoom();
    return ticksHoldingUp < TICKS_UNTIL_BLOCKING ? room.forAppends() : room.forBlockingAppends();
  }

  private void hear(String from) {
    Invariant.check(leader == null || leader.equals(from), "a term has one leader");
    silence.end();
    if (leader == null) {
      leader = from;
      List<String> rest =
          replica.membership().voters().stream().filter(voter -> !voter.equals(from)).toList();
      timeoutTicks = MIN_TIMEOUT_TICKS + 2 * replica.rankAmong(rest);
      replica.onLeaderKnown();
    }
  }

  /** Tells the leader at once, while it still has the entries after the snapshot in memory. */
  void onCommittedBySnapshot() {

    if (leader != null) {
      answer(leader, session, false, log.committed());
    }
  }

  @Override
  public void onDurable() {
    if (leader != null && durable() > acknowledged) {
      answer(leader, session, true, matched);
    }
  }

  private long durable() {
    return log.termDurable() ? Math.min(matched, log.durableIndex()) : 0;
  }

  private boolean busy() {
    return replica.host().store().backlogged() || outOfRoom();
  }

  private void answer(String to, long inSession, boolean accepted, long index) {
    if (accepted) {
      acknowledged = durable();
    }
    replica.send(
        to,
        new PeerMessage.AppendEntriesResponse(
            log.term(),
            inSession,
            round,
            replica.incarnation(),
            accepted,
            index,
            durable(),
            replica.host().store().room().report(),
            busy(),
            outOfRoom() && replica.host().store().room().forBlockingAppends() > 0,
            replica.backfill().complete(),
            replica.stopping() || !replica.guard().informed(),
            replica.host().store().stalled()));
  }

  @Override
  public String waiting() {
    if (leaderless()) {
      return "no leader";
    }
    return caughtUp ? "" : "catching up with " + leader;
  }
}
