package io.skerry.gateway;

import io.skerry.rows.RoutedRows;
import org.jspecify.annotations.Nullable;

/** One request, from its arrival until its answer. */
final class Write {
  static final int NO_REGION = -1;

  private static final int OVERHEAD_BYTES = 1024;

  /** In its own arrays, and in those of its {@link Cut} if each row is a part. */
  private static final int BYTES_PER_ROW = 24;

  /** Rises with the order of arrival. */
  final long number;

  /** Once it is overdue, only those that are still open. */
  RoutedRows rows;

  final WriteListener listener;
  final long arrivedNanos;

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

  Write(long number, RoutedRows rows, WriteListener listener, long arrivedNanos) {
    this.number = number;
    this.rows = rows;
    this.listener = listener;
    this.arrivedNanos = arrivedNanos;

    bytes = weigh(rows);
    openRows = rows.count();
  }

  /** Lets go of all rows but these, and returns the memory that this frees. */
  long keepOnly(int[] indexes) {
    long before = bytes;
    rows = rows.only(indexes);
    bytes = weigh(rows);
    listener.onOverdue();
    return before - bytes;
  }

  private static long weigh(RoutedRows rows) {
    return OVERHEAD_BYTES + rows.heapBytes() + (long) BYTES_PER_ROW * rows.count();
  }
}
