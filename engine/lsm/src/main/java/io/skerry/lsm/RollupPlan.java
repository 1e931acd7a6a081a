package io.skerry.lsm;

import io.skerry.lsm.FileInfo.Span;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.RollupCutoffs;
import io.skerry.series.retention.RollupRange;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;

/**
 * A plan to roll up the oldest of a region's points that are due.
 *
 * @param files all of the region's. They must hold every write before the cutoffs
 * @param times outside these, nothing is left to roll up
 * @param coarsestMillis no bucket in the files or under the cutoffs is longer
 * @param windows gives the window that a time settles in, which no bucket crosses
 */
public record RollupPlan(
    List<FileInfo> files,
    Erasures erasures,
    RollupCutoffs cutoffs,
    List<Span> times,
    long coarsestMillis,
    Duration pairInterval,
    LongFunction<Span> windows) {
  /** A series' new buckets are held at once, in about 60 MB at most. */
  private static final long BUCKETS_MAX = 1 << 18;

  private static final long MINUTE_MILLIS = 60_000;

  /** What one rewrite takes, if this is the first time that is due. */
  RollupRange rangeFrom(long firstNanos) {
    Span window = windows.apply(firstNanos);
    long finestMillis = Math.min(cutoffs.levels().getFirst().resolutionMillis(), MINUTE_MILLIS);
    Duration longest = Duration.ofMillis(BUCKETS_MAX * finestMillis);
    long lastNanos = Math.min(firstNanos + longest.toNanos(), cutoffs.latestNanos() - 1);
    return new RollupRange(
        cutoffs,
        Math.max(window.minNanos(), Rollup.bucketStart(firstNanos, coarsestMillis)),
        Math.min(window.maxNanos(), Rollup.bucketEnd(lastNanos, coarsestMillis)));
  }
}
