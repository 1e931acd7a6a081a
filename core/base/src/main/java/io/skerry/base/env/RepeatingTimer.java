package io.skerry.base.env;

import java.time.Duration;

/** The timer behind {@link Loop#every}. */
final class RepeatingTimer implements Loop.Timer {
  private final Loop loop;
  private final Duration period;
  private final Runnable task;
  private Loop.Timer next;

  RepeatingTimer(Loop loop, Duration period, Runnable task) {
    this.loop = loop;
    this.period = period;
    this.task = task;
    next = loop.after(period, this::fire);
  }

  private void fire() {
    next = loop.after(period, this::fire);
    task.run();
  }

  @Override
  public void cancel() {
    next.cancel();
  }
}
