package io.skerry.log.store;

import io.skerry.base.env.Metrics;

/** Counts the damage that a start, reads and scrubs met. */
final class DamageCount {
  private final Metrics.Counter counter;
  private long count;

  DamageCount(Metrics metrics, int atStart) {
    counter =
        metrics.counter(
            "skerry_log_damaged_total", "Damage met at the start, by reads and by scrubs");
    counter.add(atStart);
  }

  void increment() {
    count++;
    counter.increment();
  }

  long get() {
    return count;
  }
}
