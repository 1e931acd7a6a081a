package io.skerry.series.retention;

import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The points that one file or buffer still holds, but that have expired or were deleted. Immutable
 * and thread-safe.
 *
 * @param deleted what the deletes that came after its writes select
 * @param foreign for a file that regions share since a split, the series that are another's
 */
public record Erasure(
    Cutoffs cutoffs, List<Selection> deleted, @Nullable Predicate<SeriesKey> foreign) {
  public static final Erasure NONE = new Erasure(Cutoffs.NONE, List.of());

  public Erasure(Cutoffs cutoffs, List<Selection> deleted) {
    this(cutoffs, deleted, null);
  }

  public boolean isEmpty() {
    return foreign == null && deleted.isEmpty() && cutoffs.latestNanos() == Cutoffs.NEVER;
  }

  /** The times at which a series' points are gone. */
  public TimeRanges of(SeriesKey key) {
    if (foreign != null && foreign.test(key)) {
      return TimeRanges.NONE.with(Long.MIN_VALUE, Long.MAX_VALUE);
    }
    long cutoff = cutoffs.of(key);
    TimeRanges gone =
        cutoff == Cutoffs.NEVER
            ? TimeRanges.NONE
            : TimeRanges.NONE.with(Long.MIN_VALUE, cutoff - 1);
    for (int index = 0; index < deleted.size(); index++) {
      Selection selection = deleted.get(index);
      if (selection.matches(key)) {
        gone = gone.with(selection.minNanos(), selection.maxNanos());
      }
    }
    return gone;
  }
}
