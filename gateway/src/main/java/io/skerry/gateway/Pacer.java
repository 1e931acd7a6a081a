package io.skerry.gateway;

import io.skerry.base.env.Loop;
import java.time.Duration;

/**
 * Chooses when the next tick runs. Whatever it carries, a tick costs the cluster a chain of
 * wake-ups, sends and syncs on every node it reaches, so ticks are spaced out whenever there is
 * something to gather. A lone sender that waits for each answer gains nothing by that, and its
 * writes go at once.
 */
final class Pacer {
  /** For this many periods after two writes overlapped, more are expected to. */
  private static final int BUSY_PERIODS = 10;

  private final Loop loop;
  private final long periodNanos;
  private final Runnable tick;
  private long busyUntilNanos;
  private long earliestNanos;
  private boolean armed;

  Pacer(Loop loop, Duration period, Runnable tick) {
    this.loop = loop;
    this.periodNanos = period.toNanos();
    this.tick = tick;
    earliestNanos = loop.nowNanos();
    busyUntilNanos = earliestNanos;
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

  void ticked(long nowNanos, long openWrites) {
    if (openWrites > 1) {
      busyUntilNanos = nowNanos + BUSY_PERIODS * periodNanos;
    }
    earliestNanos = nowNanos - busyUntilNanos < 0 ? nowNanos + periodNanos : nowNanos;
  }

  private void run() {
    armed = false;
    tick.run();
  }
}
