package io.skerry.series.retention;

import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Since;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The restores and imports that may write at rolled-up times. While there is one, nothing is rolled
 * up.
 *
 * <p>A bucket cannot take a point in. So if a reading came in one request and its correction in the
 * next, a rollup between the two would keep the reading for good.
 *
 * @param begun how many there have ever been. After each, every time is searched for raw points
 */
@Since(6)
public record RollupHolds(List<Long> ids, long begun) {
  public static final RollupHolds NONE = new RollupHolds(List.of(), 0);
  public static final Setting<RollupHolds> SETTING =
      Setting.of("rollup-holds", RollupHolds.class, NONE);

  public static final int HOLDS_MAX = 64;

  /** A hold that is not renewed for so long is ended, and its further writes are refused. */
  public static final Duration TERM = Duration.ofMinutes(15);

  public boolean has(long id) {
    return ids.contains(id);
  }

  public RollupHolds with(long id) {
    return has(id)
        ? this
        : new RollupHolds(Stream.concat(ids.stream(), Stream.of(id)).toList(), begun + 1);
  }

  public RollupHolds without(long id) {
    return new RollupHolds(ids.stream().filter(each -> each != id).toList(), begun);
  }
}
