package io.skerry.series;

/** What compensated sums are made with. */
public final class Sums {
  private Sums() {}

  /** What rounding lost in {@code left + right}; zero unless the sum is finite. */
  public static double roundingError(double left, double right) {
    double sum = left + right;
    if (!Double.isFinite(sum)) {
      return 0;
    }
    return Math.abs(left) >= Math.abs(right) ? (left - sum) + right : (right - sum) + left;
  }
}
