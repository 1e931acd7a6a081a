package io.skerry.ingest;

import java.util.List;

/** Tells a parser which points are past retention or too far ahead. Times are in nanoseconds. */
public interface Expiry {
  Expiry NONE =
      new Expiry() {
        @Override
        public long latestCutoff() {
          return Long.MIN_VALUE;
        }

        @Override
        public long cutoff(String metric, byte[] key, int offset, int length) {
          return Long.MIN_VALUE;
        }
      };

  /** No point at or after this time has expired, so only earlier ones need {@link #cutoff}. */
  long latestCutoff();

  /** The series' points before this time have expired. */
  long cutoff(String metric, byte[] key, int offset, int length);

  /** The latest {@link #cutoff} among the series of one row. */
  default long latestCutoff(List<String> metrics, byte[] key, int offset, int length) {
    return metrics.stream()
        .mapToLong(metric -> cutoff(metric, key, offset, length))
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** Points after this time are too far in the future. Asked once for each request. */
  default long horizon() {
    return Long.MAX_VALUE;
  }
}
