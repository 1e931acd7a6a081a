package io.skerry.lsm.wide;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.LabelMemo;
import io.skerry.lsm.scan.PointDecoder;
import io.skerry.series.Floats;
import io.skerry.series.Grouper;
import io.skerry.series.Points;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Goes through the series that a wide scan has chosen, by their {@link Places places}. */
abstract sealed class WideCursor implements SeriesCursor permits LatestCursor, RangeCursor {
  final WideScan scan;
  final int count;
  int current = -1;

  private final int[] keys;
  private final PointDecoder decoder;
  private final ByteWriter spelled = new ByteWriter();
  private final SeriesKey key = new SeriesKey();
  private final ByteWriter standIn = new ByteWriter();
  private final SeriesKey standInKey = new SeriesKey();
  private int spelledPlace = -1;
  private @Nullable Points points;
  private @Nullable Floats floats;
  private boolean decoded;

  /** The last to be asked for, and the groups that it has found. */
  private @Nullable Grouper grouper;

  private @Nullable LabelMemo groups;

  WideCursor(WideScan scan, Places places) {
    this.scan = scan;
    keys = places.keys();
    count = places.count();
    decoder = new PointDecoder(scan.guard);
  }

  /** Fills an empty column with a series' last writes, in order of time. */
  abstract void load(int place, Column into);

  @Override
  public boolean next() {
    while (current + 1 < count) {
      if (loadNext()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean next(Predicate<SeriesKey> wanted) {
    while (current + 1 < count) {
      if (!wanted.test(keyAt(current + 1))) {
        current++;
      } else if (loadNext()) {
        return true;
      }
    }
    return false;
  }

  private boolean loadNext() {
    Column column = decoder.column();
    column.clear();
    load(++current, column);
    decoded = false;
    floats = column.size() == 0 ? null : column.asFiniteFloats();
    return floats != null || (column.size() > 0 && points().size() > 0);
  }

  @Override
  public long batch() {
    return current / scan.batchSeries;
  }

  @Override
  public SeriesKey key() {
    return keyAt(current);
  }

  private SeriesKey keyAt(int place) {
    if (place != spelledPlace) {
      spelledPlace = place;
      Slice text = scan.table.texts().text(keys[place], spelled);
      key.set(scan.metric, text.array(), text.offset(), text.length());
    }
    return key;
  }

  @Override
  public int group(Grouper by) {
    useGrouper(by);
    return groupAt(current, by);
  }

  @SuppressWarnings("ReferenceEquality")
  final void useGrouper(Grouper by) {
    if (by != grouper) {
      grouper = by;
      scan.guard.release(groups == null ? 0 : groups.heapBytes());
      groups = LabelMemo.of(scan.table, by.labelNames(), count, scan.guard);
    }
  }

  /** For the grouper in {@linkplain #useGrouper use}. */
  final int groupAt(int place, Grouper by) {
    int group = groups == null ? LabelMemo.UNKNOWN : groups.get(keys[place]);
    return group == LabelMemo.UNKNOWN ? findGroup(place, by) : group;
  }

  private int findGroup(int place, Grouper by) {
    if (groups == null) {
      return by.groupOf(keyAt(place));
    }
    Slice labels = groups.standIn(keys[place], standIn);
    int group =
        by.groupOf(standInKey.set(scan.metric, labels.array(), labels.offset(), labels.length()));
    groups.put(keys[place], group);
    return group;
  }

  @Override
  public Points points() {
    if (points == null) {
      points = new Points();
    }
    if (!decoded) {
      decoded = true;
      decoder.decode(false, points);
    }
    return points;
  }

  @Override
  public int pointCount() {
    return floats != null ? floats.size() : points().size();
  }

  @Override
  public @Nullable Floats floats() {
    return floats;
  }
}
