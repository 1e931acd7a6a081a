package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.retention.Deletion;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The <i>twin</i> of a deleted sample is another replica's sample of that scrape, which lies just
 * outside the delete's range. A replica hid it, and it would show once the range is gone. A stale
 * marker that only the deleted samples kept from ending the series is one too.
 */
final class Twins {
  private final Deletion deletion;
  private final long edgeNanos;
  private final boolean atStart;
  private final long reachNanos;

  Twins(Deletion deletion, boolean atStart, long reachNanos) {
    this.deletion = deletion;
    this.atStart = atStart;
    this.reachNanos = reachNanos;
    edgeNanos = atStart ? deletion.minNanos() : deletion.maxNanos();
  }

  /** Reports the replicas' samples at a time that a deleted bucket hid, and their own twins. */
  static void ofBucket(
      CopyJoin join, Copies copies, long nanos, long reachNanos, ObjLongConsumer<Slice> sink) {
    for (var copy : copies.stored().tailMap(Slice.EMPTY, false).entrySet()) {
      var there =
          new Windows(
              Stretch.within(copy.getValue(), nanos, nanos), Copies.WINDOW_POINTS, ScanGuard.NONE);
      if (!ReplicaMarks.isClaim(copy.getKey()) && there.next(new Column(false))) {
        sink.accept(copy.getKey(), nanos);
      }
    }
    var scrape = new Deletion(List.of(), nanos, nanos);
    new Twins(scrape, true, reachNanos).find(join, copies, sink);
    new Twins(scrape, false, reachNanos).find(join, copies, sink);
  }

  /** Reports the mark and the time of each in a series. */
  void find(CopyJoin join, Copies copies, ObjLongConsumer<Slice> sink) {
    NavigableMap<Slice, List<Stretch>> before = copies.bySender();
    // A sample that only a point with no mark hides is the one reading of its scrape, and stays.
    NavigableMap<Slice, List<Stretch>> ofReplicas = new TreeMap<>(before);
    ofReplicas.put(Slice.EMPTY, List.of());
    NavigableMap<Slice, List<Stretch>> after = new TreeMap<>(before);
    after.replaceAll((_, copy) -> without(copy, deletion.minNanos(), deletion.maxNanos()));
    for (Slice mark : before.keySet().stream().skip(2).toList()) {
      List<Stretch> copy = after.getOrDefault(mark, List.of());
      OptionalLong nearest = nearestOutside(copy);
      if (nearest.isPresent()) {
        long nanos = nearest.getAsLong();
        if (shows(join, after, nanos)
            && !shows(join, before, nanos)
            && !shows(join, ofReplicas, nanos)
            && isOfDeletedScrape(ofReplicas, mark, nanos)) {
          sink.accept(mark, nanos);
          if (ReplicaMarks.isClaim(mark)) {
            sink.accept(Slice.EMPTY, nanos);
          }
          after.put(mark, without(copy, nanos, nanos));
        }
      }
    }
    if (atStart) {
      findMarkers(join, before, after, sink);
    }
  }

  private void findMarkers(
      CopyJoin join,
      NavigableMap<Slice, List<Stretch>> before,
      NavigableMap<Slice, List<Stretch>> after,
      ObjLongConsumer<Slice> sink) {
    for (var copy : after.tailMap(Slice.EMPTY, false).entrySet()) {
      for (long nanos : timesAtEdge(copy.getValue(), true)) {
        if (nanos < edgeNanos
            && !ReplicaMarks.isClaim(copy.getKey())
            && shows(join, after, nanos)
            && !shows(join, before, nanos)) {
          sink.accept(copy.getKey(), nanos);
        }
      }
    }
  }

  /**
   * A read may guess, but a delete must be sure. So an earlier replica must have a deleted sample
   * within half of the shortest step around, and there must be steps to go by.
   */
  private boolean isOfDeletedScrape(
      NavigableMap<Slice, List<Stretch>> copies, Slice mark, long nanos) {
    long nearest = Timelines.FAR;
    LongSummaryStatistics steps = new LongSummaryStatistics();
    for (Map.Entry<Slice, List<Stretch>> copy : copies.entrySet()) {
      long[] times = scrapesAtEdge(copy.getValue());
      for (int at = 0; at < times.length; at++) {
        if (at > 0) {
          steps.accept(times[at] - times[at - 1]);
        }
        if (Slice.compare(copy.getKey(), mark) < 0
            && deletion.minNanos() <= times[at]
            && times[at] <= deletion.maxNanos()) {
          nearest = Math.min(nearest, Math.abs(times[at] - nanos));
        }
      }
    }
    return steps.getCount() > 1 && 2 * nearest <= steps.getMin();
  }

  /** A void counts, since its replica took that scrape. */
  private long[] scrapesAtEdge(List<Stretch> copy) {
    return timesAtEdge(copy, false);
  }

  private long[] timesAtEdge(List<Stretch> copy, boolean ofMarkers) {
    var choice = new ReplicaChoice(reachNanos, Selection.Use.POINTS);
    List<Stretch> near = new Margins(ScanGuard.NONE).narrow(copy, choice, edgeNanos, edgeNanos);
    Column points = new Column(false);
    new Windows(near, Integer.MAX_VALUE, ScanGuard.NONE).next(points);
    return IntStream.range(0, points.size())
        .filter(
            at ->
                ofMarkers
                    == (points.tags()[at] == Values.DOUBLE
                        && points.numbers()[at] == Points.STALE_BITS))
        .mapToLong(at -> points.times()[at])
        .toArray();
  }

  private OptionalLong nearestOutside(List<Stretch> copy) {
    List<Stretch> outside =
        atStart
            ? Stretch.within(copy, Long.MIN_VALUE, edgeNanos)
            : Stretch.within(copy, edgeNanos, Long.MAX_VALUE);
    long[] times = scrapesAtEdge(outside);
    return atStart ? LongStream.of(times).max() : LongStream.of(times).min();
  }

  private static boolean shows(
      CopyJoin join, NavigableMap<Slice, List<Stretch>> copies, long nanos) {
    return join.joined(copies, Selection.of().between(nanos, nanos)).next(new Points());
  }

  private static List<Stretch> without(List<Stretch> copy, long minNanos, long maxNanos) {
    List<Stretch> rest = new ArrayList<>();
    if (minNanos > Long.MIN_VALUE) {
      rest.addAll(Stretch.within(copy, Long.MIN_VALUE, minNanos - 1));
    }
    if (maxNanos < Long.MAX_VALUE) {
      rest.addAll(Stretch.within(copy, maxNanos + 1, Long.MAX_VALUE));
    }
    return rest;
  }
}
