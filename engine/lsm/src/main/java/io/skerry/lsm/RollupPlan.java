package io.skerry.lsm;

import io.skerry.lsm.FileInfo.Span;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.RollupCutoffs;
import io.skerry.series.retention.RollupRange;
import java.time.Duration;
import java.util.List;

/**
 * A plan to roll up the oldest of a region's points that are due.
 *
 * @param files all of the region's. They must hold every write before the cutoffs
 * @param times outside these, nothing is left to roll up
 * @param coarsestMillis its buckets cut none in the files or under the cutoffs
 * @param months a rewrite keeps to one, so a bucket that ends at the next one's start is stored in
 *     two pieces
 * @param notesShown whether it may store the notes {@linkplain
 *     io.skerry.series.RollupMark.Column#isOfLevel7 of format level 7}
 */
public record RollupPlan(
    List<FileInfo> files,
    Erasures erasures,
    RollupCutoffs cutoffs,
    List<Span> times,
    long coarsestMillis,
    Duration pairInterval,
    Months months,
    boolean notesShown) {
  /** What one rewrite takes, if this is the first time that is due. */
  RollupRange rangeFrom(long firstNanos) {
    Span window = months.windowOf(firstNanos);
    long lastNanos = Math.min(firstNanos + months.longestNanos(), cutoffs.latestNanos() - 1);
    return new RollupRange(
        cutoffs,
        Math.max(window.minNanos(), Rollup.bucketStart(firstNanos, coarsestMillis)),
        Math.min(window.maxNanos(), Rollup.bucketEnd(lastNanos, coarsestMillis)));
  }
}
