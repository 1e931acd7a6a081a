package io.skerry.log.rollback;

import io.skerry.base.Invariant;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.RetriedJob;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.raft.Replica;
import io.skerry.log.state.HighWaterMark;
import io.skerry.log.state.Position;
import io.skerry.log.state.TopicState;
import io.skerry.log.state.WitnessedCommits;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a topic's {@link HighWaterMark} from the store, and keeps it until the replica has reached
 * it. From then on the store is not asked again, until the replica starts anew.
 *
 * <p>A replica that is behind reads it again now and then, since an operator may force the topic on
 * meanwhile.
 */
final class MarkReader {
  static final int TICKS_BETWEEN_READS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(MarkReader.class);

  private sealed interface State {}

  private record Unread() implements State {}

  private record Pending(HighWaterMark mark) implements State {}

  private record Reached() implements State {}

  private record Reading(HighWaterMark mark, List<Position> witnessed) {}

  private final Replica replica;
  private final Consumer<Position> onWitnessed;
  private final MarkTurns turns;
  private final RetriedJob job;
  private State state = new Unread();
  private long baselineEpoch;
  private int ticksUntilReading;
  private boolean failing;

  /** {@code onWitnessed} gets the commits that an earlier leader was found to lack. */
  MarkReader(Replica replica, MarkTurns turns, Consumer<Position> onWitnessed) {
    this.turns = turns;
    this.replica = replica;
    this.onWitnessed = onWitnessed;
    job = new RetriedJob(replica.host().context().loop(), Loop.Pool.IO);
  }

  /** Forgets the mark, and any reading that has begun. */
  void readAnew() {
    state = new Unread();
    read();
  }

  /** Keeps the mark, and reads it again later. Returns false if that was in hand already. */
  boolean readAgainLater() {
    if (ticksUntilReading > 0 || job.isBusy() || turns.isWaiting(replica)) {
      return false;
    }
    ticksUntilReading = TICKS_BETWEEN_READS;
    return true;
  }

  void tick() {
    if (ticksUntilReading > 0 && --ticksUntilReading == 0 && !reached()) {
      read();
    }
  }

  void onReached() {
    Invariant.check(state instanceof Pending, "only a mark that was read can be reached");
    state = new Reached();
    cancel();
  }

  boolean informed() {
    return !(state instanceof Unread);
  }

  boolean reached() {
    return state instanceof Reached;
  }

  /** The mark, if it has been read and is yet to be reached. */
  Optional<HighWaterMark> pending() {
    return state instanceof Pending(HighWaterMark mark) ? Optional.of(mark) : Optional.empty();
  }

  /** What the pending mark has that this state lacks. */
  Optional<String> proofAgainst(TopicState topic) {
    return pending().flatMap(mark -> mark.proofAgainst(topic));
  }

  long baselineEpoch() {
    return baselineEpoch;
  }

  boolean failing() {
    return failing;
  }

  private void read() {
    ticksUntilReading = 0;
    cancel();
    awaitTurn();
  }

  private void cancel() {
    job.cancel();
    turns.leave(replica);
  }

  private void awaitTurn() {
    turns.await(replica, this::attempt);
  }

  private void attempt() {
    if (replica.closed()) {
      turns.leave(replica);
      return;
    }
    NodeContext context = replica.host().context();
    int topic = replica.log().topic();
    StoredMembership stored = replica.stored();
    boolean born = stored != null;
    long forcedTerm = stored == null ? 0 : stored.forcedTerm();
    job.attempt(
        () ->
            new Reading(
                HighWaterMark.read(context.store(), context.cluster(), topic, born, forcedTerm),
                born ? WitnessedCommits.load(context.store(), topic) : List.of()),
        this::onRead,
        (failure, _) -> {
          if (!failing) {
            LOG.warn("topic {} cannot list its manifests: {}", topic, failure.toString());
          }
          failing = true;
          turns.leave(replica);
        },
        this::awaitTurn);
  }

  private void onRead(Reading result) {
    Invariant.check(!reached(), "a mark that was reached is not read again");
    turns.leave(replica);
    failing = false;
    state = new Pending(result.mark);
    baselineEpoch = result.mark.baselineEpoch();
    result.witnessed.forEach(onWitnessed);
  }
}
