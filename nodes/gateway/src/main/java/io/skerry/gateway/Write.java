package io.skerry.gateway;

import io.skerry.rows.RoutedRows;
import org.jspecify.annotations.Nullable;

/** One request, from its arrival until its answer. */
final class Write {
  private static final int OVERHEAD_BYTES = 1024;
  private static final int BYTES_PER_ROW = 4;
  private static final int BYTES_PER_RUN = 24;

  /** Rises with the order of arrival. */
  final long number;

  final RoutedRows rows;
  final WriteListener listener;
  final long arrivedNanos;

  /** The memory that it holds, its connection's state included. */
  final long bytes;

  /** While it waits: the region that last held it back, and the bytes it has for that region. */
  @Nullable Lane blocker;

  int bytesForBlocker;

  /** Once admitted: the runs that are neither acknowledged nor abandoned. */
  int openRuns;

  /** Once admitted: why some of its rows were abandoned. */
  @Nullable String doubt;

  Write(long number, RoutedRows rows, WriteListener listener, long arrivedNanos) {
    this.number = number;
    this.rows = rows;
    this.listener = listener;
    this.arrivedNanos = arrivedNanos;
    bytes =
        OVERHEAD_BYTES
            + rows.bodies().length
            + (long) BYTES_PER_ROW * rows.count()
            + (long) BYTES_PER_RUN * rows.runs();
    openRuns = rows.runs();
  }
}
