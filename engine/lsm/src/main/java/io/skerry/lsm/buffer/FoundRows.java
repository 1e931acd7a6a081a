package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.rows.Values;
import io.skerry.series.ScanGuard;
import java.util.Arrays;

/** The rows that a walk back through a buffer found for one series, newest write first. */
final class FoundRows {
  /** An address in the high half and a field in the low. */
  private long[] found = new long[8];

  private int count;

  private final ScanGuard guard;

  FoundRows(ScanGuard guard) {
    this.guard = guard;
  }

  int count() {
    return count;
  }

  void clear() {
    count = 0;
  }

  void add(int address, int field) {
    if (count == found.length) {
      guard.admitPoints(count);
      found = Arrays.copyOf(found, 2 * count);
    }
    found[count++] = (long) address << Integer.SIZE | field;
  }

  /** The address of a row, counting from the oldest write. */
  int address(int index) {
    return (int) (found[count - 1 - index] >>> Integer.SIZE);
  }

  /** Restores the order after several streams were walked one after another. */
  void sort() {
    Arrays.sort(found, 0, count);
    for (int low = 0, high = count - 1; low < high; low++, high--) {
      long swapped = found[low];
      found[low] = found[high];
      found[high] = swapped;
    }
  }

  /** Appends the points oldest write first, or returns false once the column is too heavy. */
  boolean appendTo(Column into, byte[][] pages, int weightMax) {
    if (into.weight() > weightMax) {
      return false;
    }
    guard.admitPoints(into.weight() + count);
    int first = into.extend(count);
    for (int index = 0; index < count; index++) {
      if (into.weight() - count > weightMax) {
        into.truncate(first + index);
        return false;
      }
      long row = found[count - 1 - index];
      int address = (int) (row >>> Integer.SIZE);
      byte[] page = pages[RowLog.page(address)];
      into.times()[first + index] = RowLog.timestamp(page, RowLog.offset(address));
      into.setValue(first + index, page, RowLog.offset(address) + RowLog.HEADER_BYTES, (int) row);
      if (into.tags()[first + index] == Values.STRING) {
        guard.admitPoints(into.weight());
      }
    }
    return true;
  }
}
