package io.skerry.log.rollback;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import io.skerry.log.raft.Replica;
import io.skerry.log.state.Position;
import io.skerry.log.state.ProgressNote;
import io.skerry.log.state.TopicRegions;
import io.skerry.log.state.TopicState;
import io.skerry.logclient.CheckpointNote;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a leader's {@link ProgressNote} when it has changed: every 10 s, and sooner at first, for
 * a cluster that runs only briefly. Another instance does so for its {@link CheckpointNote}, every
 * half second, backing off to 10 s while that fails. Nothing waits for either.
 */
final class ProgressNotes {
  private static final Logger LOG = LoggerFactory.getLogger(ProgressNotes.class);
  private static final int FIRST_INTERVAL_TICKS = 5;
  private static final int LAST_INTERVAL_TICKS = 100;
  private static final int TICKS_TO_COMMIT = 3;

  /** What a leader has to tell the store. One that equals the last is not stored again. */
  interface Note {
    void store(ObjectStore store, int topic) throws IOException;
  }

  private record OfState(ProgressNote note) implements Note {
    @Override
    public void store(ObjectStore store, int topic) throws IOException {
      note.store(store, topic);
    }
  }

  private record OfCheckpoints(CheckpointNote note) implements Note {
    @Override
    public void store(ObjectStore store, int topic) throws IOException {
      note.store(store, CheckpointNote.ofTopic(topic));
    }
  }

  private final Replica replica;
  private final Function<Replica, Note> subject;
  private final int lastIntervalTicks;
  private Note stored;
  private int intervalTicks = FIRST_INTERVAL_TICKS;
  private int ticks;
  private boolean storing;

  private ProgressNotes(
      Replica replica, Function<Replica, Note> subject, Note none, int lastIntervalTicks) {
    this.replica = replica;
    this.subject = subject;
    this.lastIntervalTicks = lastIntervalTicks;
    stored = none;
  }

  static ProgressNotes ofEntries(Replica replica) {
    return new ProgressNotes(
        replica, ProgressNotes::stateOf, new OfState(ProgressNote.NONE), LAST_INTERVAL_TICKS);
  }

  static ProgressNotes ofCheckpoints(Replica replica) {
    return new ProgressNotes(
        replica,
        ProgressNotes::checkpointsOf,
        new OfCheckpoints(CheckpointNote.NONE),
        FIRST_INTERVAL_TICKS);
  }

  /** Has the next note stored at once. */
  void hurry() {
    ticks = intervalTicks;
  }

  /** True once in each period, in time for an entry to be committed before the note is taken. */
  boolean dueSoon() {
    return !storing && ticks == intervalTicks - TICKS_TO_COMMIT;
  }

  /** Whether the note in the store names this position. */
  boolean has(Position position) {
    return stored instanceof OfState(ProgressNote note)
        && note.committed().equals(Optional.of(position));
  }

  void tick() {
    tick(() -> subject.apply(replica));
  }

  private static Note checkpointsOf(Replica replica) {
    return new OfCheckpoints(
        new CheckpointNote(
            TopicRegions.of(replica.host().context().cluster(), replica.log().topic())
                .ids()
                .stream()
                .map(region -> replica.log().state().region(region).checkpoint())
                .filter(checkpoint -> checkpoint.version() > 0)
                .toList()));
  }

  private static Note stateOf(Replica replica) {
    NodeContext context = replica.host().context();
    TopicState state = replica.log().state();
    return new OfState(
        ProgressNote.of(
            state,
            TopicRegions.of(context.cluster(), replica.log().topic()).ids(),
            Optional.of(state.applied())));
  }

  /** Stores this note instead of one of the replica's state. */
  void tick(Supplier<Note> current) {
    if (storing || ++ticks < intervalTicks) {
      return;
    }
    ticks = 0;
    NodeContext context = replica.host().context();
    int topic = replica.log().topic();
    Note note = current.get();
    if (note.equals(stored)) {
      return;
    }
    storing = true;
    context
        .loop()
        .offload(
            Loop.Pool.FETCH,
            () -> {
              note.store(context.store(), topic);
              return note;
            },
            done -> {
              storing = false;
              stored = done;
              intervalTicks = Math.min(intervalTicks + FIRST_INTERVAL_TICKS, lastIntervalTicks);
            },
            failure -> {
              storing = false;
              intervalTicks = Math.min(intervalTicks + FIRST_INTERVAL_TICKS, LAST_INTERVAL_TICKS);
              LOG.debug("topic {} cannot note its progress: {}", topic, failure.toString());
            });
  }
}
