package io.skerry.control;

import io.skerry.base.env.Loop;

/** Whether this node's loop has lately had to wait long for a core. */
public final class Starvation {
  /** The loop is starved if it waits for more than this share of the time. */
  private static final double WAITING_SHARE = 0.25;

  private final Loop loop;
  private long checkedNanos;
  private long waitedNanos;
  private boolean starved;

  public Starvation(Loop loop) {
    this.loop = loop;
    checkedNanos = loop.nowNanos();
    waitedNanos = loop.coreWaitNanos();
  }

  /** Judges the time since the last call. */
  public void check() {
    long nowNanos = loop.nowNanos();
    long totalNanos = loop.coreWaitNanos();
    starved =
        (double) (totalNanos - waitedNanos) > WAITING_SHARE * (double) (nowNanos - checkedNanos);
    checkedNanos = nowNanos;
    waitedNanos = totalNanos;
  }

  public boolean starved() {
    return starved;
  }
}
