package io.skerry.lsm.scan;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.Rollup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * How far outside its range a delete may have {@link PointsBeneath} to take.
 *
 * @param pairNanos zero in a cluster that has had no HA pairs
 * @param coarsestMillis that of the rollups that files may have, or zero
 */
public record DeleteReach(long pairNanos, long coarsestMillis) {
  public static final DeleteReach NONE = new DeleteReach(0, 0);

  public static DeleteReach of(ClusterSettings settings) {
    long pairMillis = settings.has(ReplicaMarks.LABEL) ? settings.get(ReplicaMarks.INTERVAL) : 0;
    return new DeleteReach(
        TimeUnit.MILLISECONDS.toNanos(pairMillis), new RolledUpTimes(settings).coarsestMillis());
  }

  /** The times that are read at one end of a delete. */
  public record End(boolean isStart, long minNanos, long maxNanos) {}

  /** Those at which its tombstone may not be enough. */
  public List<End> endsOf(Deletion deletion) {
    List<End> ends = new ArrayList<>();
    if (deletion.selectors().isEmpty()
        || (pairNanos == 0 && (coarsestMillis == 0 || deletion.takesWholeBuckets()))) {
      return ends;
    }
    if (deletion.minNanos() > Long.MIN_VALUE) {
      ends.add(around(deletion.minNanos(), true));
    }
    if (deletion.maxNanos() < Long.MAX_VALUE) {
      ends.add(around(deletion.maxNanos(), false));
    }
    return ends;
  }

  private End around(long nanos, boolean isStart) {
    long first = bucketStart(nanos);
    long last = bucketEnd(nanos);
    return new End(
        isStart,
        Timelines.before(first, (isStart ? 2 : 1) * pairNanos),
        Timelines.after(last, (isStart ? 1 : 2) * pairNanos));
  }

  /** Whether a later delete takes all that the search at an earlier one's ends could find. */
  public boolean isAllTakenBy(Deletion later, Deletion earlier) {
    return later.selectors().equals(earlier.selectors())
        && endsOf(earlier).stream()
            .allMatch(end -> later.minNanos() <= end.minNanos && end.maxNanos <= later.maxNanos());
  }

  public long bucketStart(long nanos) {
    return coarsestMillis == 0 ? nanos : Rollup.bucketStart(nanos, coarsestMillis);
  }

  public long bucketEnd(long nanos) {
    return coarsestMillis == 0 ? nanos : Rollup.bucketEnd(nanos, coarsestMillis);
  }
}
