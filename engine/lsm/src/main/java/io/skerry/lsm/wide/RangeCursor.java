package io.skerry.lsm.wide;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.lsm.scan.RecentFloats;
import io.skerry.lsm.scan.Voids;
import io.skerry.series.Floats;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Each series' points in the range, read from its entry in each source when its turn comes. */
final class RangeCursor extends WideCursor {
  private static final int ENTRY_BITS = 16;
  private static final int ENTRY_MASK = (1 << ENTRY_BITS) - 1;

  private final MetricPart[][] parts;

  /** By source and place: one more than the series' part, above its entry. Zero if it has none. */
  private final int[][] entries;

  private final RecentFloats recent;

  private RangeCursor(WideScan scan, Places places, int[][] entries) {
    super(scan, places);
    parts = new MetricPart[entries.length][];
    for (int source = 0; source < entries.length; source++) {
      parts[source] = scan.sources.get(source).toArray(new MetricPart[0]);
      if (entries[source].length < count) {
        entries[source] = Arrays.copyOf(entries[source], count);
      }
    }
    this.entries = entries;
    recent = new RecentFloats(scan.selection, scan.guard);
  }

  /** Null if a series has two streams in a buffer, whose writes would have to be put in order. */
  static @Nullable RangeCursor open(WideScan scan) {
    if (scan.usualCount > ENTRY_MASK / 2) {
      return null;
    }
    var places = new Places(scan);
    int[][] entries = new int[scan.sources.size()][];
    for (int source = 0; source < entries.length; source++) {
      int[] placed = place(scan.sources.get(source), places);
      if (placed == null) {
        return null;
      }
      entries[source] = placed;
    }
    return new RangeCursor(scan, places, entries);
  }

  private static int @Nullable [] place(List<MetricPart> ofSource, Places places) {
    int[] placed = new int[places.keys().length];
    for (int part = 0; part < ofSource.size(); part++) {
      int listed = places.list(ofSource.get(part));
      int[] keyOfEntry = ofSource.get(part).keys();
      int[] open = places.entries();
      ofSource.get(part).willRead(open, listed);
      for (int at = 0; at < listed; at++) {
        int place = places.find(keyOfEntry[open[at]]);
        place = place == Places.NONE ? places.add(keyOfEntry[open[at]]) : place;
        if (place >= placed.length) {
          placed = Arrays.copyOf(placed, places.keys().length);
        } else if (placed[place] != 0) {
          return null;
        }
        placed[place] = (part + 1) << ENTRY_BITS | open[at];
      }
    }
    return placed;
  }

  @Override
  @Nullable Floats readFloats(int place) {
    recent.clear();
    for (int source = 0; source < parts.length; source++) {
      int entry = entries[source][place];
      if (entry != 0) {
        partOf(source, entry).readBack(entry & ENTRY_MASK, recent);
      }
      if (recent.fromNanos() > scan.olderNanos[source]) {
        break;
      }
    }
    return recent.finish();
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
