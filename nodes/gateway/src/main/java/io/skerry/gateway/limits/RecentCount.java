package io.skerry.gateway.limits;

import java.time.Duration;
import java.util.Arrays;

/** A sum over a window that slides in sixty steps. */
final class RecentCount {
  private static final int STEPS = 60;

  private final long stepNanos;
  private final long[] steps = new long[STEPS];
  private long step;

  RecentCount(Duration window, long nowNanos) {
    stepNanos = window.toNanos() / STEPS;
    step = Math.floorDiv(nowNanos, stepNanos);
  }

  void add(long amount, long nowNanos) {
    advance(nowNanos);
    steps[Math.floorMod(step, STEPS)] += amount;
  }

  long sum(long nowNanos) {
    advance(nowNanos);
    return Math.max(0, Arrays.stream(steps).sum());
  }

  private void advance(long nowNanos) {
    long now = Math.floorDiv(nowNanos, stepNanos);
    for (step = Math.max(step, now - STEPS); step < now; ) {
      steps[Math.floorMod(++step, STEPS)] = 0;
    }
  }
}
