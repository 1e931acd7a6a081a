package io.skerry.promql.function;

/** One classic histogram at one moment: cumulative counts by ascending upper bound. Reusable. */
public final class Buckets {
  /** A fall between neighbouring counts smaller than this share of them is rounding noise. */
  private static final double NOISE = 1e-12;

  private final double[] bounds;
  private final double[] counts;
  private int size;
  private boolean repaired;

  public Buckets(int capacity) {
    bounds = new double[capacity];
    counts = new double[capacity];
  }

  public void clear() {
    size = 0;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Whether {@link #quantile} ever had to raise a count that was below the one before it. */
  public boolean repaired() {
    return repaired;
  }

  /** Adds the next bucket. Two spellings of one bound, such as 1 and 1.0, are summed. */
  public void add(double upperBound, double count) {
    if (size > 0 && bounds[size - 1] == upperBound) {
      counts[size - 1] += count;
    } else {
      bounds[size] = upperBound;
      counts[size++] = count;
    }
  }

  public double quantile(double fraction) {
    if (!Statistics.isFraction(fraction)) {
      return Statistics.quantileOutOfRange(fraction);
    }
    if (bounds[size - 1] != Double.POSITIVE_INFINITY) {
      return Double.NaN;
    }
    makeMonotonic();
    if (size < 2 || counts[size - 1] == 0) {
      return Double.NaN;
    }
    double rank = fraction * counts[size - 1];
    int bucket = 0;
    while (bucket < size - 1 && !(counts[bucket] >= rank)) {
      bucket++;
    }
    if (bucket == size - 1) {
      return bounds[size - 2];
    }
    if (bucket == 0 && bounds[0] <= 0) {
      return bounds[0];
    }
    double lower = bucket == 0 ? 0 : bounds[bucket - 1];
    double below = bucket == 0 ? 0 : counts[bucket - 1];
    return lower + (bounds[bucket] - lower) * ((rank - below) / (counts[bucket] - below));
  }

  /** The estimated share of observations between two values. */
  public double fraction(double lower, double upper) {
    double total = counts[size - 1];
    if (bounds[size - 1] != Double.POSITIVE_INFINITY
        || total == 0
        || Double.isNaN(lower)
        || Double.isNaN(upper)) {
      return Double.NaN;
    }
    return lower >= upper
        ? 0
        : (Math.min(total, rank(upper)) - Math.min(total, rank(lower))) / total;
  }

  /** The estimated number of observations up to a value. */
  private double rank(double value) {
    double lower = bounds[0] > 0 ? 0 : Double.NEGATIVE_INFINITY;
    double below = 0;
    for (int bucket = 0; bucket < size && value > lower; bucket++) {
      if (value < bounds[bucket]) {
        return lower == Double.NEGATIVE_INFINITY
            ? counts[bucket]
            : below + (counts[bucket] - below) * (value - lower) / (bounds[bucket] - lower);
      }
      lower = bounds[bucket];
      below = counts[bucket];
    }
    return below;
  }

  private void makeMonotonic() {
    for (int i = 1; i < size; i++) {
      double previous = counts[i - 1];
      if (Math.abs(counts[i] - previous) < NOISE * (Math.abs(counts[i]) + Math.abs(previous))) {
        counts[i] = previous;
      } else if (counts[i] < previous) {
        counts[i] = previous;
        repaired = true;
      }
    }
  }
}
