package io.skerry.log.rollback;

import io.skerry.log.members.StoredMembership;
import io.skerry.log.raft.Leader;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.raft.Recovery;
import io.skerry.log.raft.Replica;
import io.skerry.log.rollback.Neighbours.Standing;
import io.skerry.log.state.TopicState;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets topics judge each other's disks as they start. An idle topic has no proof of its own that it
 * was rolled back, so it waits while its {@link Neighbours} or the {@link OtherTopics} are behind.
 * This class also tells them how its own topic stands.
 */
public final class CrossTopicCheck {
  private final Replica replica;
  private final MarkReader mark;
  private final Witnesses witnesses;
  private final Neighbours neighbours;
  private OtherTopics others;

  /** Whether the topic has been seen to serve since the start, so that its disks passed. */
  private boolean inService;

  /** As judged in this tick, if a neighbour has asked. */
  private @Nullable Standing standing;

  /** {@code checks} gives those of all the replicas on the node. */
  CrossTopicCheck(
      Replica replica,
      MarkReader mark,
      Witnesses witnesses,
      Supplier<Stream<CrossTopicCheck>> checks) {
    this.replica = replica;
    this.mark = mark;
    this.witnesses = witnesses;
    neighbours = new Neighbours(replica, checks);
    others = new OtherTopics(replica);
  }

  Replica replica() {
    return replica;
  }

  void restart() {
    inService = false;
    standing = null;
    neighbours.restart();
    others = new OtherTopics(replica);
  }

  void tick() {
    standing = null;
    neighbours.tick();
    if (heedsOthers()) {
      others.tick();
    }
  }

  void onInService() {
    inService = true;
  }

  void onStandings(String from, PeerMessage.Standings standings) {
    others.onStandings(from, standings);
  }

  /** Whether no other topic keeps this one from serving. */
  boolean allows() {
    return !heedsOthers() || (others.allow() && neighbours.allow());
  }

  Optional<String> waiting() {
    return neighbours
        .with(Standing.PENDING)
        .filter(_ -> heedsOthers())
        .map(other -> "waiting for topic " + other.log().topic() + " to check the same disks");
  }

  /** Only that topic's own nodes can tell a rollback from one old disk beside a late node. */
  private String complaintOfTopic(int topic) {
    List<String> nodes = replica.host().directory().membership(topic).voters();
    return ("it waits for topic %d, whose disks seem old, since its own may be as old. Start each"
            + " of that topic's nodes: %s. If this lasts once they all run, their logs say what"
            + " to do. If it last served from other directories, skerry unflushed exports their"
            + " writes")
        .formatted(topic, String.join(", ", nodes));
  }

  /** Why this topic waits for another, unless it is behind itself. */
  Optional<String> complaint() {
    if (!heedsOthers() || standing() == Standing.BEHIND) {
      return Optional.empty();
    }
    return neighbours
        .with(Standing.BEHIND)
        .map(other -> RollbackGuard.OLD_DISKS + other.log().topic() + RollbackGuard.wayOut(other))
        .or(() -> others.rolledBack().map(this::complaintOfTopic));
  }

  /** An operator who forces a topic has accepted its disks. */
  private boolean heedsOthers() {
    StoredMembership stored = replica.stored();
    return !inService && stored != null && !stored.forced();
  }

  /**
   * A voter that has recovered holds the best log that its topic has, so it can judge the disks
   * without leading. If it merely lags, the leader's entries soon clear it.
   */
  Standing standing() {
    if (standing == null) {
      standing = heedsOthers() ? judge() : Standing.SOUND;
    }
    return standing;
  }

  public boolean sound() {
    return standing() == Standing.SOUND;
  }

  /** Whether the disks have gone back, as opposed to being lost. */
  public boolean rolledBack() {
    return standing() == Standing.BEHIND
        && !(replica.phase() instanceof Recovery recovery && recovery.disksLost());
  }

  /** Whether it awaits another voter, and its own disk lacks what was committed. */
  public boolean behindHere() {
    return standing() == Standing.PENDING
        && replica.log().whole()
        && mark.pending().isPresent()
        && mark.proofAgainst(replica.log().projected()).isPresent();
  }

  private Standing judge() {
    if (replica.phase() instanceof Recovery recovery) {
      if (recovery.awaitsWitness()) {
        return Standing.PENDING;
      }
      return recovery.disksTooOld() ? Standing.BEHIND : Standing.UNKNOWN;
    } else if (!mark.informed()) {
      return mark.malformed() ? Standing.UNKNOWN : Standing.PENDING;
    }
    TopicState state = replica.log().projected();
    if (mark.proofAgainst(state).isPresent()) {
      if (!(replica.phase() instanceof Leader)) {
        mark.readAgainLater();
      }
      return Standing.BEHIND;
    } else if (!witnesses.against(mark.baselineEpoch()).beyond(state).isEmpty()) {
      return Standing.BEHIND;
    }
    return witnesses.allHeard() ? Standing.SOUND : Standing.UNKNOWN;
  }
}
