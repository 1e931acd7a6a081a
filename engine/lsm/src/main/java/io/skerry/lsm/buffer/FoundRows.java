package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.LastWrites;
import io.skerry.rows.Values;
import io.skerry.series.ScanGuard;
import java.util.Arrays;

/** The rows that a walk back through a buffer found for one series, newest write first. */
final class FoundRows {
  private static final int USUAL_VALUE_BYTES = 4;
  private static final int TOUCHED_ROWS = 64;

  /** Up to so many rows of a series are still in the cache from the walk that found them. */
  private static final int CACHED_ROWS_MAX = 256;

  /** Keeps the touching reads from being dropped. */
  @SuppressWarnings("unused")
  private int touched;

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

  void add(long row) {
    int index = extend(1);
    found[index] = row;
  }

  /** Adds rows for the caller to {@link #set}, and returns the index of the first. */
  int extend(int more) {
    int first = count;
    if (count + more > found.length) {
      guard.admitPoints(count + more);
      found = Arrays.copyOf(found, Math.max(count + more + more / 8, 2 * count));
    }
    count += more;
    return first;
  }

  void set(int index, long row) {
    found[index] = row;
  }

  /** Brings a row's head, and most likely a field, into the cache. The caller keeps the result. */
  static int touch(byte[][] pages, int address, int field) {
    byte[] page = pages[RowLog.page(address)];
    int offset = RowLog.offset(address);
    int value = offset + RowLog.HEADER_BYTES + USUAL_VALUE_BYTES * (field + 1);
    return page[offset] + page[Math.min(value, page.length - 1)];
  }

  /** Touches the next rows from an index, counting from the oldest write. */
  private void touchFrom(int index, byte[][] pages) {
    int sum = 0;
    for (int at = Math.max(0, count - index - TOUCHED_ROWS); at < count - index; at++) {
      sum += touch(pages, (int) (found[at] >>> Integer.SIZE), (int) found[at]);
    }
    touched += sum;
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
      if (count > CACHED_ROWS_MAX && index % TOUCHED_ROWS == 0) {
        touchFrom(index, pages);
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
