package io.skerry.series.retention;

import io.skerry.series.SeriesKey;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The points that one file or buffer still holds, but that have expired or were deleted. Immutable
 * and thread-safe.
 *
 * @param deleted null if no delete came after its writes
 * @param foreign for a file that regions share since a split, the series that are another's
 */
public record Erasure(
    Cutoffs cutoffs, @Nullable DeletedPoints deleted, @Nullable Predicate<SeriesKey> foreign) {
  public static final Erasure NONE = new Erasure(Cutoffs.NONE, null, null);

  public boolean isEmpty() {
    return foreign == null && deleted == null && cutoffs.latestNanos() == Cutoffs.NEVER;
  }

  /** The times at which a series' points are gone. */
  public TimeRanges of(SeriesKey key) {
    if (foreign != null && foreign.test(key)) {
      return TimeRanges.NONE.with(Long.MIN_VALUE, Long.MAX_VALUE);
    }
    TimeRanges expired = before(cutoffs.of(key));
    return deleted == null ? expired : deleted.addTo(expired, key);
  }

  /** What {@link #of} gives for a series of which neither the key nor the metric is singled out. */
  public TimeRanges ordinary() {
    return before(cutoffs.ordinaryNanos());
  }

  /** Whether nothing but its deletes can single out a key. */
  public boolean onlyDeletesSingleOutKeys() {
    return foreign == null && cutoffs.stepsPerKey() == 0;
  }

  /** The series' metric makes no difference. */
  public boolean singlesOutKey(SeriesKey key) {
    return (foreign != null && foreign.test(key))
        || cutoffs.singlesOutKey(key.bytes(), key.offset(), key.length())
        || (deleted != null
            && deleted.index().singlesOutKey(key.bytes(), key.offset(), key.length()));
  }

  public boolean singlesOutMetric(String metric) {
    return cutoffs.singlesOutMetric(metric)
        || (deleted != null && deleted.index().singlesOutMetric(metric));
  }

  /** Whether {@link #of} can differ between series with one key. */
  public boolean namesMetrics() {
    return cutoffs.namesMetrics() || (deleted != null && deleted.index().namesMetrics());
  }

  /** See {@link SelectorIndex#stepsPerKey}. */
  public int stepsPerKey() {
    return cutoffs.stepsPerKey() + (deleted == null ? 0 : deleted.index().stepsPerKey());
  }

  private static TimeRanges before(long cutoff) {
    return cutoff == Cutoffs.NEVER
        ? TimeRanges.NONE
        : TimeRanges.NONE.with(Long.MIN_VALUE, cutoff - 1);
  }
}
