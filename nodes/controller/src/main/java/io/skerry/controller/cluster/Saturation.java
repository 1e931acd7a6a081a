package io.skerry.controller.cluster;

import io.skerry.controller.process.Ticks;

/** Whether a log node has lately had more entries to send or receive than its links carry. */
public final class Saturation {
  /** A status shows one moment, and a queue empties now and then, as during an election. */
  private static final int MEMORY_TICKS = 5 * Ticks.PER_SECOND;

  private long until;

  public void onStatus(boolean saturated, long now) {
    until = saturated ? now + MEMORY_TICKS : until;
  }

  public boolean holds(long now) {
    return now < until;
  }
}
