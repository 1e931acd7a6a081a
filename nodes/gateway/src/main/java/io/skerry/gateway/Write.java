package io.skerry.gateway;

import io.skerry.base.Invariant;
import io.skerry.rows.Freshness;
import io.skerry.rows.RoutedRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request, from its arrival until its answer. */
final class Write {
  static final int NO_REGION = -1;

  private static final int OVERHEAD_BYTES = 1024;

  /** In the arrays of its {@link Cut}, if each run is a part. */
  private static final int BYTES_PER_RUN = 20;

  /** Rises with the order of arrival. */
  final long number;

  /** Once it is overdue, only the rows that are still open. */
  PackedRows packed;

  /** Those of {@link #packed}. */
  RoutedRows rows;

  final WriteListener listener;
  final long arrivedNanos;

  /** When its present phase began. */
  long phaseNanos;

  /** See {@link Freshness}. */
  final boolean backFill;

  /** While it waits: whether it was last judged as back-fill that must give way. */
  boolean yields;

  /** Of admitted back-fill. */
  List<BackFillWindow.Slot> slots = List.of();

  /** The memory that it holds, its connection's state included. */
  long bytes;

  /** While it waits: the region that last held it back. */
  int blocker = NO_REGION;

  /** Whether that region counts it in a heavy flow. */
  boolean heavy;

  /** The rate that made a flow heavy when that was judged. */
  long heavyBytesPerSecond;

  /** Once admitted: the rows that are neither acknowledged nor abandoned. */
  int openRows;

  /** Once admitted: why some of its rows were abandoned. */
  @Nullable String doubt;

  /** The most runs that its cut holds of it. */
  private int runs;

  Write(
      long number, PackedRows packed, WriteListener listener, long arrivedNanos, long wallMillis) {
    this.number = number;
    this.packed = packed;
    rows = packed.rows();
    Invariant.check(rows.count() <= Cut.ROWS_OF_WRITE_MAX, "parsers limit a request's rows");
    this.listener = listener;
    this.arrivedNanos = arrivedNanos;
    backFill = Freshness.of(rows, wallMillis).isBackFill();
    runs = packed.runs();
    bytes = weigh();
    openRows = rows.count();
  }

  /** Lets go of all rows but those at some places, and returns the memory that this frees. */
  long keepOnly(int[] places) {
    long before = bytes;
    packed = packed.only(places);
    rows = packed.rows();
    runs = Math.min(runs, places.length);
    bytes = Math.min(before, weigh());
    listener.onOverdue();
    return before - bytes;
  }

  private long weigh() {
    return OVERHEAD_BYTES + packed.heapBytes() + (long) BYTES_PER_RUN * runs;
  }
}
