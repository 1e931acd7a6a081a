package io.skerry.lsm.wide;

import static io.skerry.lsm.scan.MetricPart.NO_POINT;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.LatestValues;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.lsm.scan.PartOutline;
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
  private final LatestValues latest;

  private final Floats one = new Floats(new long[1], new double[1], 1);

  private LatestCursor(WideScan scan, Places places, LatestValues latest) {
    super(scan, places);
    this.latest = latest;
  }

  /** Null if a point may hide the number, or two streams of a buffer tie. */
  static @Nullable LatestCursor open(WideScan scan) {
    Places places = Places.of(scan);
    var latest = new LatestValues(places.chosen());
    for (int source = 0; source < scan.sources.size(); source++) {
      List<PartOutline> parts = scan.sources.get(source);
      for (PartOutline outline : parts) {
        MetricPart part = places.partOf(outline);
        int listed = places.list(part);
        if (listed > 0) {
          part.readLatest(places.entries(), listed, latest);
        }
      }
      // A tie in a source of one part is with a newer source.
      if (latest.mayHideNumber() || (latest.takeTies() && parts.size() > 1)) {
        return null;
      }
      long olderNanos = scan.olderNanos[source];
      if (olderNanos == NO_POINT || !places.closeFrom(latest.times, olderNanos)) {
        break;
      }
    }
    return new LatestCursor(scan, places, latest);
  }

  @Override
  @Nullable Floats readFloats(int place) {
    if (latest.times[place] == NO_POINT) {
      return NO_POINTS;
    }
    one.timestamps()[0] = latest.times[place];
    one.values()[0] = Column.floatOf(latest.tags[place], latest.numbers[place]);
    return Double.isFinite(one.values()[0]) ? one : null;
  }

  @Override
  void load(int place, Column into) {
    int index = into.extend(1);
    into.times()[index] = latest.times[place];
    into.tags()[index] = latest.tags[place];
    into.numbers()[index] = latest.numbers[place];
  }

  @Override
  public int nextLatest(Grouper by, GroupedValues into) {
    useGrouper(by);
    long[] times = latest.times;
    double[] values = into.values();
    int[] placeOfValue = into.groups();
    int taken = 0;
    int place = current + 1;
    for (; place < count && taken < values.length; place++) {
      if (times[place] != NO_POINT) {
        double value = Column.floatOf(latest.tags[place], latest.numbers[place]);
        if (!Double.isFinite(value) || !into.takes(times[place])) {
          break;
        }
        placeOfValue[taken] = place;
        values[taken++] = value;
      }
    }
    toGroups(placeOfValue, taken, by);
    current = place - 1;
    return taken;
  }
}
