package io.skerry.cli.admin;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Labels;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Leaves out a replica's sample whose scrape shows outside a restored range, at rolled-up times.
 * The sample that hid it is in a bucket by now, so the scrape would count twice. It serves one
 * region.
 */
final class CutScrapes {
  /** The times of a series' points that show nearest to the bounds. */
  private static final class Shown {
    long before = Long.MIN_VALUE;
    long first = Long.MAX_VALUE;
    long last = Long.MIN_VALUE;
    long after = Long.MAX_VALUE;
  }

  private final RestoredRange range;
  private final long reachNanos;
  private final List<Selection> whole;
  private final Map<Labels, Shown> bySeries = new HashMap<>();

  /** The reach is the pairs' interval, and the selections have been widened to whole buckets. */
  CutScrapes(RestoredRange range, long reachNanos, List<Selection> whole) {
    this.whole = whole;
    this.range = range;
    this.reachNanos = reachNanos;
  }

  /** What to {@link #see} first. */
  List<Selection> nearBounds() {
    List<Selection> near = new ArrayList<>();
    for (Selection each : whole) {
      Selection shown = each.withUse(Selection.Use.POINTS);
      long start = range.asked().minNanos();
      long end = range.asked().maxNanos();
      if (hasRoom(each.minNanos()) && hasRoom(start)) {
        near.add(shown.between(each.minNanos() - reachNanos, start + reachNanos));
      }
      if (hasRoom(each.maxNanos()) && hasRoom(end)) {
        near.add(shown.between(end - reachNanos, each.maxNanos() + reachNanos));
      }
    }
    return near;
  }

  private boolean hasRoom(long nanos) {
    return Long.MIN_VALUE + reachNanos < nanos && nanos < Long.MAX_VALUE - reachNanos;
  }

  /** Takes points that the backup shows. */
  void see(SeriesKey key, Points part) {
    Shown shown = bySeries.computeIfAbsent(key.toLabels(), _ -> new Shown());
    for (int at = 0; at < part.size(); at++) {
      long nanos = part.timestamps()[at];
      if (range.has(key, nanos)) {
        shown.first = Math.min(shown.first, nanos);
        shown.last = Math.max(shown.last, nanos);
      } else if (nanos < range.asked().minNanos()) {
        shown.before = Math.max(shown.before, nanos);
      } else {
        shown.after = Math.min(shown.after, nanos);
      }
    }
  }

  /** The points to write, of a stored key's in the range. None that shows is left out. */
  Points of(SeriesKey key, Points part) {
    Slice series = ReplicaMarks.seriesOf(new Slice(key.bytes(), key.offset(), key.length()));
    Shown shown =
        series.length() == key.length() || RollupMark.ends(key.bytes(), key.offset(), key.length())
            ? null
            : bySeries.get(Labels.wrap(key.metric(), series.toArray()));
    if (shown == null) {
      return part;
    }
    Points kept = new Points();
    for (int at = 0; at < part.size(); at++) {
      long nanos = part.timestamps()[at];
      boolean showsOutside =
          (nanos < shown.first && isNearer(shown.before, nanos, shown.first))
              || (nanos > shown.last && isNearer(shown.after, nanos, shown.last));
      if (!showsOutside || !range.isRolledUp(key, nanos)) {
        kept.addFrom(part, at);
      }
    }
    return kept;
  }

  private boolean isNearer(long outside, long nanos, long inside) {
    double distance = Math.abs((double) outside - nanos);
    // A pair's samples of one scrape are at most half an interval apart.
    return distance <= 0.5 * reachNanos && distance <= Math.abs((double) inside - nanos);
  }
}
