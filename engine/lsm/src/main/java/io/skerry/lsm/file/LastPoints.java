package io.skerry.lsm.file;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.RecentFloats;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The end of one metric of a file, decoded. A rule over a minute reads the newest file for a minute
 * after each flush, and decoding its short chunks each time was a third of such a rule's cost. Like
 * a {@link MetricSeries}, it follows from the file alone, in the order of one table. Immutable.
 */
final class LastPoints {
  /** A reader that needs more of a file decodes enough points to repay finding them. */
  private static final long SPAN_NANOS_MAX = TimeUnit.SECONDS.toNanos(90);

  /** Rules ask for the start of their period, so the next one may look this much further back. */
  private static final long SPARE_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Busier series are left out. */
  private static final int POINTS_MAX = 48;

  /** So are those with finer times than this. */
  private static final int AGE_UNIT_NANOS = 1000;

  private static final int BYTES_PER_POINT = Integer.BYTES + Double.BYTES;
  private static final int OBJECT_BYTES = 96;

  private final Object table;

  /** It has each series' last point up to this time, and all later ones. */
  private final long sinceNanos;

  /** That of the metric's last point. */
  private final long lastNanos;

  /** By the entries of the metric's whole list. One that is left out has no points here. */
  private final int[] starts;

  /** How long before the last point each is. */
  private final int[] ages;

  private final double[] values;

  private LastPoints(MetricSeries all, long sinceNanos, int[] starts, int[] ages, double[] values) {
    table = all.table();
    lastNanos = all.maxNanos;
    this.sinceNanos = sinceNanos;
    this.starts = starts;
    this.ages = ages;
    this.values = values;
  }

  /** Of a series, a reader needs the last point up to this time at most, and the later ones. */
  private static long neededNanos(Selection range) {
    return Math.max(range.minNanos(), Math.min(range.firstInstantNanos(), range.maxNanos()));
  }

  /** Whether a reader needs more than a file's last values, and no more than this would hold. */
  static boolean suits(Selection range, MetricSeries all) {
    long neededNanos = neededNanos(range);
    long spanNanos = Math.max(all.maxNanos, range.maxNanos()) - neededNanos;
    return range.need() == Selection.Need.ALL_POINTS
        && neededNanos < all.maxNanos
        && Long.compareUnsigned(spanNanos, SPAN_NANOS_MAX) <= 0
        && neededNanos > Long.MIN_VALUE + SPARE_NANOS;
  }

  /** The range of a part that can {@link #read} it for such a reader. */
  static Selection rangeFor(Selection range) {
    return range
        .between(Long.MIN_VALUE + 1, Long.MAX_VALUE)
        .withFirstInstant(neededNanos(range) - SPARE_NANOS);
  }

  /** Blocks. Series that the reader's memory has no room for are left out too. */
  static LastPoints read(FilePart part, MetricSeries all, Selection range, ScanGuard guard) {
    int sizeMax = 2 * (guard.batchBytes() / BYTES_PER_POINT);
    var memory = new Reservation(guard);
    int[] starts = new int[all.count + 1];
    int[] ages = {};
    double[] values = {};
    int size = 0;
    for (int entry = 0; entry < all.count; starts[++entry] = size) {
      int first = size + POINTS_MAX > sizeMax ? -1 : part.decodeNeeded(entry, Long.MIN_VALUE + 1);
      Column decoded = part.decoded();
      int points = decoded.size() - first;
      if (first < 0 || points > POINTS_MAX) {
        continue;
      } else if (size + points > ages.length) {
        int capacity = Math.min(sizeMax, Math.max(2 * (size + points), 5 * all.count));
        memory.growTo(2L * BYTES_PER_POINT * capacity);
        ages = Arrays.copyOf(ages, capacity);
        values = Arrays.copyOf(values, capacity);
      }
      boolean isExact = true;
      for (int at = 0; at < points; at++) {
        long ageNanos = all.maxNanos - decoded.times()[first + at];
        ages[size + at] = (int) (ageNanos / AGE_UNIT_NANOS);
        values[size + at] = decoded.floatAt(first + at);
        isExact &= ageNanos >= 0 && (long) ages[size + at] * AGE_UNIT_NANOS == ageNanos;
      }
      size += isExact ? points : 0;
    }
    long sinceNanos = neededNanos(range) - SPARE_NANOS;
    return new LastPoints(
        all, sinceNanos, starts, Arrays.copyOf(ages, size), Arrays.copyOf(values, size));
  }

  long heapBytes() {
    return OBJECT_BYTES
        + (long) Integer.BYTES * starts.length
        + (long) BYTES_PER_POINT * values.length;
  }

  /** Whether it is in a list's order, and reaches far enough back. */
  boolean serves(MetricSeries all, Selection range) {
    return table.equals(all.table()) && sinceNanos <= neededNanos(range);
  }

  /** Returns false if the entry is left out. */
  boolean tryReadBack(int entry, long toNanos, RecentFloats into) {
    int start = starts[entry];
    int end = starts[entry + 1];
    int cell = into.makeRoom(end - start);
    long[] times = into.nanos();
    double[] floats = into.values();
    long fromNanos = into.fromNanos();
    for (int at = end - 1; at >= start; at--) {
      long nanos = lastNanos - (long) AGE_UNIT_NANOS * ages[at];
      if (nanos < fromNanos) {
        break;
      } else if (nanos <= toNanos) {
        times[--cell] = nanos;
        floats[cell] = values[at];
      }
    }
    into.take(cell, true);
    return start < end;
  }
}
