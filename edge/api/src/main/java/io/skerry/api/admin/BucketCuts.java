package io.skerry.api.admin;

import io.skerry.api.read.StoredPoints;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.ReadTask.Filter;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.Rollup;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A rollup can only go whole, so a delete whose range cuts one would take points outside that
 * range. It is refused, with the ranges that cut none. With hourly rollups, 00:10 to 02:10 is
 * refused, and 01:00:00.001 to 02:00 or 00:00:00.001 to 03:00 would do.
 *
 * <p>The settings say which ends may cut a bucket, and the stored points whether one does.
 * Rolled-up times take no writes, so the answer still holds when the delete runs. A bucket that is
 * hidden in its grace counts too, since a longer period would show it.
 */
final class BucketCuts {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final List<Filter> filters;
  private final RolledUpTimes rolledUp;
  private final RolledUpTimes withHidden;
  private final Retention retention;
  private final long minNanos;
  private final long maxNanos;

  /** The resolutions of the buckets that each end may cut, in milliseconds. */
  private final NavigableSet<Long> atStart;

  private final NavigableSet<Long> atEnd;

  /** The filters share one range of time. */
  BucketCuts(List<Filter> filters, ClusterSettings settings) {
    this.filters = filters;
    rolledUp = new RolledUpTimes(settings);
    withHidden = RolledUpTimes.withHidden(settings);
    retention = settings.get(Retention.SETTING);
    minNanos = filters.isEmpty() ? Long.MIN_VALUE : filters.getFirst().minNanos();
    maxNanos = filters.isEmpty() ? Long.MAX_VALUE : filters.getFirst().maxNanos();
    atStart = resolutionsAt(minNanos);
    atStart.removeIf(resolution -> Rollup.bucketStart(minNanos, resolution) == minNanos);
    atEnd = resolutionsAt(maxNanos);
    atEnd.removeIf(resolution -> Rollup.bucketEnd(maxNanos, resolution) == maxNanos);
  }

  private NavigableSet<Long> resolutionsAt(long nanos) {
    RolledUpTimes times = mayBeHidden(nanos) ? withHidden : rolledUp;
    return filters.stream()
        .flatMap(filter -> times.within(filter.between(nanos, nanos).compile()).stream())
        .map(RolledUpTimes.Reach::resolutionMillis)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Whether some rule may hide the bucket of a time, and still store it. */
  private boolean mayBeHidden(long nanos) {
    Cutoffs visible = retention.visible().amongBucketsOf(withHidden.coarsestMillis());
    long first = visible.fromBucket(nanos);
    if (!retention.replaced().isEmpty()) {
      return first < visible.latestNanos();
    }
    long[] hiddenBefore = visible.all().toArray();
    long[] goneBefore = retention.purgeable().all().toArray();
    return IntStream.range(0, Math.min(hiddenBefore.length, goneBefore.length))
        .anyMatch(at -> first < hiddenBefore[at] && goneBefore[at] <= visible.throughBucket(nanos));
  }

  /** A stored metric that may be rolled up at a bound. No read tells more of hidden series. */
  private Optional<String> anyHidden(long bound, long fromNanos, long toNanos, StoredPoints points)
      throws IOException {
    if (!mayBeHidden(bound)) {
      return Optional.empty();
    }
    return points.storedValues(between(fromNanos, toNanos), Labels.METRIC_NAME, 0).stream()
        .filter(
            metric ->
                between(bound, bound).stream()
                    .map(each -> each.compile().and(List.of(Matcher.metric(metric))))
                    .anyMatch(each -> !withHidden.within(each).isEmpty()))
        .findFirst();
  }

  boolean arePossible() {
    return !atStart.isEmpty() || !atEnd.isEmpty();
  }

  /** Blocks. */
  void refuseIfAny(StoredPoints points) throws IOException {
    for (long resolution : atStart) {
      refuse(
          "start",
          points.anyMetric(
              between(Rollup.bucketStart(minNanos, resolution), minNanos - 1),
              true,
              key -> rolledUp.resolutionAt(key, minNanos) == resolution));
      refuse(
          "start",
          anyHidden(
              minNanos,
              Rollup.bucketStart(minNanos, resolution),
              Rollup.bucketEnd(minNanos, resolution),
              points));
    }
    // A bucket whose last point is not after the end has nothing outside the range.
    for (long resolution : atEnd) {
      refuse(
          "end",
          points.anyMetric(
              between(maxNanos + 1, Rollup.bucketEnd(maxNanos, resolution)),
              false,
              key -> rolledUp.resolutionAt(key, maxNanos) == resolution));
      refuse(
          "end", anyHidden(maxNanos, maxNanos + 1, Rollup.bucketEnd(maxNanos, resolution), points));
    }
  }

  private List<Filter> between(long fromNanos, long toNanos) {
    return filters.stream().map(filter -> filter.between(fromNanos, toNanos)).toList();
  }

  private void refuse(String bound, Optional<String> metric) {
    if (metric.isEmpty()) {
      return;
    }
    long outerStart = atStart.isEmpty() ? minNanos : Rollup.bucketStart(minNanos, atStart.last());
    long innerStart = atStart.isEmpty() ? minNanos : Rollup.bucketEnd(minNanos, atStart.last()) + 1;
    long outerEnd = atEnd.isEmpty() ? maxNanos : Rollup.bucketEnd(maxNanos, atEnd.last());
    // An end in a bucket's last millisecond, as on the full hour, is meant to include that bucket.
    long innerEnd =
        atEnd.isEmpty() || outerEnd - maxNanos < NANOS_PER_MILLI
            ? outerEnd
            : Rollup.bucketStart(maxNanos, atEnd.last()) - 1;
    throw QueryException.badRequest(
        ("nothing was deleted: the %s of the range cuts a bucket in which %s is rolled up, and a"
                + " bucket can only go whole. To take the cut buckets too, delete %s%s")
            .formatted(
                bound,
                metric.get(),
                range(outerStart, outerEnd),
                innerStart > innerEnd || (innerStart == outerStart && innerEnd == outerEnd)
                    ? ""
                    : ". To spare them, delete " + range(innerStart, innerEnd)));
  }

  private static String range(long fromNanos, long toNanos) {
    return "from %s to %s"
        .formatted(
            fromNanos == Long.MIN_VALUE ? "the beginning" : Instant.EPOCH.plusNanos(fromNanos),
            toNanos == Long.MAX_VALUE ? "the end" : Instant.EPOCH.plusNanos(toNanos));
  }
}
