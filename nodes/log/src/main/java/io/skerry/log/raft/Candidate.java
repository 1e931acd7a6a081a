package io.skerry.log.raft;

import io.skerry.log.state.Membership;
import io.skerry.log.store.TopicLog;
import java.util.HashSet;
import java.util.Set;

/** Stands for election: first in a pre-vote, so that a replica that cannot win disturbs nobody. */
final class Candidate implements Phase {
  private static final int TICKS_PER_REFRESH = 20;

  private final Replica replica;
  private final TopicLog log;
  private final boolean invited;
  private final Set<String> votes = new HashSet<>();
  private final Reinforcement reinforcement;
  private long nonce;
  private boolean preVote;
  private boolean asked;
  private int ticksLeft;
  private int ticks;

  /** One that the leader has invited skips the pre-vote. */
  Candidate(Replica replica, boolean invited) {
    this.replica = replica;
    this.invited = invited;
    log = replica.log();
    reinforcement = new Reinforcement(replica);
  }

  @Override
  public void enter() {
    replica.backfill().abandonSnapshot();
    begin(!invited);
  }

  private void begin(boolean asPreVote) {
    preVote = asPreVote;
    nonce = replica.random().nextLong();
    votes.clear();
    asked = false;
    if (!preVote) {
      log.raiseTerm(replica.nextTerm());
      replica.abstain();
      ticksLeft = replica.electionTicks();
    }
    ask();
  }

  private void ask() {
    if (!log.termDurable()) {
      return;
    }
    asked = true;
    Membership membership = replica.membership();
    // A pair's learner is asked only to see whether it could be promoted.
    boolean learnerToo = preVote && membership.isPair();
    for (String peer :
        replica.othersAmong(learnerToo ? membership.members() : membership.voters())) {
      replica.send(
          peer,
          preVote
              ? new PeerMessage.PreVote(nonce, log.term() + 1, log.last())
              : new PeerMessage.RequestVote(nonce, log.term(), log.last()));
    }
    count(replica.id());
  }

  @Override
  public void tick() {
    if (++ticks % TICKS_PER_REFRESH == 0) {
      replica.host().directory().refresh();
    }
    reinforcement.tick();
    if (!preVote && asked && --ticksLeft <= 0) {
      begin(true);
    } else {
      ask();
    }
  }

  @Override
  public void onDurable() {
    if (!asked) {
      ask();
    }
  }

  @Override
  public void onMessage(String from, PeerMessage message) {
    if (message instanceof PeerMessage.VoteResponse vote && vote.nonce() == nonce) {
      reinforcement.onVoteResponse(from);
      if (vote.granted() && replica.membership().voters().contains(from)) {
        count(from);
      }
    } else if (message instanceof PeerMessage.SpareResponse) {
      reinforcement.onSpareResponse(from);
    } else if (message instanceof PeerMessage.AppendEntries) {
      Follower follower = Follower.expectant(replica);
      replica.become(follower);
      follower.onMessage(from, message);
    }
  }

  @Override
  public void onMembershipChanged() {
    reinforcement.onMembershipChanged();
    if (replica.mayStand()) {
      begin(true);
    } else {
      replica.become(Follower.expectant(replica));
    }
  }

  private void count(String voter) {
    votes.add(voter);
    if (votes.size() < replica.membership().quorum()) {
      return;
    }
    if (preVote) {
      begin(false);
    } else {
      replica.become(new Leader(replica));
    }
  }

  @Override
  public String waiting() {
    return "no leader: standing for election";
  }
}
