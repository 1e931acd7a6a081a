package io.skerry.series.retention;

import io.skerry.series.RollupMark;
import io.skerry.series.SeriesKey;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The points that one file or buffer still holds, but that have expired or were deleted. Immutable
 * and thread-safe.
 *
 * @param deleted null if no delete came after its writes
 * @param foreign for a file that regions share since a split, the series that are another's
 * @param lapsed the cutoffs of the {@link Lapses} that cover it
 * @param taken what the rewrite at hand takes besides
 */
public record Erasure(
    Cutoffs cutoffs,
    @Nullable DeletedPoints deleted,
    @Nullable Predicate<SeriesKey> foreign,
    List<Cutoffs> lapsed,
    @Nullable TakenPoints taken) {
  public static final Erasure NONE = new Erasure(Cutoffs.NONE, null, null);

  public Erasure(
      Cutoffs cutoffs, @Nullable DeletedPoints deleted, @Nullable Predicate<SeriesKey> foreign) {
    this(cutoffs, deleted, foreign, List.of());
  }

  public Erasure(
      Cutoffs cutoffs,
      @Nullable DeletedPoints deleted,
      @Nullable Predicate<SeriesKey> foreign,
      List<Cutoffs> lapsed) {
    this(cutoffs, deleted, foreign, lapsed, null);
  }

  public Erasure and(TakenPoints points) {
    return new Erasure(cutoffs, deleted, foreign, lapsed, points);
  }

  public Erasure withoutForeign() {
    return new Erasure(cutoffs, deleted, null, lapsed, taken);
  }

  public boolean isEmpty() {
    return lapsed.isEmpty()
        && taken == null
        && foreign == null
        && deleted == null
        && cutoffs.latestNanos() == Cutoffs.NEVER;
  }

  /** The times at which a series' points are gone. */
  public TimeRanges of(SeriesKey key) {
    if (foreign != null && foreign.test(key)) {
      return TimeRanges.NONE.with(Long.MIN_VALUE, Long.MAX_VALUE);
    }
    TimeRanges expired = expired(key);
    TimeRanges gone = taken == null ? expired : taken.addTo(expired, key);
    return deleted == null ? gone : deleted.addTo(gone, key);
  }

  /** Those of them that its cutoffs and lapses take. They spare a bucket that they cut. */
  public TimeRanges expired(SeriesKey key) {
    return before(Rollup.fromBucket(key, highest(each -> each.of(key))));
  }

  /** No point at or after this time has expired. */
  public long latestCutoffNanos() {
    return highest(Cutoffs::latestNanos);
  }

  /** What {@link #of} gives for a series of which neither the key nor the metric is singled out. */
  public TimeRanges ordinary() {
    return before(highest(Cutoffs::ordinaryNanos));
  }

  /** Whether nothing but its deletes can single out a key. */
  public boolean onlyDeletesSingleOutKeys() {
    return taken == null && foreign == null && highest(Cutoffs::stepsPerKey) == 0;
  }

  /** The series' metric makes no difference. */
  public boolean singlesOutKey(SeriesKey key) {
    return taken != null
        || RollupMark.ends(key.bytes(), key.offset(), key.length())
        || (foreign != null && foreign.test(key))
        || any(each -> each.singlesOutKey(key.bytes(), key.offset(), key.length()))
        || (deleted != null
            && deleted.index().singlesOutKey(key.bytes(), key.offset(), key.length()));
  }

  public boolean singlesOutMetric(String metric) {
    return any(each -> each.singlesOutMetric(metric))
        || (deleted != null && deleted.index().singlesOutMetric(metric));
  }

  /** Whether {@link #of} can differ between series with one key. */
  public boolean namesMetrics() {
    return taken != null
        || any(Cutoffs::namesMetrics)
        || (deleted != null && deleted.index().namesMetrics());
  }

  /** See {@link SelectorIndex#stepsPerKey}. */
  public int stepsPerKey() {
    return cutoffs.stepsPerKey()
        + lapsed.stream().mapToInt(Cutoffs::stepsPerKey).sum()
        + (deleted == null ? 0 : deleted.index().stepsPerKey());
  }

  private long highest(ToLongFunction<Cutoffs> measure) {
    long highest = measure.applyAsLong(cutoffs);
    for (int index = 0; index < lapsed.size(); index++) {
      highest = Math.max(highest, measure.applyAsLong(lapsed.get(index)));
    }
    return highest;
  }

  private boolean any(Predicate<Cutoffs> test) {
    return test.test(cutoffs) || (!lapsed.isEmpty() && lapsed.stream().anyMatch(test));
  }

  private static TimeRanges before(long cutoff) {
    return cutoff == Cutoffs.NEVER
        ? TimeRanges.NONE
        : TimeRanges.NONE.with(Long.MIN_VALUE, cutoff - 1);
  }
}
