package io.skerry.write;

import io.skerry.base.cluster.NodeContext;

/**
 * The clock by which a storage process keeps {@link Deadline}s: its monotonic one, plus the time
 * that gateways have seen it miss, as on a suspended machine.
 */
public final class DeadlineClock {
  /** A smaller lag fits between a part's deadline and its 504. */
  private static final long LAG_NANOS_MIN = 500_000_000;

  private final NodeContext node;
  private long missedNanos;

  public DeadlineClock(NodeContext node) {
    this.node = node;
  }

  public long nowNanos() {
    return node.loop().nowNanos() + missedNanos;
  }

  /**
   * Catches up with the deadline's sender, and says whether it has passed. One that was meant for
   * another process has, since its clock is unknown.
   */
  public boolean hasPassed(Deadline deadline) {
    if (deadline.incarnation() != node.incarnation()) {
      return true;
    }
    long lagNanos = deadline.sentNanos() - nowNanos();
    if (deadline.sentNanos() != 0 && lagNanos > LAG_NANOS_MIN) {
      missedNanos += lagNanos;
    }
    return nowNanos() - deadline.nanos() >= 0;
  }
}
