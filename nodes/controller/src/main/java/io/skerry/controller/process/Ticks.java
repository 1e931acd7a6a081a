package io.skerry.controller.process;

import java.time.Duration;

/**
 * The controller's only measure of time: a count of its own timer's runs. It stands still while the
 * process is paused or starved, so the controller never blames others for its own silence.
 */
public final class Ticks {
  public static final Duration PERIOD = Duration.ofMillis(100);
  public static final int PER_SECOND = 10;

  private long now;

  public static long of(Duration duration) {
    return Math.max(1, duration.dividedBy(PERIOD));
  }

  public void advance() {
    now++;
  }

  public long now() {
    return now;
  }

  public long since(long tick) {
    return now - tick;
  }

  /** Whether this is one tick in every {@code period}. */
  public boolean every(int period) {
    return now % period == 0;
  }
}
