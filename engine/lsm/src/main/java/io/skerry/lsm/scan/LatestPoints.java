package io.skerry.lsm.scan;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import java.util.Arrays;

/**
 * The latest point of each of a batch's series of one metric. Sources are asked newest first, each
 * for all its series at once, so an older one is mostly not read at all.
 */
final class LatestPoints implements SourceScan.LatestSink {
  private static final byte NO_POINT = -1;
  private static final int HEAP_PER_SERIES = 2 * Long.BYTES + Integer.BYTES + 1;

  private final KeyBatches batches;
  private final Reservation memory;

  /** The series that have a point. */
  private final IntList found = new IntList();

  private long[] times = {};
  private long[] numbers = {};
  private byte[] tags = {};

  /** For the current source's points, their order. Those of newer sources are above all. */
  private int[] orders = {};

  private int source;
  private boolean hasOrders;
  private boolean mayHideNumbers;

  LatestPoints(KeyBatches batches, ScanGuard guard) {
    this.batches = batches;
    memory = new Reservation(guard);
  }

  /** Starts a metric of the current batch. */
  void clear() {
    int count = batches.size();
    if (count > tags.length) {
      memory.growTo((long) (HEAP_PER_SERIES + Integer.BYTES) * count);
      times = new long[count];
      numbers = new long[count];
      orders = new int[count];
      tags = new byte[count];
      Arrays.fill(tags, NO_POINT);
    }
    for (int index = 0; index < found.size(); index++) {
      tags[found.get(index)] = NO_POINT;
    }
    found.clearFor(count);
    mayHideNumbers = false;
  }

  /** Adds the points of a source that is older than those so far. */
  void read(int number, SourceScan scan) {
    for (int index = 0; hasOrders && index < found.size(); index++) {
      orders[found.get(index)] = Integer.MAX_VALUE;
    }
    hasOrders = false;
    source = number;
    scan.offerLatest(this);
  }

  @Override
  public boolean wants(int keyNumber, long maxNanos) {
    int series = batches.number(source, keyNumber);
    return tags[series] == NO_POINT || isBefore(series, maxNanos, Integer.MAX_VALUE);
  }

  @Override
  public void offer(int keyNumber, long nanos, int order, int tag, long number) {
    int series = batches.number(source, keyNumber);
    if (tags[series] == NO_POINT) {
      found.add(series);
    } else if (!isBefore(series, nanos, order)) {
      return;
    }
    times[series] = nanos;
    orders[series] = order;
    tags[series] = (byte) tag;
    numbers[series] = number;
    hasOrders = true;
    mayHideNumbers |= Voids.hidesNumber(tag, number);
  }

  private boolean isBefore(int series, long nanos, int order) {
    return times[series] < nanos || (times[series] == nanos && orders[series] < order);
  }

  IntList series() {
    return found;
  }

  /** False if no series' point {@link #hidesNumber}. */
  boolean mayHideNumbers() {
    return mayHideNumbers;
  }

  /** Whether the series' latest number, if it has one, is some earlier point. */
  boolean hidesNumber(int series) {
    return Voids.hidesNumber(tags[series], numbers[series]);
  }

  /** Adds the series' point if it is a decimal or an integer, as most are, and says whether. */
  boolean addDecimalTo(Points into, int series) {
    int tag = tags[series];
    if (tag == NO_POINT || tag > Values.INTEGER) {
      return false;
    } else if (tag == Values.INTEGER) {
      into.add(times[series], Points.INTEGER, numbers[series]);
    } else {
      into.addFloat(times[series], Values.toDouble(numbers[series], tag));
    }
    return true;
  }

  /** Adds the series' point, if it has one. */
  void appendTo(Column into, int series) {
    if (tags[series] != NO_POINT) {
      int index = into.extend(1);
      into.times()[index] = times[series];
      into.tags()[index] = tags[series];
      into.numbers()[index] = numbers[series];
    }
  }
}
