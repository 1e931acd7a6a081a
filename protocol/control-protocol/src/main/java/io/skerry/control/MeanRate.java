package io.skerry.control;

/**
 * The rate of a running count over about the last ten minutes, which evens out flushes and bursts.
 */
public final class MeanRate {
  private static final double MEMORY_SECONDS = 600;

  private long count;
  private long atNanos;

  // These two decay alike, so the rate of a node that has just started is unbiased.
  private double amount;
  private double seconds;

  /** The count starts at zero. */
  public MeanRate(long nowNanos) {
    atNanos = nowNanos;
  }

  public double perSecond(long nextCount, long nowNanos) {
    double elapsed = (nowNanos - atNanos) / 1e9;
    double kept = StrictMath.exp(-elapsed / MEMORY_SECONDS);
    amount = amount * kept + (double) (nextCount - count);
    seconds = seconds * kept + elapsed;
    count = nextCount;
    atNanos = nowNanos;
    return amount / Math.max(1, seconds);
  }
}
