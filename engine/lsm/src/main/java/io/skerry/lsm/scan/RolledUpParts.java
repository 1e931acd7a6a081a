package io.skerry.lsm.scan;

import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.retention.Rollup;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A series' raw points and rollups, read as one. Each point is in either, never both.
 *
 * <p>A raw point lies within a bucket only if a write that was given up has landed very late. It
 * may repeat one that the bucket holds, so it does not count.
 */
final class RolledUpParts implements Parts {
  /** The heap that a bucket takes, counted in points. */
  private static final int BUCKET_WEIGHT = 5;

  private final StoredRollups stored;
  private final Function<Selection, Parts> rawParts;
  private final Selection asked;

  private final ScanGuard guard;
  private final Points raw = new Points();

  /** The slice of time whose rollups are held; null before the first. */
  private @Nullable Selection slice;

  /** The slice's raw points; null once they are used up. */
  private @Nullable Parts rawLeft;

  private List<Bucket> held = List.of();
  private Points kept = new Points();
  private long[] hiddenNanos = {};
  private int nextBucket;
  private int nextKept;
  private List<Bucket> buckets = List.of();

  RolledUpParts(
      StoredRollups stored, Function<Selection, Parts> rawParts, Selection asked, ScanGuard guard) {
    this.stored = stored;
    this.rawParts = rawParts;
    this.asked = asked;

    this.guard = guard;
  }

  /** Those that go with the latest part, which may then have no points. */
  List<Bucket> buckets() {
    return buckets;
  }

  @Override
  public boolean next(Points into) {
    into.clear();
    buckets = List.of();
    while (into.size() == 0 && buckets.isEmpty()) {
      if (rawLeft == null) {
        if (slice != null && slice.maxNanos() == asked.maxNanos()) {
          return false;
        }
        rawLeft = beginSlice(slice == null ? asked.minNanos() : slice.maxNanos() + 1);
      }
      boolean hasRaw = rawLeft.next(raw);
      boolean isLast = !hasRaw || guard.partPoints() == Integer.MAX_VALUE;
      long throughNanos = isLast ? Long.MAX_VALUE : raw.timestamps()[raw.size() - 1];
      take(hasRaw ? withoutCovered(raw) : new Points(), throughNanos, into);
      rawLeft = isLast ? null : rawLeft;
    }
    return true;
  }

  private Parts beginSlice(long fromNanos) {
    long toNanos = Math.min(asked.maxNanos(), stored.sliceEnd(fromNanos, guard.partPoints()));
    Selection times = asked.between(fromNanos, toNanos);
    slice = times;
    kept = stored.points(times);
    hiddenNanos = stored.hiddenNanos();
    long coarsest = stored.coarsestMillis();
    held =
        stored.buckets(
            asked.between(
                Rollup.bucketStart(fromNanos, coarsest), Rollup.bucketEnd(toNanos, coarsest)));
    guard.admitPoints(
        Math.clamp((long) BUCKET_WEIGHT * held.size() + 2L * kept.size(), 0, Integer.MAX_VALUE));
    held.removeIf(bucket -> bucket.lastNanos() < fromNanos || countsFrom(bucket) > toNanos);
    nextBucket = 0;
    nextKept = 0;
    return rawParts.apply(times);
  }

  private long countsFrom(Bucket bucket) {
    return asked.use() == Selection.Use.REMOVAL
        ? Rollup.bucketStart(bucket.lastNanos(), bucket.resolutionMillis())
        : bucket.firstNanos();
  }

  /** The place of the bucket whose points lie around a time, or -1. */
  private static int covering(List<Bucket> all, long nanos) {
    if (all.isEmpty() || nanos > all.getLast().lastNanos()) {
      return -1;
    }
    int low = 0;
    for (int high = all.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (all.get(middle).lastNanos() < nanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return all.get(low).firstNanos() <= nanos ? low : -1;
  }

  private Points withoutCovered(Points points) {
    return Timelines.only(
        points,
        at -> covering(held, points.timestamps()[at]) < 0 && !isHidden(points.timestamps()[at]));
  }

  private boolean isHidden(long nanos) {
    return Arrays.binarySearch(hiddenNanos, nanos) >= 0;
  }

  private void take(Points rawPart, long throughNanos, Points into) {
    int firstBucket = nextBucket;
    while (nextBucket < held.size() && held.get(nextBucket).lastNanos() <= throughNanos) {
      nextBucket++;
    }
    int firstKept = nextKept;
    nextKept =
        throughNanos == Long.MAX_VALUE ? kept.size() : Timelines.firstFrom(kept, throughNanos + 1);
    Points points =
        Timelines.union(
            rawPart,
            nextKept - firstKept == kept.size()
                ? kept
                : Timelines.only(kept, at -> at >= firstKept && at < nextKept));
    if (asked.use() != Selection.Use.POINTS && asked.use() != Selection.Use.REMOVAL) {
      buckets = held.subList(firstBucket, nextBucket);
    } else {
      Points lasts = new Points();
      for (Bucket bucket : held.subList(firstBucket, nextBucket)) {
        if (bucket.lastNanos() <= asked.maxNanos() || asked.use() == Selection.Use.REMOVAL) {
          lasts.addFloat(bucket.lastNanos(), bucket.last());
        }
      }
      points = Timelines.union(points, lasts);
    }
    into.addAll(points);
  }

  @Override
  public void rewind() {
    slice = null;
    rawLeft = null;
  }
}
