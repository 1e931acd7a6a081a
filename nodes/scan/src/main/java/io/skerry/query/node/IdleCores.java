package io.skerry.query.node;

import io.skerry.base.env.Loop;

/**
 * Tells whether the node's cores have room for more threads of long scans. They have while neither
 * the loop, which takes writes, nor a short scan has lately waited for one. So it needs no count of
 * cores, and sees other processes too. Used on the loop.
 */
final class IdleCores {
  private static final long SAMPLE_NANOS = 50_000_000;

  /** The loop may wait for a core for one part in so many. */
  private static final int LOOP_WAIT_ONE_IN = 25;

  private static final long SLICE_WAIT_NANOS_MAX = 1_000_000;

  /** Each new try costs writes and small reads a little, until its first sample. */
  private static final long REST_NANOS = 500_000_000;

  private final Loop loop;
  private long sampledNanos;
  private long coreWaitNanos;
  private long busyUntilNanos;

  IdleCores(Loop loop) {
    this.loop = loop;
    sampledNanos = loop.nowNanos();
    coreWaitNanos = loop.coreWaitNanos();
    busyUntilNanos = sampledNanos;
  }

  boolean any() {
    long now = loop.nowNanos();
    if (now - sampledNanos >= SAMPLE_NANOS) {
      long waitedNanos = loop.coreWaitNanos() - coreWaitNanos;
      if (waitedNanos * LOOP_WAIT_ONE_IN > now - sampledNanos) {
        busyUntilNanos = now + REST_NANOS;
      }
      coreWaitNanos += waitedNanos;
      sampledNanos = now;
    }
    return now - busyUntilNanos >= 0;
  }

  /** Notes how long a short slice's thread took to start. */
  void onShortSlice(long waitNanos) {
    if (waitNanos > SLICE_WAIT_NANOS_MAX) {
      busyUntilNanos = loop.nowNanos() + REST_NANOS;
    }
  }
}
