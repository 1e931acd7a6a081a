package io.skerry.storage.backup;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.StoredKey;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * The revised series of one scan whose old points are restored as they show, in a second scan.
 *
 * <p>A restore takes many requests, and the receiver may roll points up between two of them. If a
 * reading came in one and its correction in the next, the bucket would keep the reading for good.
 */
final class FoldedRevisions {
  private static final Matcher NO_REPLICA = Matcher.equal("", "").asOnReplica();

  private final ToLongFunction<SeriesKey> rolledUpUntilNanos;
  private final Map<StoredKey, Long> untilNanos = new HashMap<>();

  FoldedRevisions(ToLongFunction<SeriesKey> rolledUpUntilNanos) {
    this.rolledUpUntilNanos = rolledUpUntilNanos;
  }

  /** Leaves a stored key's earlier points to the second scan, and returns the time they end. */
  long putOff(SeriesCursor stored) {
    Slice key = StoredKey.of(stored.key()).key();
    Slice series = ReplicaMarks.seriesOf(key);
    boolean ranksByRevision =
        series.length() == key.length() || RevisionMarks.of(key) != RevisionMarks.PLAIN;
    if (!ranksByRevision || !stored.hasRevisions()) {
      return Long.MIN_VALUE;
    }
    long endNanos = rolledUpUntilNanos.applyAsLong(stored.key());
    Points first = stored.points();
    if (endNanos > (first.size() > 0 ? first.timestamps()[0] : Long.MIN_VALUE)) {
      untilNanos.put(new StoredKey(stored.key().metric(), Slice.of(series.toArray())), endNanos);
    }
    return endNanos;
  }

  /** What the second scan reads, if anything was put off. */
  Optional<Selection> shownOf(Selection asked) {
    return untilNanos.values().stream()
        .max(Long::compare)
        .map(
            endNanos ->
                asked
                    .withMatchers(Selection.of(NO_REPLICA).and(asked.matchers()).matchers())
                    .between(asked.minNanos(), Math.min(asked.maxNanos(), endNanos - 1)));
  }

  /** A series of the second scan is restored up to, but not at, this time. */
  long untilNanos(SeriesKey shown) {
    return untilNanos.getOrDefault(StoredKey.of(shown), Long.MIN_VALUE);
  }
}
