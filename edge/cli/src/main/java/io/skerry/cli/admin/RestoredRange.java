package io.skerry.cli.admin;

import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.Rollup;

/**
 * What a restore writes of each series: the range that was asked for, and the rest of the buckets
 * that it cuts in that series.
 *
 * @param opened whether rolled-up times take its writes
 */
record RestoredRange(Selection asked, RolledUpTimes rolledUp, boolean opened) {
  boolean has(SeriesKey key, Points points, int at) {
    long nanos = points.timestamps()[at];
    // Rollups keep no texts, and nothing would roll those times up again.
    return reaches(key, nanos, 0)
        && !(opened && points.kinds()[at] == Points.STRING && rolledUp.mayBeRolledUp(key, nanos));
  }

  boolean has(SeriesKey key, Bucket bucket) {
    return reaches(key, bucket.lastNanos(), bucket.resolutionMillis());
  }

  private boolean reaches(SeriesKey key, long nanos, long ownMillis) {
    if (asked.minNanos() <= nanos && nanos <= asked.maxNanos()) {
      return true;
    }
    long millis = Math.max(ownMillis, rolledUp.resolutionAt(key, nanos));
    return millis > 0
        && Rollup.bucketStart(nanos, millis) <= asked.maxNanos()
        && asked.minNanos() <= Rollup.bucketEnd(nanos, millis);
  }
}
