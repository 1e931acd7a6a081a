package io.skerry.query.fanout;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.ReadCost;

/**
 * Hears a read's answer, on the loop. One of the last two calls ends it, unless it is cancelled.
 */
public interface ReadListener {
  /**
   * The next part of the answer. A listener that cannot deal with it at once returns false, and
   * calls {@link Read#consumed} later; the read pauses while too much is outstanding.
   */
  boolean onChunk(Slice chunk);

  /**
   * Comes a few times a second from each node that is slow to answer.
   *
   * @param queued whether the read waits there behind other long ones
   * @param scanNanos the time that the node's threads have spent on it since the last call
   */
  default void onWorking(boolean queued, long scanNanos) {}

  /**
   * A chunk that has been fetched ahead of time, since its storage node is stopping. A listener
   * that moves it out of memory calls {@link Read#setAside}, and so gets more. It returns as {@link
   * #onChunk} does.
   */
  default boolean onSurplus(Slice chunk) {
    return onChunk(chunk);
  }

  /**
   * Whether it has shown no chunk to anyone, so that a region that is cut short need not be fatal.
   */
  default boolean canStartOver() {
    return false;
  }

  /** All chunks so far are void, though still to be consumed. The whole answer follows. */
  default void onStartOver() {}

  /** Comes just before {@link #onComplete}. */
  default void onCost(ReadCost cost) {}

  /** Every region has been answered for exactly once. */
  void onComplete();

  void onFailure(QueryException failure);
}
