package io.skerry.promql.function;

import io.skerry.series.Sums;
import java.util.Arrays;

/** Sums, means and quantiles of runs of values. */
public final class Statistics {
  /** A power of two, so scaling by it is exact, and small enough that no sum overflows. */
  static final double SHRINK = 0x1p-64;

  private Statistics() {}

  /** The compensated sum of the values, each multiplied by {@code scale}. */
  static double sum(double[] values, int from, int to, double scale) {
    double sum = from < to ? 0 + values[from] * scale : 0;
    double lost = 0;
    for (int i = from + 1; i < to; i++) {
      double value = values[i] * scale;
      lost += Sums.lostInSum(sum, value);
      sum += value;
    }
    return Double.isFinite(lost) ? sum + lost : sum;
  }

  static double mean(double[] values, int from, int to) {
    return mean(values, from, to, to - from);
  }

  /** Of so many points, if some of the values are sums of several. */
  static double mean(double[] values, int from, int to, long count) {
    double sum = sum(values, from, to, 1);
    return Double.isFinite(sum) ? sum / count : sum(values, from, to, SHRINK) / count / SHRINK;
  }

  /** The index of the last largest value, or smallest if the sign is -1. NaN only if all are. */
  static int indexOfExtreme(double[] values, int from, int to, int sign) {
    int bestIndex = from;
    double best = sign * values[from];
    for (int i = from + 1; i < to; i++) {
      double value = sign * values[i];
      if (value >= best || Double.isNaN(best)) {
        best = value;
        bestIndex = i;
      }
    }
    return bestIndex;
  }

  /**
   * The value at that index. A branch on each value would follow the noise in the data, so their
   * bits are compared as integers, which misplaces only zeros and NaN.
   */
  static double extreme(double[] values, int from, int to, int sign) {
    long reversal = sign >> 1;
    long best = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      best = Math.max(best, ordered(Double.doubleToRawLongBits(values[i])) ^ reversal);
    }
    double value = Double.longBitsToDouble(ordered(best ^ reversal));
    return Math.abs(value) > 0 ? value : values[indexOfExtreme(values, from, to, sign)];
  }

  /** Turns a float's bits into an integer of the same order, and back. */
  private static long ordered(long bits) {
    return bits ^ (bits >> 63 >>> 1);
  }

  static double variance(double[] values, int from, int to) {
    double mean = 0;
    double squares = 0;
    for (int i = from; i < to; i++) {
      double deviation = values[i] - mean;
      mean += deviation / (i - from + 1);
      squares += deviation * (values[i] - mean);
    }
    return squares / (to - from);
  }

  /** The interpolated quantile, with NaN counted as the smallest value. Reorders the values. */
  public static double quantile(double fraction, double[] values) {
    if (!isFraction(fraction)) {
      return quantileOutOfRange(fraction);
    }
    Arrays.sort(values);
    int nans = 0;
    while (nans < values.length && Double.isNaN(values[values.length - 1 - nans])) {
      nans++;
    }
    double rank = fraction * (values.length - 1);
    int lower = (int) rank;
    int upper = Math.min(values.length - 1, lower + 1);
    double weight = rank - lower;
    if (lower < nans) {
      return Double.NaN;
    }
    // An infinite neighbour times a weight of 0 would be NaN.
    return weight == 0
        ? values[lower - nans]
        : values[lower - nans] * (1 - weight) + values[upper - nans] * weight;
  }

  public static boolean isFraction(double value) {
    return value >= 0 && value <= 1;
  }

  static double quantileOutOfRange(double fraction) {
    return Double.isNaN(fraction) ? Double.NaN : Math.copySign(Double.POSITIVE_INFINITY, fraction);
  }

  static double medianAbsoluteDeviation(double[] values) {
    double median = quantile(0.5, values);
    if (Double.isNaN(values[values.length - 1])) {
      return Double.NaN;
    }
    Arrays.setAll(values, i -> Math.abs(values[i] - median));
    return quantile(0.5, values);
  }
}
