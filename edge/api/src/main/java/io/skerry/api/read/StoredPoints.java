package io.skerry.api.read;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.TimeRanges;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What a removal asks about the points that it would take. Each question blocks until the storage
 * nodes have answered, or throws {@link QueryException}, after which no other may follow.
 */
public final class StoredPoints {
  /** A generous share of the heap for an entry of a set, besides its characters. */
  private static final int NAME_OVERHEAD_BYTES = 100;

  private final Request request;

  StoredPoints(Request request) {
    this.request = request;
  }

  /**
   * Counts exactly the points that an export would show, of the series that pass {@code wanted}.
   *
   * @param filters all with the same range of time
   */
  public PointCount count(List<ReadTask.Filter> filters, Predicate<SeriesKey> wanted)
      throws IOException {
    return countWithin(filters, within(wanted));
  }

  /** The same, of some times of each series. */
  public PointCount countWithin(
      List<ReadTask.Filter> filters, Function<SeriesKey, TimeRanges> wanted) throws IOException {
    var counter = new Counter(wanted);
    try {
      read(filters, true, counter, Long.MAX_VALUE);
    } catch (QueryException failure) {
      // A count that is too large to finish in time is the one that an operator most needs to see.
      String soFar = counter.points == 0 ? "" : "; they are at least " + counter.count().text();
      throw new QueryException(
          request.explain(failure).kind(),
          "the points could not all be counted: " + request.explain(failure).getMessage() + soFar);
    }
    return request.mayMeetRollups(filters) ? counter.count().withRollups() : counter.count();
  }

  /**
   * The name of a series that passes {@code wanted} and has a point that passes a filter. Unless it
   * gives none, no other question may follow.
   *
   * @param filters all with the same range of time
   * @param wholeBuckets whether a rollup counts if any of its time does, or only by its last point
   */
  public Optional<String> anyMetric(
      List<ReadTask.Filter> filters, boolean wholeBuckets, Predicate<SeriesKey> wanted)
      throws IOException {
    var counter = new Counter(within(wanted));
    read(filters, wholeBuckets, counter, 1);
    return counter.metrics.stream().findFirst();
  }

  private void read(
      List<ReadTask.Filter> filters, boolean wholeBuckets, Counter counter, long pointsMax)
      throws IOException {
    request.gather(
        new ReadTask.StreamPoints(filters, true, wholeBuckets),
        _ -> new SeriesStreamReader(counter.reset()),
        (reader, chunk) -> {
          for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
            reader.readEntry(in);
          }
          return counter.points < pointsMax;
        });
  }

  private static Function<SeriesKey, TimeRanges> within(Predicate<SeriesKey> wanted) {
    TimeRanges always = TimeRanges.NONE.with(Long.MIN_VALUE, Long.MAX_VALUE);
    return key -> wanted.test(key) ? always : TimeRanges.NONE;
  }

  /**
   * The lowest values of a label, or none if no series has a point that passes a filter. Unless it
   * gives none, no other question may follow.
   */
  public SortedSet<String> values(List<ReadTask.Filter> filters, String label, int limit)
      throws IOException {
    var listing =
        new ReadTask.ListLabels(request.throughBuckets(filters), Optional.of(label), limit);
    SortedSet<String> values = Chunks.readTexts(request.fetch(listing), request.budget());
    // A listing goes by each series' first and last time, so it may name one with a gap here.
    if (!values.isEmpty() && hasPoint(filters)) {
      return values;
    }
    return storedValues(filters, label, limit);
  }

  /**
   * The lowest values of a label among the series that store a point for a delete to take. Expired
   * ones count, since a longer period may show them again.
   */
  public SortedSet<String> storedValues(List<ReadTask.Filter> filters, String label, int limit)
      throws IOException {
    var listing = new ReadTask.ListStoredValues(filters, label, limit);
    return Chunks.readTexts(request.fetch(listing), request.budget());
  }

  /** The values of a label among a filter's series, whatever their times. */
  public SortedSet<String> allValues(ReadTask.Filter filter, String label) throws IOException {
    var listing =
        new ReadTask.ListLabels(
            List.of(filter.between(Long.MIN_VALUE, Long.MAX_VALUE)), Optional.of(label), 0);
    return Chunks.readTexts(request.fetch(listing), request.budget());
  }

  /** The replicas that sent those of a filter's series which lack a label. */
  public SortedSet<String> replicasWithout(String label, ReadTask.Filter filter)
      throws IOException {
    List<Condition> ofCopies =
        List.of(
            new Condition(Matcher.Type.EQUAL, label, ""),
            new Condition(Matcher.Type.NOT_EQUAL, label, "", true));
    var copies =
        new ReadTask.Filter(
            Scope.both(filter.conditions(), ofCopies),
            filter.minNanos(),
            filter.maxNanos(),
            Selection.Need.LABELS);
    var listing = new ReadTask.ListLabels(List.of(copies), Optional.of(label), 0);
    return Chunks.readTexts(request.fetchAsItIs(listing), request.budget());
  }

  /** See {@link ReadTask.ListSpelledOtherwise}. It goes by each series' first and last time. */
  public SortedSet<String> spelledOtherwise(
      List<ReadTask.Filter> filters, String measurement, int limit) throws IOException {
    var listing =
        new ReadTask.ListSpelledOtherwise(request.throughBuckets(filters), measurement, limit);
    return Chunks.readTexts(request.fetch(listing), request.budget());
  }

  private boolean hasPoint(List<ReadTask.Filter> filters) throws IOException {
    boolean[] found = {false};
    request.gather(
        new ReadTask.StreamPoints(filters, true, true),
        _ -> found,
        (_, chunk) -> {
          found[0] = chunk.length() > 0;
          return !found[0];
        });
    return found[0];
  }

  private final class Counter implements SeriesStreamReader.Listener {
    private final Function<SeriesKey, TimeRanges> wanted;
    private final SortedSet<String> metrics = new TreeSet<>();
    private TimeRanges times = TimeRanges.NONE;
    private String metric = "";
    private long pointsBeforeSeries;
    private long series;
    private long points;

    Counter(Function<SeriesKey, TimeRanges> wanted) {
      this.wanted = wanted;
    }

    Counter reset() {
      metrics.clear();
      series = 0;
      points = 0;
      return this;
    }

    PointCount count() {
      return PointCount.of(series, points, metrics);
    }

    @Override
    public void begin(SeriesKey key) {
      times = wanted.apply(key);
      metric = key.metric();
      pointsBeforeSeries = points;
    }

    @Override
    public void timestamps(long[] nanos, int count, boolean repeated) {
      for (int at = 0; at < count; at++) {
        if (times.contains(nanos[at]) && points++ == pointsBeforeSeries) {
          series++;
          if (metrics.add(metric)) {
            request.budget().reserve(NAME_OVERHEAD_BYTES + 2L * metric.length());
          }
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
}
