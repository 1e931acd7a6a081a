package io.skerry.log.raft;

import io.skerry.log.members.StoredMembership;
import io.skerry.log.state.Position;
import io.skerry.log.store.TopicLog;
import org.jspecify.annotations.Nullable;

/**
 * A replica's votes. They are not stored: after a restart it abstains in every term that its {@link
 * Recovery} heard of.
 */
final class Ballot {
  private final Replica replica;
  private final TopicLog log;
  private long votedTerm;
  private String votedFor = "";

  /** A vote that has been granted, and is sent once its term is durable. */
  private PeerMessage.@Nullable VoteResponse unsent;

  Ballot(Replica replica, TopicLog log) {
    this.replica = replica;
    this.log = log;
  }

  /** Votes for no other replica in the current term. */
  void abstain() {
    votedTerm = log.term();
    votedFor = replica.id();
    unsent = null;
  }

  void onPreVote(String candidate, PeerMessage.PreVote request, boolean inLease) {
    boolean granted = !inLease && request.proposedTerm() > log.term() && upToDate(request.last());
    replica.send(candidate, new PeerMessage.VoteResponse(request.nonce(), log.term(), granted));
  }

  void onRequest(String candidate, PeerMessage.RequestVote request) {
    if (request.term() == log.term()
        && (votedTerm < log.term() || votedFor.equals(candidate))
        && upToDate(request.last())) {
      votedTerm = log.term();
      votedFor = candidate;
      unsent = new PeerMessage.VoteResponse(request.nonce(), log.term(), true);
      onDurable();
    } else {
      replica.send(candidate, new PeerMessage.VoteResponse(request.nonce(), log.term(), false));
    }
  }

  void onDurable() {
    if (unsent != null && log.termDurable()) {
      replica.send(votedFor, unsent);
      unsent = null;
    }
  }

  /**
   * Raft's rule that the candidate's log is as up to date as the voter's. It must also reach the
   * stored position, or a new, empty replica could elect a member that was removed long ago.
   */
  private boolean upToDate(Position last) {
    StoredMembership stored = replica.stored();
    return !last.isBefore(replica.proposals().toMatch())
        && stored != null
        && !last.isBefore(stored.committed());
  }
}
