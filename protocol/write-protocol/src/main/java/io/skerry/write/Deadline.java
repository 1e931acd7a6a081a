package io.skerry.write;

import io.skerry.base.cluster.NodeContext;

/**
 * A moment on one storage process's own monotonic clock, after which it must not log a part. It
 * comes before the gateway gives the part up, so a write that was answered as in doubt cannot land
 * behind one that was sent later. See {@link NodeClock}.
 */
public record Deadline(long incarnation, long nanos) {
  /** A deadline that was meant for another process has passed, since its clock is unknown. */
  public boolean hasPassed(NodeContext node) {
    return incarnation != node.incarnation() || node.loop().nowNanos() - nanos >= 0;
  }
}
