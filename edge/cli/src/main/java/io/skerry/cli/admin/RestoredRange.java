package io.skerry.cli.admin;

import io.skerry.series.Bucket;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.Rollup;

/**
 * What a restore writes of each series: the range that was asked for, and the rest of the buckets
 * that it cuts in that series.
 */
record RestoredRange(Selection asked, RolledUpTimes rolledUp) {
  boolean has(SeriesKey key, long nanos) {
    return reaches(key, nanos, 0);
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
