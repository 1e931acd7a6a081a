package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.LastWrites;
import io.skerry.rows.Values;
import io.skerry.series.ScanGuard;
import java.util.Arrays;

/** The rows that a walk back through a buffer found for one series, newest write first. */
final class FoundRows {
  /** Each is a {@link RowWalk#row}. */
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
    add(RowWalk.row(address, field));
  }

  void add(long row) {
    if (count == found.length) {
      guard.admitPoints(count);
      found = Arrays.copyOf(found, 2 * count);
    }
    found[count++] = row;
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
    int textBytes = into.text().size();
    boolean mayHaveLosers = into.keepsText();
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
        if (mayHaveLosers && keepLastWrites(pages)) {
          into.truncate(first);
          into.text().setSize(textBytes);
          return appendTo(into, pages, weightMax);
        }
        mayHaveLosers = false;
        guard.admitPoints(into.weight());
      }
    }
    return true;
  }

  /**
   * Drops the rows that later ones overwrite, so that their text is not copied, if there are any.
   */
  private boolean keepLastWrites(byte[][] pages) {
    long[] times = new long[count];
    Arrays.setAll(
        times,
        index ->
            RowLog.timestamp(pages[RowLog.page(address(index))], RowLog.offset(address(index))));
    LastWrites lastWrites = new LastWrites();
    int kept = LastWrites.strictlyAscending(times, count) ? count : lastWrites.choose(times, count);
    if (kept == count) {
      return false;
    }
    long[] winners = new long[kept];
    int[] chosen = lastWrites.winners();
    Arrays.setAll(winners, index -> found[count - 1 - chosen[index]]);
    System.arraycopy(winners, 0, found, 0, kept);
    count = kept;
    sort();
    return true;
  }
}
