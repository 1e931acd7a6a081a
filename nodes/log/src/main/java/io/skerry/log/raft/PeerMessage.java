package io.skerry.log.raft;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Tag;
import io.skerry.base.env.Protocol;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Patchwork;
import io.skerry.log.state.Position;
import io.skerry.log.state.Snapshot;
import io.skerry.log.store.DiskReport;
import java.util.List;
import java.util.Optional;

/** What the replicas of a topic say to each other. */
public sealed interface PeerMessage {
  Protocol<Envelope> PROTOCOL = Protocol.of(2, Envelope.class);

  /**
   * A message with its ends named by id, since an address may pass to another node.
   *
   * @param storedVersion the topic's latest membership that the sender has read from the object
   *     store; 0 if none
   */
  record Envelope(String from, String to, int topic, PeerMessage body, long storedVersion) {}

  /** A message that tells its sender's term. A receiver with a lower term takes it on. */
  sealed interface Termed extends PeerMessage {
    long term();
  }

  /**
   * The leader's entries, or with none its heartbeat.
   *
   * @param session rises whenever the leader ceases to trust this follower's earlier answers
   * @param round the latest round of confirmation that the leader has begun
   * @param settled the index up to which every member has the log
   * @param oldest whether the leader holds no entry before these
   */
  @Tag(1)
  record AppendEntries(
      long term,
      long session,
      long round,
      Position previous,
      long committed,
      long settled,
      boolean oldest,
      List<Entry> entries)
      implements Termed {}

  /**
   * A follower's answer.
   *
   * @param matched if accepted, the index up to which its log is the leader's; otherwise an index
   *     to try next
   * @param durable the index up to which its log is the leader's and is synced
   * @param busy whether it takes no entries for now
   * @param declining whether its disk lacks room for the next append, but has some for other
   *     entries
   * @param complete whether it holds every unflushed entry that its state implies
   * @param stopping whether it would not stand: its process is ending, or must first read the store
   * @param stalled whether its disk has finished no write for seconds
   */
  @Tag(2)
  record AppendEntriesResponse(
      long term,
      long session,
      long round,
      long incarnation,
      boolean accepted,
      long matched,
      long durable,
      DiskReport room,
      boolean busy,
      boolean declining,
      boolean complete,
      boolean stopping,
      boolean stalled)
      implements Termed {}

  /** Asks whether a vote for the term would be granted, and changes nothing. */
  @Tag(3)
  record PreVote(long nonce, long proposedTerm, Position last) implements PeerMessage {}

  /** Sent only once the candidate has synced the term, so that it can tell a voter that forgets. */
  @Tag(4)
  record RequestVote(long nonce, long term, Position last) implements Termed {}

  /** The answer to either request. */
  @Tag(5)
  record VoteResponse(long nonce, long term, boolean granted) implements Termed {}

  /** From a leader to a follower with its whole log: stand for election now. */
  @Tag(6)
  record TimeoutNow(long term) implements Termed {}

  /** From a follower that times its link to another. */
  @Tag(7)
  record LinkTrial(long id, Slice padding) implements PeerMessage {}

  /** The trial has arrived whole. */
  @Tag(8)
  record LinkTrialResponse(long id) implements PeerMessage {}

  /** From a replica that has just started. A leader stops counting its earlier acknowledgements. */
  @Tag(10)
  record RecoveryRequest(long nonce) implements PeerMessage {}

  /**
   * Where a replica stands, recovering or not.
   *
   * @param whole false if its disk is new or known to have lost entries
   * @param storedVersion the latest membership that it has seen in the object store
   * @param outline always present; a record that a message has gained is optional
   * @param remnant see {@link Salvage#reach}
   * @param holdsAll whether its disk has every unflushed entry up to {@code last}. After a snapshot
   *     it has yet to fetch them
   */
  @Tag(11)
  record RecoveryResponse(
      long nonce,
      long incarnation,
      long term,
      Position last,
      boolean whole,
      long storedVersion,
      Optional<Outline> outline,
      Optional<Position> remnant,
      boolean holdsAll)
      implements PeerMessage {}

  /**
   * From a recovering replica to the peer with the best log: send what follows this position.
   *
   * @param outOfRoom whether the last answer did not fit on its disk
   */
  @Tag(12)
  record PullEntries(long nonce, Position after, boolean outOfRoom) implements PeerMessage {}

  /**
   * The entries that were pulled.
   *
   * @param found false if the log does not hold the position
   */
  @Tag(13)
  record PullEntriesResponse(
      long nonce,
      long incarnation,
      long term,
      Position after,
      boolean found,
      long committed,
      long lastIndex,
      List<Entry> entries)
      implements Termed {}

  /** From the voter that makes a {@link Salvage}: send your remnant, but for so many pieces. */
  @Tag(14)
  record PullRemnant(int skipped) implements PeerMessage {}

  /** The next pieces of the sender's remnant, or none at its end. */
  @Tag(15)
  record PullRemnantResponse(long incarnation, int skipped, List<Patchwork.Piece> pieces)
      implements PeerMessage {}

  /** From a replica that is behind the entries that its peer still holds. */
  @Tag(20)
  record RequestSnapshot() implements PeerMessage {}

  /** The sender's committed state. */
  @Tag(21)
  record InstallSnapshot(long term, Snapshot snapshot) implements Termed {}

  /** Asks any replica for committed entries of one region. */
  @Tag(22)
  record FetchRegion(int region, long from, long until, int maxBytes) implements PeerMessage {}

  /**
   * Some of the entries asked for, or none.
   *
   * @param floor a sequence that a committed checkpoint covers
   */
  @Tag(23)
  record FetchRegionResponse(int region, long from, long floor, Slice entries)
      implements PeerMessage {}

  /** The fetch waits in a queue that moves, so there is no need to ask again or elsewhere. */
  @Tag(24)
  record FetchQueued(int region) implements PeerMessage {}

  /** A hint that the object store has a new membership. */
  @Tag(30)
  record MembershipChanged() implements PeerMessage {}

  /** From a topic that has lost its quorum to a node that is no member: could you become one? */
  @Tag(31)
  record SpareRequest() implements PeerMessage {}

  /** The sender is running, and has room for another replica. */
  @Tag(32)
  record SpareResponse() implements PeerMessage {}
}
