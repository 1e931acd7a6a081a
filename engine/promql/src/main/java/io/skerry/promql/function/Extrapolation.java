package io.skerry.promql.function;

import io.skerry.promql.model.Grid;

/**
 * Stretches the change between a window's first and last point to its edges. That takes eight
 * divisions, which it repeats only if the points lie otherwise in the window than in the last one.
 */
final class Extrapolation {
  /** A gap at the window's edge this much longer than the usual one means the series ends there. */
  private static final double EDGE_GAP_RATIO = 1.1;

  /** The first point's distance from the window's start, as milliseconds and the rest. */
  private long firstMillis;

  private long firstNanos;
  private long sampledNanos;
  private long rangeMillis;
  private long gaps;
  private double divisor;

  /** In seconds. */
  private double sampled;

  private double before;
  private double after;
  private double factor;

  /** A counter is not stretched to below zero. */
  double apply(Window window, double change, boolean counter, double newDivisor) {
    measure(window, newDivisor);
    if (counter && window.first() < 2 * change && window.first() >= 0) {
      double sinceZero = sampled * (window.first() / change);
      if (sinceZero < before) {
        return change * factor(sinceZero);
      }
    }
    return change * factor;
  }

  private void measure(Window window, double newDivisor) {
    long first = window.nanos[window.from];
    long last = window.nanos[window.to - 1];
    long startMillis = window.endMillis - window.rangeMillis;
    long millis = Grid.toMillis(first);
    long nanos = first - millis * 1_000_000;
    long newGaps = window.count() + window.unseenPoints - 1;
    if (millis - startMillis == firstMillis
        && nanos == firstNanos
        && last - first == sampledNanos
        && window.rangeMillis == rangeMillis
        && newGaps == gaps
        && newDivisor == divisor) {
      return;
    }
    firstMillis = millis - startMillis;
    firstNanos = nanos;
    sampledNanos = last - first;
    rangeMillis = window.rangeMillis;
    gaps = newGaps;
    divisor = newDivisor;
    sampled = window.secondsBetween(window.from, window.to - 1);
    before = edge(Grid.secondsBetween(startMillis, first));
    after = edge(Math.max(0, -Grid.secondsBetween(window.endMillis, last)));
    factor = factor(before);
  }

  private double edge(double seconds) {
    double usualGap = sampled / gaps;
    return seconds >= usualGap * EDGE_GAP_RATIO ? usualGap / 2 : seconds;
  }

  private double factor(double secondsBefore) {
    return (sampled + secondsBefore + after) / sampled / divisor;
  }
}
