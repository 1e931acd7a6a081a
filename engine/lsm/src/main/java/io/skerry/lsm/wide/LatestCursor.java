package io.skerry.lsm.wide;

import static io.skerry.lsm.scan.MetricPart.NO_POINT;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.lsm.scan.PartOutline;
import io.skerry.lsm.scan.Voids;
import io.skerry.rows.Values;
import io.skerry.series.Floats;
import io.skerry.series.GroupedValues;
import io.skerry.series.Grouper;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Each series' latest number. All are found as it is opened, from the newest source to the oldest.
 * An older source is asked only about the series that have nothing as late as its latest point.
 */
final class LatestCursor extends WideCursor {
  /** By place. */
  private final Column latest;

  private final Floats one = new Floats(new long[1], new double[1], 1);

  private LatestCursor(WideScan scan, Places places, Column latest) {
    super(scan, places);
    this.latest = latest;
  }

  /** Null if a point may hide the number, two streams of a buffer tie, or a file is not listed. */
  static @Nullable LatestCursor open(WideScan scan) {
    var places = new Places(scan);
    var latest = new Column(false);
    latest.extend(places.keys().length);
    latest.truncate(0);
    for (int source = 0; source < scan.sources.size(); source++) {
      List<PartOutline> parts = scan.sources.get(source);
      for (PartOutline outline : parts) {
        MetricPart part = places.partOf(outline);
        if (part == null) {
          return null;
        }
        int listed = places.list(part);
        int first = latest.size();
        if (listed > 0) {
          part.readLatest(places.entries(), listed, latest);
        }
        if (!merge(part.keys(), places, latest, first, parts.size() > 1)) {
          return null;
        }
      }
      close(places, latest.times(), scan.olderNanos[source]);
    }
    return new LatestCursor(scan, places, latest);
  }

  /**
   * Moves the points of the listed entries from the column's end to their places.
   *
   * @param mayTie whether a point with the same time may be of the same source, and not a newer one
   */
  private static boolean merge(
      int[] keyOfEntry, Places places, Column latest, int first, boolean mayTie) {
    int[] entries = places.entries();
    long[] times = latest.times();
    long[] numbers = latest.numbers();
    byte[] tags = latest.tags();
    for (int at = first; at < latest.size(); at++) {
      if (times[at] == NO_POINT) {
        continue;
      } else if (tags[at] > Values.INTEGER && Voids.hidesNumber(tags[at], numbers[at])) {
        return false;
      }
      int key = keyOfEntry[entries[at - first]];
      int place = places.find(key);
      if (place == Places.NONE) {
        place = places.add(key);
      } else if (times[at] < times[place]) {
        continue;
      } else if (times[at] == times[place]) {
        if (mayTie) {
          return false;
        }
        continue;
      }
      times[place] = times[at];
      numbers[place] = numbers[at];
      tags[place] = tags[at];
    }
    latest.truncate(places.count());
    return true;
  }

  private static void close(Places places, long[] times, long olderNanos) {
    int[] keys = places.keys();
    for (int place = 0; olderNanos != NO_POINT && place < places.count(); place++) {
      if (times[place] >= olderNanos) {
        places.close(keys[place]);
      }
    }
  }

  @Override
  @Nullable Floats readFloats(int place) {
    one.timestamps()[0] = latest.times()[place];
    one.values()[0] = latest.floatAt(place);
    return Double.isFinite(one.values()[0]) ? one : null;
  }

  @Override
  void load(int place, Column into) {
    int index = into.extend(1);
    into.times()[index] = latest.times()[place];
    into.tags()[index] = latest.tags()[place];
    into.numbers()[index] = latest.numbers()[place];
  }

  @Override
  public int nextLatest(Grouper by, GroupedValues into) {
    useGrouper(by);
    int first = current + 1;
    int end = Math.min(count, first + into.values().length);
    long[] times = latest.times();
    long[] numbers = latest.numbers();
    byte[] tags = latest.tags();
    double[] values = into.values();
    int place = first;
    for (; place < end && into.takes(times[place]); place++) {
      double value = Column.floatOf(tags[place], numbers[place]);
      if (!Double.isFinite(value)) {
        break;
      }
      values[place - first] = value;
    }
    findGroups(first, place, by, into.groups());
    current = place - 1;
    return place - first;
  }
}
