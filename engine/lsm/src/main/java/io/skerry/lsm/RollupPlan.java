package io.skerry.lsm;

import io.skerry.lsm.FileInfo.Span;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.RollupCutoffs;
import io.skerry.series.retention.RollupRange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A plan to roll up the oldest of a region's points that are due.
 *
 * @param files all of the region's. They must hold every write before the cutoffs
 * @param times outside these, nothing is left to roll up
 * @param coarsestMillis no bucket in the files or under the cutoffs is longer
 * @param months no bucket crosses from one into the next
 */
public record RollupPlan(
    List<FileInfo> files,
    Erasures erasures,
    RollupCutoffs cutoffs,
    List<Span> times,
    long coarsestMillis,
    Duration pairInterval,
    Months months) {
  /** A series' new buckets are held at once, in about 60 MB at most. */
  private static final long BUCKETS_MAX = 1 << 18;

  /** What one rewrite takes, if this is the first time that is due. */
  RollupRange rangeFrom(long firstNanos) {
    Span window = months.windowOf(firstNanos);
    long longestNanos =
        TimeUnit.MILLISECONDS.toNanos(BUCKETS_MAX * cutoffs.levels().getFirst().resolutionMillis());
    long lastNanos =
        Math.min(
            firstNanos + Math.min(longestNanos, months.longestNanos()), cutoffs.latestNanos() - 1);
    return new RollupRange(
        cutoffs,
        Math.max(window.minNanos(), Rollup.bucketStart(firstNanos, coarsestMillis)),
        Math.min(window.maxNanos(), Rollup.bucketEnd(lastNanos, coarsestMillis)));
  }
}
