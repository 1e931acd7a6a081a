package io.skerry.api.read;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Labels;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.TimeRanges;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;

/**
 * Decides, before any of an export is sent, what it makes of rollups. An exact one carries them
 * whole. Any other is refused, unless it asks for their last points: a copy of a day with 14,400 Wh
 * in hourly rollups would have 240.
 *
 * <p>The rules alone would also take in a cluster that has nothing so old yet. So this reads the
 * times that they cover, and stops at the first point that one of them has passed.
 */
final class ExportedRollups implements SeriesStreamReader.Listener {
  static final String PARAMETER = "rollups";

  private final Function<SeriesKey, TimeRanges> sought;
  private Labels series = Labels.EMPTY;
  private TimeRanges times = TimeRanges.NONE;

  /** When the series has a point that is sought, or an empty text until one is found. */
  private String found = "";

  private ExportedRollups(Function<SeriesKey, TimeRanges> sought) {
    this.sought = sought;
  }

  /** Whether the export has to carry rollups. If it has to and cannot, it is refused. */
  static boolean areCarried(Request request, List<ReadTask.Filter> filters, boolean exact)
      throws IOException {
    if (request.parameters().text(PARAMETER).isPresent()) {
      var _ = request.parameters().choice(PARAMETER, "last");
      return false;
    }
    ExportedRollups rolledUp = searchRolledUp(request, filters);
    if (rolledUp.found.isEmpty()) {
      return false;
    }
    Optional<String> objection =
        exact
            ? objection(request, filters)
            : Optional.of("only an exact export as JSON lines carries rollups whole");
    if (objection.isPresent()) {
      throw QueryException.execution(
          ("%s is rolled up at %s, and %s. You can also start well after %s, export a query for"
               + " sums or means, or ask for each bucket's last point with rollups=last (--rollups"
               + " last)")
              .formatted(
                  rolledUp.series,
                  rolledUp.found,
                  objection.get(),
                  timeOf(request.rolledUp().latestNanos())));
    }
    return true;
  }

  /**
   * The export's first line. It tells an import where its cluster must be empty, since a bucket
   * cannot be joined with other points.
   */
  static void announce(Request request, ReadTask.Filter range, JsonWriter out) {
    out.raw("{\"rollups\":{\"match\":").strings(request.parameters().texts("match"));
    if (range.minNanos() > Long.MIN_VALUE) {
      out.raw(",\"start\":").string(timeOf(range.minNanos()));
    }
    if (range.maxNanos() < Long.MAX_VALUE) {
      out.raw(",\"end\":").string(timeOf(range.maxNanos()));
    }
    out.raw("}}\n");
  }

  /** Its last line. Whatever an import finds after it is of another source. */
  static void conclude(JsonWriter out) {
    out.raw("{\"rollups\":\"end\"}\n");
  }

  private static Optional<String> objection(Request request, List<ReadTask.Filter> filters)
      throws IOException {
    if (request.replicas().isNamedBy(filters)) {
      return Optional.of("a bucket is of no one replica, so the selectors must not name one");
    }
    long start = filters.getFirst().minNanos();
    long end = filters.getFirst().maxNanos();
    long wholeStart = widened(start, Rollup::bucketStart, Math::min, request, filters);
    long wholeEnd = widened(end, Rollup::bucketEnd, Math::max, request, filters);
    if (wholeStart < start) {
      return Optional.of("the start may cut a bucket, which begins at " + timeOf(wholeStart));
    } else if (wholeEnd > end) {
      return Optional.of("the end may cut a bucket, which ends at " + timeOf(wholeEnd));
    } else if (cutsPair(start, request, filters) || cutsPair(end, request, filters)) {
      return Optional.of(
          "the range is cut among an HA pair's samples that still await their rollup, so a scrape"
              + " could count in both pieces. Cut elsewhere, or by series");
    }
    return Optional.empty();
  }

  /**
   * A sample is judged by the other replica's on both sides of it. The importing cluster may roll
   * one piece up before the next has come, and a bucket cannot be judged again.
   */
  private static boolean cutsPair(long nanos, Request request, List<ReadTask.Filter> filters)
      throws IOException {
    long reach = TimeUnit.MILLISECONDS.toNanos(request.replicas().intervalMillis());
    if (nanos < Long.MIN_VALUE + reach || nanos > Long.MAX_VALUE - reach) {
      return false;
    }
    List<ReadTask.Filter> near =
        filters.stream()
            .filter(each -> request.mayMeetRollups(List.of(each.between(nanos, nanos))))
            .map(each -> each.between(nanos - reach, nanos + reach))
            .toList();
    var copies = new ReadTask.StreamPoints(ReplicaFilters.forImport(near), true);
    var search =
        new ExportedRollups(
            key ->
                ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length()) < key.length()
                        && RevisionMarks.of(key.bytes(), key.offset(), key.length())
                            == RevisionMarks.PLAIN
                    ? request.rolledUp().timesOf(key)
                    : TimeRanges.NONE);
    return !search.in(copies, request).found.isEmpty();
  }

  /** The farthest edge of the buckets that the filters may have at a time, or else that time. */
  private static long widened(
      long nanos,
      LongBinaryOperator edge,
      LongBinaryOperator farther,
      Request request,
      List<ReadTask.Filter> filters) {
    return filters.stream()
        .flatMap(each -> request.rolledUp().within(each.between(nanos, nanos).compile()).stream())
        .mapToLong(reach -> edge.applyAsLong(nanos, reach.resolutionMillis()))
        .reduce(nanos, farther);
  }

  private static ExportedRollups searchRolledUp(Request request, List<ReadTask.Filter> filters)
      throws IOException {
    List<ReadTask.Filter> old =
        filters.stream()
            .filter(each -> request.mayMeetRollups(List.of(each)))
            .map(
                each ->
                    each.between(
                        each.minNanos(),
                        Math.min(each.maxNanos(), request.rolledUp().latestNanos())))
            .toList();
    // As a delete would, it also finds a bucket that the range only cuts.
    return new ExportedRollups(request.rolledUp()::timesOf)
        .in(new ReadTask.StreamPoints(old, true, true), request);
  }

  /** Reads until a point is found. */
  private ExportedRollups in(ReadTask task, Request request) throws IOException {
    if (!task.filters().isEmpty()) {
      var reader = new SeriesStreamReader(this);
      request.search(
          task,
          chunk -> {
            for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
              reader.readEntry(in);
            }
            return found.isEmpty();
          });
    }
    return this;
  }

  private static String timeOf(long nanos) {
    return Instant.EPOCH.plusNanos(nanos).toString();
  }

  @Override
  public void begin(SeriesKey key) {
    if (found.isEmpty()) {
      series = key.toLabels();
      times = sought.apply(key);
    }
  }

  @Override
  public void timestamps(long[] nanos, int count, boolean repeated) {
    for (int at = 0; at < count && found.isEmpty(); at++) {
      if (times.contains(nanos[at])) {
        found = timeOf(nanos[at]);
      }
    }
  }

  @Override
  public void numbers(byte kind, long[] bits, int count) {}

  @Override
  public void text(Slice utf8) {}

  @Override
  public void end() {}
}
