package io.skerry.log.raft;

import io.skerry.base.cluster.NodeInfo;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.state.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a third voter for a {@link Candidate} whose only partner does not answer. It promotes the
 * learner, or if that is silent too, first makes a spare node the learner.
 *
 * <p>This goes through the object store and needs no leader, nor the controller, whose own topic
 * may be the one that is stuck. It is safe whatever the partner is doing, since any two of the
 * three voters include one of the pair, and both of those hold every committed entry.
 */
final class Reinforcement {
  private static final Logger LOG = LoggerFactory.getLogger(Reinforcement.class);

  /** An ordinary election is over sooner. */
  private static final int TICKS_UNTIL_PROMOTION = 3;

  private static final int TICKS_UNTIL_SPARE = 10;

  /** Time for a spare to read the object store, start its replica and answer. */
  private static final int TICKS_PER_SPARE = 40;

  private final Replica replica;
  private final Set<String> spares = new TreeSet<>();
  private boolean learnerAnswered;
  private int ticks;
  private int spareDueAtTick = TICKS_UNTIL_SPARE;

  Reinforcement(Replica replica) {
    this.replica = replica;
  }

  /**
   * Only a learner that answers pre-votes is promoted. One that is still starting would recover as
   * a voter, and wait for the silent partner.
   */
  void onVoteResponse(String from) {
    learnerAnswered |= replica.membership().learner().equals(Optional.of(from));
  }

  void onSpareResponse(String from) {
    spares.add(from);
  }

  void onMembershipChanged() {
    learnerAnswered = false;
    spares.clear();
    spareDueAtTick = ticks + TICKS_PER_SPARE;
  }

  void tick() {
    StoredMembership stored = replica.stored();
    Membership current = replica.membership();
    if (++ticks < TICKS_UNTIL_PROMOTION || stored == null || stored.forced()) {
      return;
    }
    if (current.version() > stored.version()) {
      // A leader logged a change and fell before storing it. Calling it off restores three voters.
      replica.store(stored.reaffirmed());
    } else if (current.isPair() && learnerAnswered) {
      replica.store(stored.changedTo(current.promotingLearner()));
    } else if (current.isPair() && ticks >= spareDueAtTick) {
      recruit(stored, current);
    }
  }

  /** Runs each tick of a leader that has no working partner, and no learner that could be one. */
  void seekLearner(StoredMembership stored, Membership current) {
    if (current.learner().isEmpty() || ++ticks >= spareDueAtTick) {
      // The node may be new.
      replica.host().directory().refresh();
      recruit(stored, current);
    }
  }

  private void recruit(StoredMembership stored, Membership current) {
    List<NodeInfo> outsiders = new ArrayList<>(replica.host().directory().logNodes());
    outsiders.removeIf(node -> current.members().contains(node.id()));
    // Topics start from different nodes, so that they do not all choose the same one.
    Collections.rotate(outsiders, replica.log().topic());
    String ownZone = replica.host().context().self().zone();
    Optional<String> best =
        outsiders.stream()
            .filter(node -> spares.contains(node.id()))
            .min(Comparator.comparing(node -> node.zone().equals(ownZone)))
            .map(NodeInfo::id);
    spares.clear();
    if (best.isPresent()) {
      LOG.info("topic {} lacks a second voter, and takes in {}", replica.log().topic(), best.get());
      replica.store(stored.changedTo(current.withLearner(best)));
    } else {
      outsiders.forEach(node -> replica.send(node.id(), new PeerMessage.SpareRequest()));
    }
  }
}
