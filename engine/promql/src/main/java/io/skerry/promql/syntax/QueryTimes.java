package io.skerry.promql.syntax;

/** The times a query was asked for. The step is zero for an instant query. */
public record QueryTimes(long startMillis, long endMillis, long stepMillis) {
  /** Keeps every sum of times and durations far from overflow. */
  public static final long MILLIS_MAX = 1L << 56;

  public static QueryTimes instant(long millis) {
    return new QueryTimes(millis, millis, 0);
  }

  public boolean isInstant() {
    return stepMillis == 0;
  }
}
