package io.skerry.write;

import io.skerry.base.cluster.NodeContext;

/**
 * The clock by which a storage process keeps {@link Deadline}s: its monotonic one, plus the time
 * that gateways have seen it miss, as on a suspended machine.
 *
 * <p>A gateway cannot see what the clock missed before its first reading. So once it writes, the
 * others must have read the clock since then, or send their parts again.
 */
public final class DeadlineClock {
  /** A smaller lag fits between a part's deadline and its 504. */
  private static final long LAG_NANOS_MIN = 500_000_000;

  private final NodeContext node;
  private long missedNanos;

  /** The latest of the gateways' first readings. */
  private long metNanos;

  public DeadlineClock(NodeContext node) {
    this.node = node;
    metNanos = node.loop().nowNanos();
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
    if (lagNanos > LAG_NANOS_MIN) {
      missedNanos += lagNanos;
    }
    // A gateway of 0.8.0 names no readings.
    if (deadline.lastReadNanos() != 0) {
      if (deadline.firstReadNanos() - metNanos > 0) {
        metNanos = deadline.firstReadNanos();
      }
      if (deadline.lastReadNanos() - metNanos < 0) {
        return true;
      }
    }
    return nowNanos() - deadline.nanos() >= 0;
  }
}
