package io.skerry.log.store;

import io.skerry.base.env.Loop;
import java.time.Duration;

/**
 * Runs a task when asked. After a lull it runs at once. Otherwise it keeps an interval between
 * runs, and lingers a little for the rest of a burst, since a run costs about the same whatever it
 * holds.
 */
final class Pacer {
  private static final int INTERVALS_PER_LULL = 6;

  private final Loop loop;
  private final long intervalNanos;
  private final Runnable task;
  private final Runnable run = this::run;
  private long lastRunNanos;
  private boolean scheduled;

  Pacer(Loop loop, Duration interval, Runnable task) {
    this.loop = loop;
    this.task = task;
    intervalNanos = interval.toNanos();
    lastRunNanos = loop.nowNanos() - INTERVALS_PER_LULL * intervalNanos;
  }

  /** Asks for a run, saying whether more work is likely to arrive within moments. */
  void request(boolean moreExpected) {
    if (scheduled) {
      return;
    }
    scheduled = true;
    long sinceNanos = loop.nowNanos() - lastRunNanos;
    boolean linger = moreExpected && sinceNanos < INTERVALS_PER_LULL * intervalNanos;
    long waitNanos = Math.max(intervalNanos - sinceNanos, linger ? intervalNanos * 3 / 8 : 0);
    if (waitNanos > 0) {
      loop.after(Duration.ofNanos(waitNanos), run);
    } else {
      loop.atTurnEnd(run);
    }
  }

  private void run() {
    scheduled = false;
    lastRunNanos = loop.nowNanos();
    task.run();
  }
}
