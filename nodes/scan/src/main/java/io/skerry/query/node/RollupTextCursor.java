package io.skerry.query.node;

import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.RollupTexts;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.List;

/**
 * Gives an export its buckets as {@link RollupTexts}. Each part of a stored series becomes series
 * of their own: one of its raw points, and some of its buckets. So none is read twice.
 */
final class RollupTextCursor implements SeriesCursor {
  /** Their texts take about a page. */
  private static final int BUCKETS_AT_ONCE = 1024;

  private final SeriesCursor stored;
  private boolean hasBegun;
  private List<Bucket> bucketsLeft = List.of();
  private SeriesKey key = new SeriesKey();
  private Points points = new Points();

  RollupTextCursor(SeriesCursor stored) {
    this.stored = stored;
  }

  @Override
  public boolean next() {
    while (bucketsLeft.isEmpty()) {
      if (!(hasBegun && stored.nextPart()) && !stored.next()) {
        return false;
      }
      hasBegun = true;
      bucketsLeft = stored.buckets();
      key = stored.key();
      points = RollupTexts.ofStored(key, stored.points());
      if (points.size() > 0) {
        return true;
      }
    }
    int count = Math.min(BUCKETS_AT_ONCE, bucketsLeft.size());
    key = RollupTexts.keyOfBuckets(stored.key());
    points = RollupTexts.ofBuckets(bucketsLeft.subList(0, count));
    bucketsLeft = bucketsLeft.subList(count, bucketsLeft.size());
    return true;
  }

  @Override
  public SeriesKey key() {
    return key;
  }

  @Override
  public int spelling() {
    return stored.spelling();
  }

  @Override
  public Points points() {
    return points;
  }

  @Override
  public void close() {
    stored.close();
  }
}
