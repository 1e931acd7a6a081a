package io.skerry.lsm.wide;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.lsm.scan.PartOutline;
import io.skerry.lsm.scan.RecentFloats;
import io.skerry.lsm.scan.Voids;
import io.skerry.series.Floats;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Each series' points in the range, read from its entry in each source when its turn comes.
 *
 * <p>A graph of latest values looks back into older sources only for the series that have no point
 * just before its first step. So it begins without them, and puts those series off.
 */
final class RangeCursor extends WideCursor {
  private static final int ENTRY_BITS = 16;
  private static final int ENTRY_MASK = (1 << ENTRY_BITS) - 1;

  /**
   * Where the series of some places are in the newest sources.
   *
   * @param entries by source and place: one more than the series' part, above its entry. Zero if it
   *     has none
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Placed(Places places, MetricPart[][] parts, int[][] entries) {}

  private final RecentFloats recent;
  private final BitSet putOff = new BitSet(0);
  private Places places;
  private MetricPart[][] parts;
  private int[][] entries;

  private RangeCursor(WideScan scan, Placed placed) {
    super(scan, placed.places);
    places = placed.places;
    parts = placed.parts;
    entries = placed.entries;
    recent = new RecentFloats(scan.selection, scan.guard);
  }

  /** Null if a series has two streams in a buffer, whose writes would have to be put in order. */
  static @Nullable RangeCursor open(WideScan scan) {
    if (scan.usualCount > ENTRY_MASK / 2) {
      scan.obstacle = Outcome.MANY_SERIES;
      return null;
    }
    int count = scan.sources.size();
    while (!scan.isNarrow && count > 1 && mayWait(scan, count - 1)) {
      count--;
    }
    Placed placed = place(scan, Places.of(scan), count);
    return placed == null ? null : new RangeCursor(scan, placed);
  }

  /** A source of one part cannot stop a wide read that has begun. */
  private static boolean mayWait(WideScan scan, int source) {
    return scan.olderNanos[source - 1] < scan.selection.firstInstantNanos()
        && scan.sources.get(source).size() == 1;
  }

  private static @Nullable Placed place(WideScan scan, Places places, int sourceCount) {
    var parts = new MetricPart[sourceCount][];
    int[][] entries = new int[sourceCount][];
    for (int source = 0; source < sourceCount; source++) {
      List<PartOutline> outlines = scan.sources.get(source);
      parts[source] = new MetricPart[outlines.size()];
      entries[source] = new int[places.count()];
      for (int number = 0; number < outlines.size(); number++) {
        MetricPart part = places.partOf(outlines.get(number));
        if (!place(part, number, places, entries[source])) {
          return null;
        }
        parts[source][number] = part;
      }
    }
    return new Placed(places, parts, entries);
  }

  /** Returns false if another part has one of its series. */
  private static boolean place(MetricPart part, int number, Places places, int[] placed) {
    int listed = places.list(part);
    int[] keyOfEntry = part.keys();
    int[] open = places.entries();
    for (int at = 0; at < listed; at++) {
      int place = places.chosen().rankOf(keyOfEntry[open[at]]);
      if (placed[place] != 0) {
        return false;
      }
      placed[place] = (number + 1) << ENTRY_BITS | open[at];
    }
    part.willRead(open, listed);
    return true;
  }

  @Override
  @Nullable Places placeMore() {
    if (parts.length == scan.sources.size() || putOff.isEmpty()) {
      return null;
    }
    places = places.only(putOff);
    Placed rest = Objects.requireNonNull(place(scan, places, scan.sources.size()));
    parts = rest.parts;
    entries = rest.entries;
    return places;
  }

  @Override
  @Nullable Floats readFloats(int place) {
    recent.clear();
    boolean isWhole = false;
    for (int source = 0; source < parts.length && !isWhole; source++) {
      int entry = entries[source][place];
      if (entry != 0) {
        partOf(source, entry).readBack(entry & ENTRY_MASK, recent);
      }
      isWhole = recent.fromNanos() > scan.olderNanos[source];
    }
    Floats floats = recent.finish();
    if (parts.length < scan.sources.size() && (!isWhole || floats == null)) {
      putOff.set(place);
      return NO_POINTS;
    }
    return floats;
  }

  /** The reader needs no point before the floats' first, unless that one is no number. */
  @Override
  void load(int place, Column into) {
    long minNanos = scan.selection.minNanos();
    read(place, recent.fromNanos(), into);
    if (recent.fromNanos() > minNanos && Voids.hidesNumber(into.tags()[0], into.numbers()[0])) {
      into.clear();
      read(place, minNanos, into);
    }
  }

  private void read(int place, long fromNanos, Column into) {
    for (int source = parts.length - 1; source >= 0; source--) {
      int entry = entries[source][place];
      if (entry != 0 && (source == 0 || scan.olderNanos[source - 1] >= fromNanos)) {
        partOf(source, entry).read(entry & ENTRY_MASK, fromNanos, into);
      }
    }
    scan.guard.admitPoints(into.weight());
    into.resolve();
  }

  private MetricPart partOf(int source, int entry) {
    return parts[source][(entry >>> ENTRY_BITS) - 1];
  }
}
