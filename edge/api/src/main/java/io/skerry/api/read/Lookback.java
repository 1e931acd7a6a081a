package io.skerry.api.read;

import io.skerry.base.cluster.Setting;
import io.skerry.promql.plan.Planner;
import java.time.Duration;

/** How far back an instant selector looks for a series' latest point, unless a query says. */
public final class Lookback {
  /** In milliseconds. */
  public static final Setting<Long> SETTING =
      Setting.of("lookback-millis", Long.class, Planner.LOOKBACK_DEFAULT_MILLIS);

  private static final Duration MAX = Duration.ofDays(366);

  private Lookback() {}

  /** The setting's value for a period, or an {@link IllegalArgumentException}. */
  public static long millisOf(Duration period) {
    if (period.compareTo(MAX) > 0 || period.toMillis() < 1) {
      throw new IllegalArgumentException("the lookback must be from 1ms to " + MAX.toDays() + "d");
    }
    return period.toMillis();
  }
}
