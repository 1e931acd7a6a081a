package io.skerry.log.raft;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.log.state.Membership;
import io.skerry.log.store.TopicLog;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Steps a leader's topic toward the voters that are wanted. A step is proposed only when the one
 * before is committed and in the object store, which is what lets a recovery know whom to ask.
 */
final class Reconfiguration {
  /** A wish lapses unless it is repeated within this time. */
  private static final int WISH_TICKS = 50;

  private final Replica replica;
  private final Leader leader;
  private final TopicLog log;
  private List<String> wanted = List.of();
  private int wishTicks;

  Reconfiguration(Replica replica, Leader leader) {
    this.replica = replica;
    this.leader = leader;
    log = replica.log();
  }

  void want(List<String> voters) {
    if (voters.size() == ClusterSpec.REPLICAS && Set.copyOf(voters).size() == voters.size()) {
      wanted = voters;
      wishTicks = WISH_TICKS;
    }
  }

  /** Runs each tick. */
  void proceed() {
    if (--wishTicks == 0) {
      wanted = List.of();
    }
    StoredMembership stored = replica.stored();
    Membership current = replica.membership();
    if (stored == null || !leader.established() || leader.transferring()) {
      return;
    }
    if (stored.forced() && current.version() == stored.version()) {
      // Logging the forced voters as an ordinary change ends the waiver on blank disks.
      leader.configure(current.withLearner(Optional.empty()));
    } else if (current.version() == log.state().membership().version()) {
      if (stored.version() < current.version()) {
        StoredMembership next = stored.followedBy(current, log.state().applied());
        replica.host().directory().publish(log.topic(), next);
      } else {
        step(current);
      }
    }
  }

  private void step(Membership current) {
    List<String> voters = current.voters();
    boolean vacancy = voters.size() < ClusterSpec.REPLICAS;
    Optional<String> learner = current.learner();
    if (!wanted.isEmpty() && !learner.map(wanted::contains).orElse(false)) {
      Optional<String> missing = wanted.stream().filter(id -> !voters.contains(id)).findFirst();
      if (!missing.equals(learner)) {
        leader.configure(current.withLearner(missing));
      }
    } else if (learner.isPresent() && leader.inSync(learner.get())) {
      if (current.nominated()) {
        leader.configure(current.promotingLearner());
      } else if (vacancy) {
        leader.configure(current.nominatingLearnerBeside(voters));
      } else if (!wanted.isEmpty()) {
        makeRoom(current);
      }
    }
  }

  /** Removes an unwanted voter, if the two that stay can commit without it. */
  private void makeRoom(Membership current) {
    for (String voter : replica.othersAmong(current.voters())) {
      List<String> staying = current.voters().stream().filter(id -> !id.equals(voter)).toList();
      if (!wanted.contains(voter) && staying.stream().allMatch(leader::inSync)) {
        leader.configure(current.nominatingLearnerBeside(staying));
        return;
      }
    }
    if (!wanted.contains(replica.id())) {
      wanted.forEach(leader::transferLeadership);
    }
  }
}
