package io.skerry.series.retention;

import io.skerry.base.Invariant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Rollups as an operator gives them: how long each resolution is kept.
 *
 * @param list finest first
 */
public record RollupPeriods(List<Kept> list) {
  public static final RollupPeriods NONE = new RollupPeriods(List.of());

  /** The period counts from a point's time, as that of raw points does. */
  public record Kept(long resolutionMillis, long periodMillis) {}

  /**
   * Takes them in any order.
   *
   * @throws IllegalArgumentException unless each can follow the one before, and the raw points
   */
  public static RollupPeriods after(long rawMillis, List<Kept> given) {
    List<Kept> sorted =
        given.stream().sorted(Comparator.comparingLong(Kept::resolutionMillis)).toList();
    Kept finer = new Kept(1, rawMillis);
    for (Kept each : sorted) {
      if (each.resolutionMillis % Rollup.RESOLUTION_MILLIS_MIN != 0
          || Rollup.RESOLUTION_MILLIS_MAX % each.resolutionMillis != 0) {
        throw new IllegalArgumentException("a resolution must be whole seconds that divide a day");
      } else if (each.resolutionMillis == finer.resolutionMillis
          || each.resolutionMillis % finer.resolutionMillis != 0) {
        throw new IllegalArgumentException("each resolution must be a multiple of the one before");
      } else if (each.periodMillis <= finer.periodMillis) {
        throw new IllegalArgumentException(
            "each resolution must be kept longer than the raw points and the finer ones");
      }
      finer = each;
    }
    return new RollupPeriods(sorted);
  }

  public static RollupPeriods of(Policy.Rule rule) {
    List<Kept> list = new ArrayList<>();
    long periodMillis = rule.periodMillis();
    for (Rollup rollup : rule.rollups().reversed()) {
      list.addFirst(new Kept(rollup.resolutionMillis(), periodMillis));
      periodMillis = rollup.afterMillis();
    }
    return new RollupPeriods(List.copyOf(list));
  }

  /** Whether all are kept longer than raw points with this period. */
  public boolean outlast(long rawMillis) {
    return list.stream().allMatch(each -> each.periodMillis > rawMillis);
  }

  /** The rule that keeps raw points for so long, and then these. */
  Policy.Rule ruleFor(Selector selector, long rawMillis) {
    Invariant.check(outlast(rawMillis), "rollups outlast their raw points");
    List<Rollup> rollups = new ArrayList<>();
    long periodMillis = rawMillis;
    for (Kept each : list) {
      rollups.add(new Rollup(each.resolutionMillis, periodMillis));
      periodMillis = each.periodMillis;
    }
    return new Policy.Rule(selector, periodMillis, List.copyOf(rollups));
  }
}
