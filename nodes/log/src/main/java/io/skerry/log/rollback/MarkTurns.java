package io.skerry.log.rollback;

import io.skerry.base.env.Loop;
import io.skerry.log.raft.Replica;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Has a node's replicas read their marks a third at a time, those that a topic waits for first.
 *
 * <p>A reading lists all of a topic's manifests, and one replica's is enough for an election. So
 * after a restart of every node, each begins with another third of its topics, and leaves until
 * last those that have found a leader.
 */
public final class MarkTurns {
  private static final int AT_ONCE_MIN = 4;

  /** A reading that hangs holds up the others for no longer. */
  private static final Duration TURN_MAX = Duration.ofSeconds(10);

  private final Loop loop;
  private final LongSupplier topics;
  private final Map<Replica, Runnable> waiting = new LinkedHashMap<>();
  private final Map<Replica, Loop.Timer> reading = new HashMap<>();

  public MarkTurns(Loop loop, LongSupplier topics) {
    this.loop = loop;
    this.topics = topics;
  }

  void await(Replica replica, Runnable onTurn) {
    waiting.put(replica, onTurn);
    // Later, so that the replicas which start together are compared.
    loop.post(this::admit);
  }

  boolean isWaiting(Replica replica) {
    return waiting.containsKey(replica);
  }

  /** Ends the replica's turn, or its wait for one. */
  void leave(Replica replica) {
    waiting.remove(replica);
    Loop.Timer turn = reading.remove(replica);
    if (turn != null) {
      turn.cancel();
      loop.post(this::admit);
    }
  }

  private void admit() {
    while (!waiting.isEmpty() && reading.size() < atOnce()) {
      Replica next = Collections.min(waiting.keySet(), Comparator.comparingInt(MarkTurns::rankOf));
      reading.put(next, loop.after(TURN_MAX, () -> leave(next)));
      Objects.requireNonNull(waiting.remove(next)).run();
    }
  }

  private long atOnce() {
    return Math.max(AT_ONCE_MIN, Math.ceilDiv(topics.getAsLong(), 3));
  }

  private static int rankOf(Replica replica) {
    if (replica.closed() || replica.service() != null) {
      return -1;
    }
    return replica.followed().isPresent()
        ? Integer.MAX_VALUE
        : replica.rankAmong(replica.membership().voters());
  }
}
