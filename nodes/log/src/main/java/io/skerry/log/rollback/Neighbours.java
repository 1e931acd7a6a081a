package io.skerry.log.rollback;

import io.skerry.log.members.Directory;
import io.skerry.log.raft.Replica;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The other topics on a replica's disks, as witnesses. An idle topic has no proof of a rollback,
 * and would go on from the old disks, so that the latest could no longer be put back.
 *
 * <p>A topic is behind only if two of its voters' disks are old. So it counts against each topic
 * that has all of its voters, and against no other.
 */
final class Neighbours {
  /** A neighbour that has its answers, and cannot be judged for this long, is no proof. */
  private static final int PATIENCE_TICKS = 50;

  /** What a replica can tell of its topic's disks. */
  enum Standing {
    SOUND,
    UNKNOWN,

    /** It will know once a voter or the object store answers, and is awaited for that long. */
    PENDING,
    BEHIND
  }

  private final Replica replica;
  private final Supplier<Stream<CrossTopicCheck>> checks;
  private boolean waiting;
  private int ticksWaited;

  Neighbours(Replica replica, Supplier<Stream<CrossTopicCheck>> checks) {
    this.checks = checks;
    this.replica = replica;
  }

  void restart() {
    waiting = false;
    ticksWaited = 0;
  }

  void tick() {
    ticksWaited = waiting ? Math.min(ticksWaited + 1, PATIENCE_TICKS) : 0;
  }

  /** Whether none is behind, and each has been judged or has had its time. */
  boolean allow() {
    waiting = with(Standing.PENDING).isEmpty();
    return waiting
        && with(Standing.BEHIND).isEmpty()
        && (ticksWaited == PATIENCE_TICKS
            || (replica.host().directory().knowsEveryTopic() && with(Standing.UNKNOWN).isEmpty()));
  }

  Optional<Replica> with(Standing standing) {
    Directory directory = replica.host().directory();
    List<String> own = replica.membership().voters();
    return checks
        .get()
        .filter(other -> !other.replica().equals(replica))
        .filter(
            other -> {
              List<String> voters = directory.membership(other.replica().log().topic()).voters();
              return voters.contains(replica.id()) && own.containsAll(voters);
            })
        .filter(other -> other.standing() == standing)
        .map(CrossTopicCheck::replica)
        .findFirst();
  }
}
