package io.skerry.log.raft;

import io.skerry.log.state.Entry;
import io.skerry.log.store.DiskReport;
import io.skerry.log.store.LogSettings;
import io.skerry.log.store.TopicLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one follower, and the sending of entries to it. */
final class Progress {
  /** A follower that has been silent for this long counts as away, and as late if it lags by it. */
  private static final int TICKS_UNTIL_AWAY = 10;

  /** A voter that has been silent for this long, or lags by it, is demoted. */
  private static final int TICKS_UNTIL_GIVEN_UP = 20;

  /** A process that runs is connected again, and has answered, by this long after a break. */
  private static final int TICKS_UNTIL_ENDED = 3;

  private static final int TICKS_UNTIL_OUT_OF_ROOM = 10;

  /** By now a follower has tried the last of its reserve too. */
  private static final int TICKS_UNTIL_RESERVE_SPENT = 40;

  private final Replica replica;
  private final TopicLog log;
  private final String peer;
  private final Silence silence;
  private final Lag lag = new Lag();
  private long session;

  /** The incarnation that has answered in this session; 0 if none has. */
  private long incarnation;

  private long sent;
  private long durable;

  /** The highest durable index that it has reported while it had no gaps. */
  private long durableAndComplete;

  private long round;

  /**
   * Raft's probe state: only heartbeats are sent until the follower confirms where its log ends.
   */
  private boolean probing;

  /** Whether entries were sent in this tick. If they are answered, no heartbeat is needed. */
  private boolean streaming;

  private @Nullable DiskReport room;
  private boolean stopping;
  private boolean stalled;
  private boolean disconnected;
  private boolean declining;
  private int decliningTicks;

  Progress(Replica replica, String peer, long session) {
    this.replica = replica;
    this.peer = peer;
    this.session = session;
    log = replica.log();
    silence = new Silence(replica.host());
    sent = log.lastIndex();
  }

  String peer() {
    return peer;
  }

  long durable() {
    return durable;
  }

  long round() {
    return round;
  }

  /**
   * Taken to be like the leader's until the follower has said otherwise. A leader that has had to
   * give up an append hopes for nothing, or it would log the same one as soon as it leads again.
   */
  DiskReport room() {
    if (room != null) {
      return room;
    }
    return replica.proposals().wary()
        ? new DiskReport(0, false)
        : replica.host().store().room().report();
  }

  /**
   * Zero until the follower has answered. Clients resend their whole backlog to a new leader at
   * once, so a hopeful guess could overrun a disk that is nearly full.
   */
  long reportedSpareBytes() {
    return room == null ? 0 : room.spareBytes();
  }

  boolean present() {
    return silence.ticks() < TICKS_UNTIL_AWAY;
  }

  /** Whether it answers, and also syncs what the others commit. */
  boolean working() {
    return present() && !stalled && !ended() && lag.ticks() < TICKS_UNTIL_AWAY;
  }

  boolean givenUp() {
    return stalled || ended() || Math.max(silence.ticks(), lag.ticks()) >= TICKS_UNTIL_GIVEN_UP;
  }

  /** Until it is demoted no other voter can restart without it, so there is no time to lose. */
  private boolean ended() {
    return disconnected && silence.ticks() >= TICKS_UNTIL_ENDED;
  }

  boolean stalled() {
    return stalled;
  }

  /** Whether it has lacked the room for its next append for a while. */
  boolean outOfRoom() {
    return decliningTicks >= TICKS_UNTIL_OUT_OF_ROOM;
  }

  boolean reserveSpent() {
    return decliningTicks >= TICKS_UNTIL_RESERVE_SPENT;
  }

  boolean inSync() {
    return keepsUp() && durableAndComplete == durable;
  }

  /** Whether it takes new entries as they come, though it may have gaps before them. */
  boolean keepsUp() {
    return working() && !probing && durable > 0 && withinAPage();
  }

  private boolean withinAPage() {
    return durable >= log.base().index()
        && log.weightBetween(durable, log.committed()) <= replica.host().settings().pageBytes();
  }

  boolean fitToLead() {
    return inSync() && !stopping && replica.host().store().room().mayPassLeadTo(room());
  }

  void onDisconnect() {
    disconnected = true;
  }

  void onRestarted() {
    disconnected = false;
    distrust();
  }

  /** Voids all that the follower has acknowledged, even in answers that are still on their way. */
  void distrust() {
    session++;
    incarnation = 0;
    durable = 0;
    durableAndComplete = 0;
    probing = true;
  }

  void tick(Leader leader) {
    decliningTicks = declining && present() ? decliningTicks + 1 : 0;
    // One that only lacks room keeps its vote, which is needed to overwrite an append that fits
    // nowhere.
    lag.tick(
        declining ? log.committed() : durable,
        log.committed(),
        !withinAPage() || Silence.busyWith(replica.host(), peer));
    if (silence.tick(peer) > 1 || !streaming) {
      sendHeartbeat(leader);
    }
    streaming = false;
  }

  /**
   * A follower that has missed entries refuses a heartbeat, which is how they come to be resent.
   */
  void sendHeartbeat(Leader leader) {
    send(leader, List.of());
  }

  void sendEntries(Leader leader) {
    LogSettings settings = replica.host().settings();
    probing |= sent < log.base().index();
    while (!probing
        && sent < log.lastIndex()
        && log.weightBetween(durable, sent) < settings.tailBytes() / 2) {
      send(leader, log.entriesAfter(sent, settings.pageBytes()));
      streaming = true;
    }
  }

  private void send(Leader leader, List<Entry> entries) {
    if (sent < log.base().index()) {
      sent = log.base().index();
      probing = true;
    }
    replica.send(
        peer,
        new PeerMessage.AppendEntries(
            log.term(),
            session,
            leader.round(),
            log.positionAt(sent),
            log.committed(),
            leader.settled(),
            sent == log.base().index(),
            entries));
    sent += entries.size();
  }

  void onAnswer(Leader leader, PeerMessage.AppendEntriesResponse answer) {
    silence.end();
    disconnected = false;
    round = Math.max(round, answer.round());
    if (answer.session() != session) {
      return;
    }
    if (incarnation != 0 && incarnation != answer.incarnation()) {
      distrust();
      return;
    }
    incarnation = answer.incarnation();
    room = answer.room();
    stopping = answer.stopping();
    stalled = answer.stalled();
    declining = answer.declining();
    durable = Math.max(durable, answer.durable());
    if (answer.complete()) {
      durableAndComplete = Math.max(durableAndComplete, answer.durable());
    }
    if (!answer.accepted()) {
      stepBack(leader, answer.matched());
    } else if (answer.busy()) {
      probing = true;
    } else if (probing && answer.matched() >= sent) {
      probing = false;
      sent = answer.matched();
      sendEntries(leader);
    } else if (sent < leader.released()) {
      sendEntries(leader);
    }
  }

  private void stepBack(Leader leader, long hint) {
    long before = sent;
    boolean wasProbing = probing;
    session++;
    probing = true;
    sent = Math.clamp(Math.max(hint, durable), log.base().index(), log.lastIndex());
    if (!wasProbing || sent != before) {
      sendHeartbeat(leader);
    }
  }
}
