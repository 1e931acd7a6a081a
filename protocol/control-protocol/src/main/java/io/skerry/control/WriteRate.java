package io.skerry.control;

import java.util.Arrays;

/**
 * How fast one region is written, measured so that a short burst, such as a site's backlog, neither
 * moves nor splits it. A plain decaying mean would show the burst for a minute after its end.
 */
final class WriteRate {
  /** Traffic this old counts 1/e as much as the newest. */
  private static final double MEMORY_SECONDS = 15;

  /** A surge is traffic of more than twice the rate so far, and more than this. */
  private static final double SURGE_BYTES_PER_SECOND_MIN = 64 << 10;

  /** A surge counts once it has lasted this long without a break. */
  private static final double UNBROKEN_SECONDS_IGNORED = 10;

  /**
   * Short ones count once they have lasted this long together, as those of senders on a clock do in
   * the end. A few sites of one region that upload one after another stay below it.
   */
  private static final double SURGE_SECONDS_IGNORED = 30;

  /** Surges are forgotten after a calm longer than the usual intervals between reports. */
  private static final double CALM_SECONDS = 70;

  /** They are also forgotten when one comes that is this many times their mean rate. */
  private static final double UNLIKE_TIMES = 8;

  /** A burst must outlast the middle ones to show in all of them. */
  private static final int WINDOWS = 5;

  private static final double WINDOW_SECONDS = 3;

  private long count;
  private long atNanos;

  // These two decay alike, so a region that has just arrived gets an unbiased rate.
  private double bytes;
  private double seconds;

  private double surgeBytes;
  private double surgeSeconds;
  private double unbrokenSurgeSeconds;
  private double calmSeconds;

  /**
   * What lulls have left out of the rate, which the next surge may always make up. Otherwise a
   * region that is written on a clock would lose its rate after each move.
   */
  private double owedBytes;

  /** The rates of the latest windows. */
  private final long[] windows = new long[WINDOWS];

  private int nextWindow;
  private double windowBytes;
  private double windowSeconds;

  /** Starts from a running count of bytes, and from the rate on another node if that is not 0. */
  WriteRate(long count, long inherited, long nowNanos) {
    this.count = count;
    atNanos = nowNanos;
    seconds = inherited > 0 ? MEMORY_SECONDS : 0;
    bytes = (double) inherited * seconds;
  }

  /** The smoothed rate, without short surges. */
  long perSecond() {
    return seconds == 0 ? 0 : Math.round(bytes / seconds);
  }

  /** The rate that it has kept up without a break, for about the last 15 s. */
  long steadyPerSecond() {
    return Arrays.stream(windows).min().orElseThrow();
  }

  void sample(long nextCount, long nowNanos) {
    double added = (double) (nextCount - count);
    double elapsed = (nowNanos - atNanos) / 1e9;
    count = nextCount;
    atNanos = nowNanos;
    if (added < 0) {
      // The count starts again with each epoch.
      bytes = 0;
      seconds = 0;
      return;
    }
    double counted = seconds < WINDOW_SECONDS ? added : withoutSurge(added, elapsed);
    double expected = (double) perSecond() * elapsed;
    owedBytes = calmSeconds > CALM_SECONDS ? 0 : Math.max(0, owedBytes + expected - counted);
    double kept = StrictMath.exp(-elapsed / MEMORY_SECONDS);
    bytes = bytes * kept + counted;
    seconds = seconds * kept + elapsed;
    addToWindow(added, elapsed);
  }

  private double withoutSurge(double added, double elapsed) {
    double usual = bytes / seconds;
    if (added <= Math.max(2 * usual, SURGE_BYTES_PER_SECOND_MIN) * elapsed) {
      calmSeconds += elapsed;
      // A long surge has become the usual rate, and says nothing of the next one.
      if (calmSeconds > CALM_SECONDS || unbrokenSurgeSeconds > UNBROKEN_SECONDS_IGNORED) {
        forgetSurges();
      }
      unbrokenSurgeSeconds = 0;
      return added;
    }
    if (added * surgeSeconds > UNLIKE_TIMES * surgeBytes * elapsed) {
      forgetSurges();
    }
    calmSeconds = 0;
    surgeBytes += added;
    surgeSeconds += elapsed;
    unbrokenSurgeSeconds += elapsed;
    boolean counts =
        surgeSeconds > SURGE_SECONDS_IGNORED || unbrokenSurgeSeconds > UNBROKEN_SECONDS_IGNORED;
    return counts ? added : Math.min(added, usual * elapsed + owedBytes);
  }

  private void forgetSurges() {
    surgeBytes = 0;
    surgeSeconds = 0;
  }

  private void addToWindow(double added, double elapsed) {
    windowBytes += added;
    windowSeconds += elapsed;
    if (Math.round(windowSeconds) >= WINDOW_SECONDS) {
      windows[nextWindow] = Math.round(windowBytes / windowSeconds);
      nextWindow = (nextWindow + 1) % WINDOWS;
      windowBytes = 0;
      windowSeconds = 0;
    }
  }
}
