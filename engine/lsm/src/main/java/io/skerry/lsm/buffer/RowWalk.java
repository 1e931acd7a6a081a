package io.skerry.lsm.buffer;

import io.skerry.series.ScanGuard;
import java.util.Arrays;

/** A walk back through all the chains of one series' streams, newest write first. */
final class RowWalk {
  private static final int STEPS_BETWEEN_CHECKS = 1 << 12;

  private final byte[][] pages;
  private final ScanGuard guard;

  /** The next row of each chain, as a heap with the newest on top. */
  private final long[] heads;

  private int steps;
  private long row;
  private long nanos;

  /** Starts before the newest of these {@linkplain #row rows}, which are each chain's newest. */
  static RowWalk from(long[] heads, byte[][] pages, ScanGuard guard) {
    long[] ascending = heads.clone();
    Arrays.sort(ascending);
    long[] heap = new long[heads.length];
    Arrays.setAll(heap, index -> ascending[heap.length - 1 - index]);
    return new RowWalk(heap, pages, guard);
  }

  private RowWalk(long[] heads, byte[][] pages, ScanGuard guard) {
    this.heads = heads;
    this.pages = pages;
    this.guard = guard;
  }

  /** A row's address and the series' field in it, as one number that sorts by the address. */
  static long row(int address, int field) {
    return (long) address << Integer.SIZE | field;
  }

  static long nanosOf(long row, byte[][] pages) {
    int address = (int) (row >>> Integer.SIZE);
    return RowLog.timestamp(pages[RowLog.page(address)], RowLog.offset(address));
  }

  /** Another walk that goes on from here. */
  RowWalk copy() {
    return new RowWalk(heads.clone(), pages, guard);
  }

  boolean next() {
    int address = heads.length == 0 ? RowLog.NO_ROW : (int) (heads[0] >>> Integer.SIZE);
    if (address == RowLog.NO_ROW) {
      return false;
    }
    if (++steps % STEPS_BETWEEN_CHECKS == 0) {
      guard.check();
    }
    row = heads[0];
    nanos = nanosOf(row, pages);
    long before =
        row(RowLog.previous(pages[RowLog.page(address)], RowLog.offset(address)), (int) row);
    int at = 0;
    for (int child = 1; child < heads.length; child = 2 * at + 1) {
      child += child + 1 < heads.length && heads[child + 1] > heads[child] ? 1 : 0;
      if (heads[child] <= before) {
        break;
      }
      heads[at] = heads[child];
      at = child;
    }
    heads[at] = before;
    return true;
  }

  /** Moves to the next row in an inclusive range of time. */
  boolean nextWithin(long minNanos, long maxNanos) {
    while (next()) {
      if (isWithin(minNanos, maxNanos)) {
        return true;
      }
    }
    return false;
  }

  boolean isWithin(long minNanos, long maxNanos) {
    return nanos >= minNanos && nanos <= maxNanos;
  }

  long current() {
    return row;
  }

  int address() {
    return (int) (row >>> Integer.SIZE);
  }

  long nanos() {
    return nanos;
  }
}
