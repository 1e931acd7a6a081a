package io.skerry.log.store;

import io.skerry.base.env.Loop;
import java.time.Duration;

/** Runs a task when asked: at once after a lull, and otherwise at most once an interval. */
final class Pacer {
  private final Loop loop;
  private final long intervalNanos;
  private final Runnable task;
  private long lastRunNanos;
  private boolean scheduled;

  Pacer(Loop loop, Duration interval, Runnable task) {
    this.loop = loop;
    this.task = task;
    intervalNanos = interval.toNanos();
    lastRunNanos = loop.nowNanos() - intervalNanos;
  }

  void request() {
    if (scheduled) {
      return;
    }
    scheduled = true;
    long waitNanos = lastRunNanos + intervalNanos - loop.nowNanos();
    if (waitNanos > 0) {
      loop.after(Duration.ofNanos(waitNanos), this::run);
    } else {
      loop.atTurnEnd(this::run);
    }
  }

  private void run() {
    scheduled = false;
    lastRunNanos = loop.nowNanos();
    task.run();
  }
}
