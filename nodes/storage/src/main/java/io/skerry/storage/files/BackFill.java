package io.skerry.storage.files;

import java.time.Duration;

/**
 * Tells whether a region is being filled with old points, by the pace of such flushes. To settle
 * each of them by itself would rewrite the same months again and again.
 */
final class BackFill {
  /** A back-fill has ended after this many times the gap between its last two flushes. */
  private static final int GAPS_AWAITED = 3;

  private static final Duration SHORTEST_WAIT = Duration.ofSeconds(10);
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

  private long flushedNanos;
  private long patienceNanos;

  /** The wait is never longer than a day, which short retention shortens. */
  void onFlush(long nowNanos, Duration day) {
    long longest = Math.min(day.toNanos(), LONGEST_WAIT.toNanos());
    long gap = nowNanos - flushedNanos;
    boolean goesOn = patienceNanos > 0 && gap < longest;
    patienceNanos =
        Math.clamp(
            goesOn ? GAPS_AWAITED * gap : 0,
            Math.min(longest / 2, SHORTEST_WAIT.toNanos()),
            longest);
    flushedNanos = nowNanos;
  }

  /** How much longer it is taken to go on; zero if it has ended. */
  Duration left(long nowNanos) {
    return Duration.ofNanos(Math.clamp(flushedNanos + patienceNanos - nowNanos, 0, patienceNanos));
  }
}
