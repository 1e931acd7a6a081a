package io.skerry.bench.answers;

/**
 * What a value may be, given that some writes were under way during the read.
 *
 * @param certain whether there must be a value at all
 */
record Bounds(double low, double high, boolean certain) {
  /** Sums are taken in different orders. */
  private static final double TOLERANCE = 1e-10;

  boolean admits(double value) {
    return value >= low - slack(low) && value <= high + slack(high);
  }

  boolean isCertainlyBelow(double threshold) {
    return certain && high + slack(high) < threshold;
  }

  private static double slack(double bound) {
    return TOLERANCE * (1 + Math.abs(bound));
  }

  /** Gathers values, each within bounds and perhaps absent, to give the bounds of an aggregate. */
  static final class Aggregate {
    private int count;
    private int certainCount;
    private double lowSum;
    private double highSum;
    private double lowest = Double.POSITIVE_INFINITY;
    private double highest = Double.NEGATIVE_INFINITY;
    private double lowestCertainHigh = Double.POSITIVE_INFINITY;
    private double highestCertainLow = Double.NEGATIVE_INFINITY;

    void add(double low, double high, boolean certain) {
      count++;
      lowSum += certain ? low : Math.min(low, 0);
      highSum += certain ? high : Math.max(high, 0);
      lowest = Math.min(lowest, low);
      highest = Math.max(highest, high);
      if (certain) {
        certainCount++;
        lowestCertainHigh = Math.min(lowestCertainHigh, high);
        highestCertainLow = Math.max(highestCertainLow, low);
      }
    }

    int size() {
      return count;
    }

    boolean isCertain() {
      return certainCount > 0;
    }

    /** Whether every value is present and known. */
    boolean isExact() {
      return certainCount == count && lowSum == highSum;
    }

    Bounds any() {
      return new Bounds(lowest, highest, isCertain());
    }

    Bounds sum() {
      return new Bounds(lowSum, highSum, isCertain());
    }

    Bounds min() {
      return new Bounds(lowest, Math.min(highest, lowestCertainHigh), isCertain());
    }

    Bounds max() {
      return new Bounds(Math.max(lowest, highestCertainLow), highest, isCertain());
    }

    Bounds mean() {
      return certainCount == count ? new Bounds(lowSum / count, highSum / count, true) : any();
    }

    Bounds count() {
      return new Bounds(certainCount, count, isCertain());
    }
  }
}
