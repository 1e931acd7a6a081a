package io.skerry.query.fanout;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;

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

  /** Every region has been answered for exactly once. */
  void onComplete();

  void onFailure(QueryException failure);
}
