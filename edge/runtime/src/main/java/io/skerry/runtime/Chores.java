package io.skerry.runtime;

import io.skerry.base.env.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The timers behind {@link Loop#about}, which run early if the loop is awake anyway. */
final class Chores {
  private static final int EARLY_DIVISOR = 4;

  private final class Chore implements Loop.Timer {
    final long earliestNanos;
    final Runnable task;
    final Loop.Timer latest;

    Chore(Duration delay, Runnable task) {
      this.task = task;
      earliestNanos = loop.nowNanos() + delay.toNanos() - delay.toNanos() / EARLY_DIVISOR;
      latest = loop.after(delay, this::run);
    }

    void run() {
      cancel();
      task.run();
    }

    @Override
    public void cancel() {
      latest.cancel();
      waiting.remove(this);
    }
  }

  private final Loop loop;

  /** By their earliest moments. A process has a handful. */
  private final List<Chore> waiting = new ArrayList<>();

  Chores(Loop loop) {
    this.loop = loop;
  }

  Loop.Timer add(Duration delay, Runnable task) {
    Chore chore = new Chore(delay, task);
    int place = 0;
    while (place < waiting.size() && waiting.get(place).earliestNanos - chore.earliestNanos <= 0) {
      place++;
    }
    waiting.add(place, chore);
    return chore;
  }

  boolean anyMayRun() {
    return !waiting.isEmpty() && loop.nowNanos() - waiting.getFirst().earliestNanos >= 0;
  }

  void runFirst() {
    waiting.getFirst().run();
  }
}
