package io.skerry.controller;

import java.time.Duration;

/**
 * The controller's only measure of time: a count of its own timer's runs. It stands still while the
 * process is paused or starved, so the controller never blames others for its own silence.
 */
final class Ticks {
  static final Duration PERIOD = Duration.ofMillis(100);
  static final int PER_SECOND = 10;

  private long now;

  static long of(Duration duration) {
    return Math.max(1, duration.dividedBy(PERIOD));
  }

  void advance() {
    now++;
  }

  long now() {
    return now;
  }

  long since(long tick) {
    return now - tick;
  }

  /** Whether this is one tick in every {@code period}. */
  boolean every(int period) {
    return now % period == 0;
  }
}
