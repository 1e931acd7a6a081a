package io.skerry.query.protocol;

import java.time.Duration;
import java.util.Arrays;

/**
 * How long work has lately waited for a thread or a core in one process. It is the median of the
 * last few waits, so that a brief pause does not count.
 */
public final class QueueDelay {
  private static final int SAMPLES = 7;

  private final long[] latest = new long[SAMPLES];
  private int next;

  public void record(long nanos) {
    latest[next] = Math.max(0, nanos);
    next = (next + 1) % SAMPLES;
  }

  /** Notes a timer that ran late. It counts for each that would have been due meanwhile. */
  public void recordLateTimer(long lateNanos, Duration period) {
    for (long due = Math.min(SAMPLES, 1 + lateNanos / period.toNanos()); due > 0; due--) {
      record(lateNanos);
    }
  }

  public long micros() {
    long[] sorted = latest.clone();
    Arrays.sort(sorted);
    return sorted[SAMPLES / 2] / 1_000;
  }
}
