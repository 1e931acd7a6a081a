package io.skerry.log.store;

import io.skerry.base.env.Loop;
import java.time.Duration;

/**
 * Runs a task when asked. After a lull it runs at once. Otherwise it averages at most one run an
 * interval, and lingers a little for the rest of a burst, since a run costs about the same whatever
 * it holds. One unused run is saved up, so that a straggler need not wait out a whole interval.
 */
final class Pacer {
  private static final int INTERVALS_PER_LULL = 6;

  private final Loop loop;
  private final long intervalNanos;
  private final Runnable task;
  private final Runnable run = this::run;
  private long lastRunNanos;

  /** The earliest time of the next run. */
  private long allowedNanos;

  private boolean scheduled;

  Pacer(Loop loop, Duration interval, Runnable task) {
    this.loop = loop;
    this.task = task;
    intervalNanos = interval.toNanos();
    lastRunNanos = loop.nowNanos() - INTERVALS_PER_LULL * intervalNanos;
    allowedNanos = lastRunNanos;
  }

  /** Asks for a run, saying whether more work is likely to arrive within moments. */
  void request(boolean moreExpected) {
    if (scheduled) {
      return;
    }
    scheduled = true;
    long sinceNanos = loop.nowNanos() - lastRunNanos;
    boolean linger = moreExpected && sinceNanos < INTERVALS_PER_LULL * intervalNanos;
    long waitNanos = Math.max(allowedNanos - loop.nowNanos(), linger ? intervalNanos * 3 / 8 : 0);
    if (waitNanos > 0) {
      loop.after(Duration.ofNanos(waitNanos), run);
    } else {
      loop.atTurnEnd(run);
    }
  }

  private void run() {
    scheduled = false;
    lastRunNanos = loop.nowNanos();
    allowedNanos = lastRunNanos + Math.max(0, allowedNanos + intervalNanos - lastRunNanos);
    task.run();
  }
}
