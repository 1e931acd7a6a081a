package io.skerry.cli.admin;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.RollupCutoffs;
import java.util.concurrent.atomic.LongAdder;

/**
 * What a restore writes of each series: the range that was asked for, and the rest of the buckets
 * that it cuts in that series. Thread-safe.
 */
final class RestoredRange {
  private final Selection asked;
  private final RolledUpTimes inBackup;
  private final RolledUpTimes rolledUp;
  private final RollupCutoffs pastGrace;
  private final LongAdder textsLeftOut = new LongAdder();

  RestoredRange(Selection asked, ClusterSettings backup, ClusterSettings receiver) {
    this.asked = asked;
    inBackup = RolledUpTimes.withHidden(backup);
    rolledUp = new RolledUpTimes(receiver);
    pastGrace = new RollupCutoffs(receiver.get(Retention.SETTING).purgeable());
  }

  /** The points to write. Compaction would not come back for the texts that it has dropped. */
  Points of(SeriesKey key, Points part) {
    long textsFromNanos =
        pastGrace.levels().stream()
            .mapToLong(level -> pastGrace.dueNanos(key, level))
            .reduce(Long.MIN_VALUE, Math::max);
    Points kept = new Points();
    for (int at = 0; at < part.size(); at++) {
      long nanos = part.timestamps()[at];
      if (!has(key, nanos)) {
        continue;
      }
      if (part.kinds()[at] == Points.STRING && nanos < textsFromNanos) {
        textsLeftOut.increment();
      } else {
        kept.addFrom(part, at);
      }
    }
    return kept;
  }

  /** Those to write of some twins outside the range. A bucket may hold any at a rolled-up time. */
  Points ofTwins(SeriesKey key, Points part) {
    Points kept = new Points();
    for (int at = 0; at < part.size(); at++) {
      if (!has(key, part.timestamps()[at]) && !isRolledUp(key, part.timestamps()[at])) {
        kept.addFrom(part, at);
      }
    }
    return kept;
  }

  long textsLeftOut() {
    return textsLeftOut.sum();
  }

  Selection asked() {
    return asked;
  }

  boolean isRolledUp(SeriesKey key, long nanos) {
    return rolledUp.resolutionAt(key, nanos) > 0;
  }

  boolean has(SeriesKey key, long nanos) {
    return reaches(key, nanos, 0);
  }

  boolean has(SeriesKey key, Bucket bucket) {
    return reaches(key, bucket.lastNanos(), bucket.resolutionMillis());
  }

  /** Whether a point of the receiver may lie in one bucket with something that is written. */
  boolean sharesBucketWith(SeriesKey key, long nanos) {
    long millis = Math.max(inBackup.resolutionAt(key, nanos), rolledUp.resolutionAt(key, nanos));
    return millis > 0 && reaches(key, nanos, millis);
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
