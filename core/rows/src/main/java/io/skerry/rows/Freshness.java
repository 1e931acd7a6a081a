package io.skerry.rows;

import java.time.Duration;

/**
 * Tells back-fill from a live write, by a sample of its timestamps. The verdict decides only who
 * waits under overload, and never what is stored.
 */
public final class Freshness {
  /** By default an instant query, and so an alert, sees no older point. */
  private static final Duration FRESH = Duration.ofMinutes(5);

  /** A write is live if one point in this many is fresh. */
  private static final int LIVE_DIVISOR = 10;

  private static final int SAMPLED_ROWS = 16;

  private final long freshFromNanos;
  private int sampled;
  private int fresh;

  public Freshness(long wallMillis) {
    freshFromNanos = Duration.ofMillis(wallMillis).minus(FRESH).toNanos();
  }

  /** Samples rows at even distances. */
  public static Freshness of(RoutedRows rows, long wallMillis) {
    var sample = new Freshness(wallMillis);
    int step = Math.ceilDiv(rows.count(), SAMPLED_ROWS) | 1; // Odd, as ages may alternate.
    for (int row = 0; row < rows.count(); row += step) {
      sample.add(rows.nanos(row));
    }
    return sample;
  }

  public void add(long nanos) {
    sampled++;
    fresh += nanos >= freshFromNanos ? 1 : 0;
  }

  public boolean isEmpty() {
    return sampled == 0;
  }

  public boolean isBackFill() {
    return fresh * LIVE_DIVISOR < sampled;
  }
}
