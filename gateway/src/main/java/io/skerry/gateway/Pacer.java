package io.skerry.gateway;

import io.skerry.base.env.Loop;
import java.time.Duration;

/**
 * Chooses when the next tick runs. Every frame and part costs the cluster about the same whatever
 * its size, so the pause after a tick grows with how many it sent: next to nothing after a lone
 * small write, and the longest allowed under load.
 */
final class Pacer {
  private static final long NANOS_PER_FRAME = 250_000;
  private static final long NANOS_PER_PART = 25_000;

  private final Loop loop;
  private final long longestNanos;
  private final Runnable tick;
  private long earliestNanos;
  private boolean armed;

  Pacer(Loop loop, Duration longest, Runnable tick) {
    this.loop = loop;
    this.longestNanos = longest.toNanos();
    this.tick = tick;
    earliestNanos = loop.nowNanos();
  }

  /** Makes sure that a tick is coming. */
  void request() {
    if (armed) {
      return;
    }
    armed = true;
    long waitNanos = earliestNanos - loop.nowNanos();
    if (waitNanos <= 0) {
      loop.atTurnEnd(this::run);
    } else {
      loop.after(Duration.ofNanos(waitNanos), this::run);
    }
  }

  void sent(long nowNanos, int frames, int parts) {
    earliestNanos =
        nowNanos + Math.min(longestNanos, frames * NANOS_PER_FRAME + parts * NANOS_PER_PART);
  }

  private void run() {
    armed = false;
    tick.run();
  }
}
