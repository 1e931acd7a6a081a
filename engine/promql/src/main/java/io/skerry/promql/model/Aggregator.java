package io.skerry.promql.model;

import org.jspecify.annotations.Nullable;

/** The aggregation operators. */
public enum Aggregator {
  SUM,
  AVG,
  MIN,
  MAX,
  COUNT,
  GROUP,
  STDDEV,
  STDVAR,
  QUANTILE,
  COUNT_VALUES,
  TOPK,
  BOTTOMK,
  LIMITK;

  public static @Nullable Aggregator named(String name) {
    for (Aggregator aggregator : values()) {
      if (aggregator.name().equalsIgnoreCase(name)) {
        return aggregator;
      }
    }
    return null;
  }

  /** Whether it picks some of its input series instead of making one series of each group. */
  public boolean picksSeries() {
    return this == TOPK || this == BOTTOMK || this == LIMITK;
  }

  /** Whether no summary of a group's values will do. */
  public boolean needsEveryValue() {
    return this == QUANTILE || this == COUNT_VALUES;
  }

  public boolean hasParameter() {
    return picksSeries() || needsEveryValue();
  }
}
