package io.skerry.log.store;

import io.skerry.base.env.Metrics;

/** Counts the reads and scrubs that met damage. */
final class DamageCount {
  private final Metrics.Counter counter;
  private long count;

  DamageCount(Metrics metrics) {
    counter = metrics.counter("skerry_log_damaged_total", "Reads and scrubs that met damage");
  }

  void increment() {
    count++;
    counter.increment();
  }

  long get() {
    return count;
  }
}
