package io.skerry.base.env;

import java.time.Duration;

/** The timer behind {@link Loop#every}. */
final class RepeatingTimer implements Loop.Timer {
  private final Loop loop;
  private final Duration period;
  private final Runnable task;
  private Loop.Timer next;
  private long dueNanos;

  RepeatingTimer(Loop loop, Duration period, Runnable task) {
    this.loop = loop;
    this.period = period;
    this.task = task;
    dueNanos = loop.nowNanos() + period.toNanos();
    next = loop.about(period, this::fire);
  }

  /** Callers count runs to tell the time, so an early run does not bring the later ones forward. */
  private void fire() {
    long nowNanos = loop.nowNanos();
    long delayNanos = period.toNanos() + Math.max(0, dueNanos - nowNanos);
    dueNanos = nowNanos + delayNanos;
    next = loop.about(Duration.ofNanos(delayNanos), this::fire);
    task.run();
  }

  @Override
  public void cancel() {
    next.cancel();
  }
}
