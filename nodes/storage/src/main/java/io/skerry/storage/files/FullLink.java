package io.skerry.storage.files;

/**
 * Tells whether uploads share a link that one of them fills. A store that is slow to answer, or
 * slow for each stream, takes as long over a file whatever runs beside it. On a full link, a file
 * that ran beside others takes longer than the fastest did, in all and for each byte.
 */
final class FullLink {
  /** Behind an upload that takes less, no manifest waits long. */
  private static final long QUICK_NANOS = 1_000_000_000L;

  /** Uploads that run alone show nothing, so they are tried side by side again after this. */
  private static final long VERDICT_NANOS = 300_000_000_000L;

  /** The upload with the highest rate since the last verdict ended. */
  private long bestBytes;

  private long bestNanos = 1;
  private boolean full;
  private long foundNanos;

  void onUploaded(long bytes, long nanos, boolean hadCompany, long nowNanos) {
    if (nanos < QUICK_NANOS || (full && nowNanos - foundNanos > VERDICT_NANOS)) {
      full = false;
      bestBytes = 0;
    }
    if (bestBytes == 0 || nanos < usualNanos(bytes)) {
      bestBytes = Math.max(1, bytes);
      bestNanos = Math.max(1, nanos);
    } else if (hadCompany && nanos > Math.max(bestNanos, usualNanos(bytes)) * 3 / 2) {
      full = true;
      foundNanos = nowNanos;
    }
  }

  /** For how long a file and its manifest should have the link to themselves; 0 if not full. */
  long nanosFor(long bytes) {
    return full ? 2 * usualNanos(bytes) : 0;
  }

  private long usualNanos(long bytes) {
    return (long) ((double) bestNanos * bytes / bestBytes);
  }
}
