package io.skerry.series;

/** What compensated sums are made with. */
public final class Sums {
  private Sums() {}

  /** What rounding lost in {@code left + right}; zero unless the sum is finite. */
  public static double roundingError(double left, double right) {
    double error = lostInSum(left, right);
    return Double.isFinite(error) ? error : 0;
  }

  /** Knuth's form, since a branch on which is larger would follow the noise in the data. */
  public static double lostInSum(double left, double right) {
    double sum = left + right;
    double ofRight = sum - left;
    return (left - (sum - ofRight)) + (right - ofRight);
  }
}
