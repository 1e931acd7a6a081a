package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.Stretch;
import io.skerry.rows.Values;
import io.skerry.series.ScanGuard;
import java.util.Arrays;

/**
 * What one reader sees of some slots of a {@link StreamGroup}, within a range of time. Its
 * <em>parts</em> are the blocks that overlap the range, oldest first, and then the tail.
 */
final class GroupScan {
  static final long NO_ROW = -1;

  private static final int OBJECT_BYTES = 256;

  /** A series is admitted as it grows once it has so many points. */
  private static final int POINTS_UNCHECKED = 4096;

  /** More rows may be resends of a few points, so they are weeded out as they are read. */
  private static final int APPENDED_ROWS_MAX = 128 << 10;

  private final int lastOrder;
  private final ScanGuard guard;
  private final SortedRows[] parts;

  /** For each part, no row of it or of an older one is later. */
  private final long[] maxNanosUpTo;

  /** It reserves its heap from the guard. {@code wanted} is as long as the group has slots. */
  static GroupScan of(
      StreamGroup group,
      int lastOrder,
      boolean[] wanted,
      long minNanos,
      long maxNanos,
      ScanGuard guard) {
    RowTail tail = group.shareTail();
    RowBlock[] blocks = tail.blocksWithin(minNanos, maxNanos, lastOrder);
    var sorted =
        new SortedTail(tail, tail.countUpTo(lastOrder), group.fieldCount, wanted, minNanos, guard);
    guard.reserve(
        OBJECT_BYTES + 2L * Long.BYTES * blocks.length + 3L * wanted.length + 2L * sorted.size());
    SortedRows[] parts = Arrays.copyOf(blocks, blocks.length + 1, SortedRows[].class);
    parts[blocks.length] = sorted;
    return new GroupScan(parts, lastOrder, guard);
  }

  GroupScan(SortedRows[] parts, int lastOrder, ScanGuard guard) {
    this.parts = parts;
    this.lastOrder = lastOrder;
    this.guard = guard;
    maxNanosUpTo = new long[parts.length];
    long latest = Long.MIN_VALUE;
    for (int part = 0; part < parts.length; part++) {
      latest = Math.max(latest, parts[part].maxNanos());
      maxNanosUpTo[part] = latest;
    }
  }

  /** No row is later. */
  long maxNanos() {
    return parts.length == 0 ? Long.MIN_VALUE : maxNanosUpTo[parts.length - 1];
  }

  /** The last write to a slot's latest time in an inclusive range: its part above its row. */
  long latest(int slot, long fromNanos, long toNanos) {
    long found = NO_ROW;
    long foundNanos = fromNanos;
    for (int part = parts.length - 1; part >= 0; part--) {
      if (!beats(maxNanosUpTo[part], foundNanos, found)) {
        break;
      }
      SortedRows rows = parts[part];
      boolean ascends = rows.ascends(slot);
      for (int start = rows.start(slot), row = rows.end(slot, lastOrder) - 1; row >= start; row--) {
        long nanos = rows.nanos(row);
        if (nanos <= toNanos) {
          if (beats(nanos, foundNanos, found)) {
            found = (long) part << Integer.SIZE | row;
            foundNanos = nanos;
          }
          if (ascends) {
            break;
          }
        }
      }
    }
    return found;
  }

  private static boolean beats(long nanos, long foundNanos, long found) {
    return nanos > foundNanos || (nanos == foundNanos && found == NO_ROW);
  }

  /** That of a row that {@link #latest} has found. */
  SortedRows partOf(long found) {
    return parts[(int) (found >>> Integer.SIZE)];
  }

  long nanosOf(long found) {
    return partOf(found).nanos((int) found);
  }

  /** How many rows a slot has, also outside the range. */
  int rowCount(int slot) {
    int count = 0;
    for (SortedRows rows : parts) {
      count += rows.end(slot, lastOrder) - rows.start(slot);
    }
    return count;
  }

  void addRuns(int slot, int field, SeriesRows series) {
    series.addStream(parts, slot, lastOrder, field);
  }

  Stretch.Reader readerOf(int slot, int field) {
    return (from, to, weightMax, into) -> read(slot, field, from, to, weightMax, into);
  }

  /** See {@link Stretch.Reader}. */
  boolean read(int slot, int field, long fromNanos, long toNanos, int weightMax, Column into) {
    if (into.weight() > weightMax) {
      return false;
    } else if (tryAppend(
        slot, field, fromNanos, toNanos, Math.min(weightMax, APPENDED_ROWS_MAX), into)) {
      return true;
    }
    var series = new SeriesRows(guard);
    addRuns(slot, field, series);
    return series.read(fromNanos, toNanos, weightMax, into);
  }

  /**
   * Appends the points oldest write first. If it might pass {@code rowsMax} or would copy text, it
   * leaves the column as it was and returns false.
   */
  private boolean tryAppend(
      int slot, int field, long fromNanos, long toNanos, int rowsMax, Column into) {
    int first = into.size();
    int textBytes = into.text().size();
    for (SortedRows rows : parts) {
      int start = rows.start(slot);
      int end = rows.maxNanos() < fromNanos ? start : rows.end(slot, lastOrder);
      if (end == start) {
        continue;
      }
      int count = into.size() - first + end - start;
      if (count > POINTS_UNCHECKED && count <= rowsMax) {
        guard.admitPoints(into.weight() + end - start);
      }
      if (count <= rowsMax && rows instanceof RowBlock block && !block.hasText()) {
        block.appendWithin(start, end, field, fromNanos, toNanos, into);
      } else if (count > rowsMax
          || !appendEach(rows, start, end, field, fromNanos, toNanos, into)) {
        into.truncate(first);
        into.text().setSize(textBytes);
        return false;
      }
    }
    return true;
  }

  private static boolean appendEach(
      SortedRows rows, int start, int end, int field, long fromNanos, long toNanos, Column into) {
    int index = into.extend(end - start);
    for (int row = start; row < end; row++) {
      long nanos = rows.nanos(row);
      if (nanos >= fromNanos && nanos <= toNanos) {
        into.times()[index] = nanos;
        rows.readValue(row, field, into, index);
        if (into.tags()[index++] == Values.STRING && into.keepsText()) {
          return false;
        }
      }
    }
    into.truncate(index);
    return true;
  }
}
