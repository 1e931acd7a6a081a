package io.skerry.promql.function;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;

/** The range functions that describe how a series changes. */
final class Trends {
  private Trends() {}

  /** The change between the first and last point, stretched to the window's edges. */
  static double extrapolatedChange(Window window, boolean counter, double divisor) {
    if (window.count() < 2 && !window.anchored) {
      return Row.ABSENT;
    }
    double[] values = window.values;
    double change = window.last() - window.first();
    for (int i = window.from + 1; counter && i < window.to; i++) {
      if (values[i] < values[i - 1]) {
        if (window.doubtsFalls) {
          DoubtfulFall.check(values[i - 1], values[i], window.nanos[i]);
        }
        change += values[i - 1];
      }
    }
    if (window.unseenRise != 0) {
      change += window.unseenRise;
    }
    if (window.anchored) {
      return change / divisor;
    }
    return window.extrapolation.apply(window, change, counter, divisor);
  }

  /**
   * Without a reading before the window, the register may have run under other labels. One that
   * fell may have been corrected, replaced or have wrapped around, and each has another bill.
   */
  static double consumption(Window window) {
    boolean known =
        window.nanos[window.from] <= Grid.lastNano(window.endMillis - window.rangeMillis);
    for (int i = window.from + 1; known && i < window.to; i++) {
      known = window.values[i] >= window.values[i - 1];
    }
    return known ? window.last() - window.first() : Double.NaN;
  }

  static double lastChange(Window window, boolean counterRate) {
    if (window.count() < 2) {
      return Row.ABSENT;
    }
    double previous = window.values[window.to - 2];
    if (!counterRate) {
      return window.last() - previous;
    }
    double change = window.last() < previous ? window.last() : window.last() - previous;
    return change / window.secondsBetween(window.to - 2, window.to - 1);
  }

  /** The least-squares line's slope, or its value some seconds after the evaluation time. */
  static double regression(Window window, boolean predict) {
    int count = window.count();
    if (count < 2) {
      return Row.ABSENT;
    }
    double meanValue = Statistics.mean(window.values, window.from, window.to);
    double meanTime = 0;
    boolean constant = true;
    for (int i = window.from; i < window.to; i++) {
      meanTime += window.secondsBetween(window.from, i);
      constant &= window.values[i] == window.first();
    }
    if (constant) {
      double slope = Double.isInfinite(window.first()) ? Double.NaN : 0;
      return predict ? window.first() + slope * window.firstArgument : slope;
    }
    meanTime /= count;
    double covariance = 0;
    double timeVariance = 0;
    for (int i = window.from; i < window.to; i++) {
      double time = window.secondsBetween(window.from, i) - meanTime;
      covariance += time * (window.values[i] - meanValue);
      timeVariance += time * time;
    }
    double slope = covariance / timeVariance;
    double now = -Grid.secondsBetween(window.evaluationMillis, window.nanos[window.from]);
    return predict ? meanValue + slope * (now + window.firstArgument - meanTime) : slope;
  }

  /** Holt's linear method. */
  static double smoothed(Window window) {
    double smoothing = requireFraction(window.firstArgument, "smoothing");
    double trending = requireFraction(window.secondArgument, "trend");
    if (window.count() < 2) {
      return Row.ABSENT;
    }
    double level = window.first();
    double trend = window.values[window.from + 1] - level;
    for (int i = window.from + 1; i < window.to; i++) {
      double next = smoothing * window.values[i] + (1 - smoothing) * (level + trend);
      trend = trending * (next - level) + (1 - trending) * trend;
      level = next;
    }
    return level;
  }

  /** How often the value changes, or how often it falls. */
  static double countSteps(Window window, boolean onlyFalls) {
    int count = 0;
    for (int i = window.from + 1; i < window.to; i++) {
      double previous = window.values[i - 1];
      double value = window.values[i];
      boolean changed = value != previous && !(Double.isNaN(value) && Double.isNaN(previous));
      count += (onlyFalls ? value < previous : changed) ? 1 : 0;
    }
    return count;
  }

  private static double requireFraction(double factor, String name) {
    if (factor <= 0 || factor >= 1) {
      throw QueryException.execution(
          "the " + name + " factor must be between 0 and 1, got " + factor);
    }
    return factor;
  }
}
