package io.skerry.lsm;

/**
 * Learns how large a merge's file may be. A link may carry one object at a time, and then every
 * flush and manifest waits for the whole of that file. Safe for any thread.
 */
final class UploadPace {
  /** Before any upload has been timed, and on the slowest link. */
  static final long MIN_FILE_BYTES = 256 << 10;

  private static final long FILE_NANOS = 1_000_000_000;

  private long fileBytes = MIN_FILE_BYTES;

  /** What the link carries in about a second. */
  synchronized long fileBytes() {
    return fileBytes;
  }

  /** A quick upload is mostly latency, so it shows only that the link is at least so fast. */
  synchronized void record(long bytes, long nanos) {
    long carried = bytes * FILE_NANOS / Math.max(1, nanos);
    fileBytes = Math.max(carried, nanos > FILE_NANOS ? MIN_FILE_BYTES : fileBytes);
  }
}
