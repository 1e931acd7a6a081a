package io.skerry.lsm.wide;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.LabelMemo;
import io.skerry.lsm.scan.PointDecoder;
import io.skerry.series.Floats;
import io.skerry.series.FloatsTaker;
import io.skerry.series.Grouper;
import io.skerry.series.Points;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Goes through the series that a wide scan has chosen, by their {@link Places places}. */
abstract sealed class WideCursor implements SeriesCursor permits LatestCursor, RangeCursor {
  static final Floats NO_POINTS = new Floats(new long[0], new double[0], 0);

  final WideScan scan;
  int count;
  int current = -1;

  private int[] keys;

  /** How many places it had before these. */
  private int passed;

  private final ByteWriter spelled = new ByteWriter(0);
  private final SeriesKey key = new SeriesKey();
  private int spelledPlace = -1;
  private @Nullable PointDecoder decoder;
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
  }

  /** A series' last writes in order of time, which may be none. Null if they need {@link #load}. */
  abstract @Nullable Floats readFloats(int place);

  /** Fills an empty column with the same, for the series whose floats were asked for last. */
  abstract void load(int place, Column into);

  @Override
  public boolean next() {
    while (hasPlaceLeft()) {
      if (loadNext()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean next(Predicate<SeriesKey> wanted) {
    while (hasPlaceLeft()) {
      if (!wanted.test(keyAt(current + 1))) {
        current++;
      } else if (loadNext()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void nextFloats(Grouper by, FloatsTaker taker) {
    useGrouper(by);
    while (!taker.isFull() && hasPlaceLeft()) {
      Floats next = readFloats(current + 1);
      if (next == null) {
        return;
      }
      current++;
      if (next.size() > 0 && taker.take(next)) {
        taker.onGroup(groupAt(current, by));
      }
    }
  }

  private boolean hasPlaceLeft() {
    Places more = current + 1 < count ? null : placeMore();
    if (more != null) {
      passed += count;
      keys = more.keys();
      count = more.count();
      current = -1;
      spelledPlace = -1;
    }
    return current + 1 < count;
  }

  /** Further series, which take the place of those so far. Null if there are none. */
  @Nullable Places placeMore() {
    return null;
  }

  private boolean loadNext() {
    decoded = false;
    floats = readFloats(++current);
    return pointCount() > 0;
  }

  @Override
  public long batch() {
    return ((long) passed + current) / scan.batchSeries;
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
      if (groups != null) {
        scan.guard.release(groups.heapBytes());
      }
      groups = LabelMemo.ofAscending(scan.table, by.labelNames(), count, scan.guard);
    }
  }

  /** Replaces some places with their groups, for the grouper in {@linkplain #useGrouper use}. */
  final void toGroups(int[] places, int size, Grouper by) {
    if (size > 0 && groups != null && groups.isConstant()) {
      Arrays.fill(places, 0, size, groupAt(places[0], by));
      return;
    }
    for (int at = 0; at < size; at++) {
      places[at] = groupAt(places[at], by);
    }
  }

  private int groupAt(int place, Grouper by) {
    int group = groups == null ? LabelMemo.UNKNOWN : groups.get(keys[place]);
    return group == LabelMemo.UNKNOWN ? findGroup(place, by) : group;
  }

  private int findGroup(int place, Grouper by) {
    if (groups == null) {
      return by.groupOf(keyAt(place));
    }
    spelledPlace = -1;
    Slice labels = groups.standIn(keys[place], spelled);
    int group = by.groupOf(key.set(scan.metric, labels.array(), labels.offset(), labels.length()));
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
      decoder = decoder == null ? new PointDecoder(scan.guard) : decoder;
      decoder.column().clear();
      load(current, decoder.column());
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
