package io.skerry.promql.model;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/** A scalar's value at each step. A single value stands for every step. */
public record Scalars(double[] values) {
  public static final Scalars UNUSED = of(0);

  public static Scalars of(double value) {
    return new Scalars(new double[] {value});
  }

  public static Scalars tabulate(int steps, IntToDoubleFunction valueAt, QueryBudget budget) {
    double[] values = budget.doubles(steps);
    Arrays.setAll(values, valueAt);
    return new Scalars(values);
  }

  public boolean constant() {
    return values.length == 1;
  }

  public double at(int step) {
    return values[constant() ? 0 : step];
  }
}
