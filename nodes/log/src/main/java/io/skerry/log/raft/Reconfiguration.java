package io.skerry.log.raft;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.log.members.Directory;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.state.Membership;
import io.skerry.log.store.TopicLog;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A leader's changes of members: it demotes a voter that is silent or lags, promotes a learner that
 * has caught up, and steps toward the voters that the controller wants.
 *
 * <p>A change that leaves two voters is logged first, and stored once it is committed and both hold
 * the whole log. Any other is stored first, and logged afterwards only to tell the followers. So
 * every voter that can count anywhere is among the stored ones, which is what lets a {@link
 * Recovery} know whom to ask. journal/log-quorum.md has the argument.
 */
final class Reconfiguration {
  /** A wish lapses unless it is repeated within this time. */
  private static final int WISH_TICKS = 50;

  /** A logged change that is not fit to be stored within this time is called off. */
  private static final int TICKS_UNTIL_CALLED_OFF = 20;

  private final Replica replica;
  private final Leader leader;
  private final TopicLog log;
  private final Directory directory;
  private final Reinforcement reinforcement;
  private List<String> wanted = List.of();
  private int wishTicks;
  private int unstoredTicks;

  Reconfiguration(Replica replica, Leader leader) {
    this.replica = replica;
    this.leader = leader;
    log = replica.log();
    directory = replica.host().directory();
    reinforcement = new Reinforcement(replica);
  }

  void onSpareResponse(String from) {
    reinforcement.onSpareResponse(from);
  }

  void onMembershipChanged() {
    reinforcement.onMembershipChanged();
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
    if (stored == null) {
      return;
    }
    Membership current = replica.membership();
    unstoredTicks = current.version() > stored.version() ? unstoredTicks + 1 : 0;
    if (unstoredTicks > 0) {
      storeOrCallOff(stored, current);
    } else if (current.isPair() && learnerInSync(current)) {
      // This needs no commit, so it also helps a leader whose partner takes no entries.
      replica.store(stored.changedTo(current.promotingLearner()));
    } else if (current.isPair() && !stored.forced() && needsStandIn(current)) {
      reinforcement.seekLearner(stored, current);
    } else if (leader.established() && !leader.transferring()) {
      step(stored, current);
    }
  }

  /** A partner whose disk hangs still answers, so no election would bring in a spare. */
  private boolean needsStandIn(Membership pair) {
    return leader.progressOf(pair.votersWithout(replica.id()).getFirst()).stalled()
        && pair.learner()
            .map(leader::progressOf)
            .filter(it -> it.present() && !it.stalled())
            .isEmpty();
  }

  private void storeOrCallOff(StoredMembership stored, Membership logged) {
    directory.refresh();
    if (stored.version() + 1 < logged.version()) {
      return;
    }
    boolean committed = leader.established() && log.state().membership().equals(logged);
    boolean nobodyLeaves = logged.voters().containsAll(stored.membership().voters());
    if (committed && (nobodyLeaves || allInSync(logged.voters()))) {
      replica.store(stored.followedBy(logged, log.state().applied()));
    } else if (unstoredTicks > TICKS_UNTIL_CALLED_OFF && !stored.forced()) {
      replica.store(stored.reaffirmed());
    }
  }

  private void step(StoredMembership stored, Membership current) {
    if (stored.forced()) {
      // Logging the forced voters as an ordinary change ends the waiver on blank disks.
      // From then on a log with no entry since the forced version counts as left out of it.
      if (leader.votersNotInTerm().isEmpty()) {
        leader.configure(current.withLearner(Optional.empty()));
      }
    } else if (!log.membership().equals(current)) {
      leader.configure(current);
    } else if (current.hasVacancy() && learnerInSync(current)) {
      leader.configure(current.promotingLearner());
    } else if (current.voters().size() == 1) {
      findPartner(stored, current);
    } else if (!removeFailedVoter(current) && !wanted.isEmpty()) {
      stepTowardWanted(stored, current);
    }
  }

  /** A lone voter serves nobody, not even the controller that would choose its partners. */
  private void findPartner(StoredMembership stored, Membership current) {
    Optional<Progress> learner = current.learner().map(leader::progressOf);
    if (learner.filter(Progress::present).isEmpty()) {
      reinforcement.seekLearner(stored, current);
    } else if (learner.get().keepsUp() && !replica.backfill().complete()) {
      // It can never fill the gaps that this replica has too.
      leader.configure(current.promotingLearner());
    }
  }

  /** Returns whether one is being removed. */
  private boolean removeFailedVoter(Membership current) {
    for (String voter : replica.othersAmong(current.voters())) {
      Progress progress = leader.progressOf(voter);
      if (!progress.working() && canDoWithout(current, voter) && progress.givenUp()) {
        leader.configure(
            learnerInSync(current) ? current.replacing(voter) : current.demoting(voter));
        return true;
      }
    }
    return false;
  }

  private void stepTowardWanted(StoredMembership stored, Membership current) {
    Optional<String> learner = current.learner();
    if (learner.filter(wanted::contains).isEmpty()) {
      Optional<String> missing =
          wanted.stream().filter(id -> !current.voters().contains(id)).findFirst();
      if (!missing.equals(learner)) {
        replica.store(stored.changedTo(current.withLearner(missing)));
      }
    } else if (learnerInSync(current)) {
      replaceUnwantedVoter(current);
    }
  }

  private void replaceUnwantedVoter(Membership current) {
    for (String voter : replica.othersAmong(current.voters())) {
      if (!wanted.contains(voter) && canDoWithout(current, voter)) {
        leader.configure(current.replacing(voter));
        return;
      }
    }
    if (!wanted.contains(replica.id())) {
      wanted.forEach(leader::transferLeadership);
    }
  }

  /** A pair gets its third voter back only through the object store, so that must take puts. */
  private boolean canDoWithout(Membership current, String voter) {
    return !current.hasVacancy()
        && allInSync(current.votersWithout(voter))
        && directory.mayPublish();
  }

  private boolean allInSync(List<String> members) {
    return members.stream().allMatch(leader::inSync);
  }

  private boolean learnerInSync(Membership current) {
    return current.learner().filter(leader::inSync).isPresent();
  }
}
