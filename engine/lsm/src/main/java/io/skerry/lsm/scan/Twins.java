package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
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

/**
 * The <i>twin</i> of a deleted sample is another replica's sample of that scrape, which lies just
 * outside the delete's range. A replica hid it, and it would show once the range is gone.
 */
public final class Twins {
  private final Deletion deletion;
  private final long edgeNanos;
  private final boolean atStart;
  private final long reachNanos;

  private Twins(Deletion deletion, boolean atStart, long reachNanos) {
    this.deletion = deletion;
    this.atStart = atStart;
    this.reachNanos = reachNanos;
    edgeNanos = atStart ? deletion.minNanos() : deletion.maxNanos();
  }

  /** Those at each end of a delete. With no reach there are none. */
  public static List<Twins> atEndsOf(Deletion deletion, long reachNanos) {
    List<Twins> ends = new ArrayList<>();
    if (reachNanos > 0 && deletion.minNanos() > Long.MIN_VALUE) {
      ends.add(new Twins(deletion, true, reachNanos));
    }
    if (reachNanos > 0 && deletion.maxNanos() < Long.MAX_VALUE) {
      ends.add(new Twins(deletion, false, reachNanos));
    }
    return ends;
  }

  /** The first time that bears on them. */
  public long minNanos() {
    return Timelines.before(edgeNanos, (atStart ? 2 : 1) * reachNanos);
  }

  public long maxNanos() {
    return Timelines.after(edgeNanos, (atStart ? 1 : 2) * reachNanos);
  }

  /** Reports the mark and the time of each in the cursor's series. */
  void find(MergingCursor cursor, Copies copies, ObjLongConsumer<Slice> sink) {
    NavigableMap<Slice, List<Stretch>> before = copies.stored();
    before.keySet().removeIf(ReplicaMarks::isClaim);
    // A sample that only a point with no mark hides is the one reading of its scrape, and stays.
    NavigableMap<Slice, List<Stretch>> ofReplicas = new TreeMap<>(before);
    ofReplicas.put(Slice.EMPTY, List.of());
    NavigableMap<Slice, List<Stretch>> after = new TreeMap<>(before);
    after.replaceAll((_, copy) -> without(copy, deletion.minNanos(), deletion.maxNanos()));
    for (Slice mark : before.keySet().stream().skip(2).toList()) {
      List<Stretch> copy = after.getOrDefault(mark, List.of());
      OptionalLong nearest = nearestOutside(cursor, copy);
      if (nearest.isPresent()) {
        long nanos = nearest.getAsLong();
        if (shows(cursor, after, nanos)
            && !shows(cursor, before, nanos)
            && !shows(cursor, ofReplicas, nanos)
            && isOfDeletedScrape(cursor, ofReplicas, mark, nanos)) {
          sink.accept(mark, nanos);
          after.put(mark, without(copy, nanos, nanos));
        }
      }
    }
  }

  /**
   * A read may guess, but a delete must be sure. So an earlier replica must have a deleted sample
   * within half of the shortest step around, and there must be steps to go by.
   */
  private boolean isOfDeletedScrape(
      MergingCursor cursor, NavigableMap<Slice, List<Stretch>> copies, Slice mark, long nanos) {
    long nearest = Timelines.FAR;
    LongSummaryStatistics steps = new LongSummaryStatistics();
    for (Map.Entry<Slice, List<Stretch>> copy : copies.entrySet()) {
      Points samples = samplesAtEdge(cursor, copy.getValue());
      long[] times = samples.timestamps();
      for (int at = 0; at < samples.size(); at++) {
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

  private Points samplesAtEdge(MergingCursor cursor, List<Stretch> copy) {
    var choice = new ReplicaChoice(reachNanos, Selection.Use.POINTS);
    NavigableMap<Slice, List<Stretch>> alone = new TreeMap<>(Slice::compare);
    alone.put(Slice.EMPTY, new Margins(ScanGuard.NONE).narrow(copy, choice, edgeNanos, edgeNanos));
    Points near = new Points();
    cursor.joined(alone, Selection.of()).next(near);
    return Timelines.only(near, at -> !near.isStaleMarker(at));
  }

  private OptionalLong nearestOutside(MergingCursor cursor, List<Stretch> copy) {
    List<Stretch> outside =
        atStart
            ? Stretch.within(copy, Long.MIN_VALUE, edgeNanos)
            : Stretch.within(copy, edgeNanos, Long.MAX_VALUE);
    Points samples = samplesAtEdge(cursor, outside);
    return samples.size() == 0
        ? OptionalLong.empty()
        : OptionalLong.of(samples.timestamps()[atStart ? samples.size() - 1 : 0]);
  }

  private static boolean shows(
      MergingCursor cursor, NavigableMap<Slice, List<Stretch>> copies, long nanos) {
    return cursor.joined(copies, Selection.of().between(nanos, nanos)).next(new Points());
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
