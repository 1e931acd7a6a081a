package io.skerry.series.retention;

import io.skerry.series.SeriesKey;
import java.util.stream.LongStream;

/** What one rewrite rolls up: all that is due within an inclusive range of time. */
public record RollupRange(RollupCutoffs cutoffs, long minNanos, long maxNanos)
    implements TakenPoints {
  /** For each level, the time before which a series' points are to have it, or a coarser one. */
  public long[] dueNanos(SeriesKey key) {
    return cutoffs.levels().stream()
        .mapToLong(level -> Math.min(maxNanos + 1, cutoffs.dueNanos(key, level)))
        .toArray();
  }

  /** The rewrite takes a series' points before this time. */
  public long endNanos(SeriesKey key) {
    return LongStream.of(dueNanos(key)).max().orElseThrow();
  }

  /**
   * Adds the times at which a stored key's points give way to the new rollups. A bucket that the
   * end cuts is taken whole.
   */
  @Override
  public TimeRanges addTo(TimeRanges gone, SeriesKey stored) {
    long end = endNanos(stored);
    return end <= minNanos
        ? gone
        : gone.with(minNanos, Math.min(maxNanos, Rollup.throughBucket(stored, end - 1)));
  }
}
