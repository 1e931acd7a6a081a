package io.skerry.api.read;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.series.Labels;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.TimeRanges;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * Refuses an export that would show rollups as points, before any of it is sent.
 *
 * <p>A bucket shows as its last point, so a copy of a day with 14,400 Wh in hourly rollups had 240.
 * The rules alone would also refuse a cluster that has nothing so old yet. So this reads the times
 * that they cover, and stops at the first point that one of them has passed.
 */
final class FlattenedRollups implements SeriesStreamReader.Listener {
  static final String PARAMETER = "rollups";

  private final RolledUpTimes rolledUp;
  private Labels series = Labels.EMPTY;
  private TimeRanges times = TimeRanges.NONE;

  private FlattenedRollups(RolledUpTimes rolledUp) {
    this.rolledUp = rolledUp;
  }

  static void refuseUnlessAskedFor(Request request, List<ReadTask.Filter> filters)
      throws IOException {
    if (request.parameters().text(PARAMETER).isPresent()) {
      var _ = request.parameters().choice(PARAMETER, "last");
      return;
    }
    List<ReadTask.Filter> old =
        filters.stream()
            .filter(each -> request.mayMeetRollups(List.of(each)))
            .map(
                each ->
                    each.between(
                        each.minNanos(),
                        Math.min(each.maxNanos(), request.rolledUp().latestNanos())))
            .toList();
    if (!old.isEmpty()) {
      var reader = new SeriesStreamReader(new FlattenedRollups(request.rolledUp()));
      // As a delete would, it also finds a bucket that the range only cuts.
      request.stream(
          new ReadTask.StreamPoints(old, true, true),
          chunk -> {
            for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
              reader.readEntry(in);
            }
            return true;
          });
    }
  }

  @Override
  public void begin(SeriesKey key) {
    series = key.toLabels();
    times = rolledUp.timesOf(key);
  }

  @Override
  public void timestamps(long[] nanos, int count, boolean repeated) {
    for (int at = 0; at < count; at++) {
      if (times.contains(nanos[at])) {
        throw QueryException.execution(
            ("%s is rolled up at %s, and an export would keep only each bucket's last point: start"
                    + " well after %s, export a query for sums or means, or ask for those points"
                    + " with rollups=last (--rollups last)")
                .formatted(
                    series,
                    Instant.EPOCH.plusNanos(nanos[at]),
                    Instant.EPOCH.plusNanos(rolledUp.latestNanos())));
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
