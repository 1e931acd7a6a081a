package io.skerry.ingest;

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

  /** A series has the {@link #ordinaryCutoff} unless this or {@link #singlesOutMetric} holds. */
  default boolean singlesOutKey(byte[] key, int offset, int length) {
    return true;
  }

  default boolean singlesOutMetric(String metric) {
    return true;
  }

  /** The cutoff of a series that no rule matches. */
  default long ordinaryCutoff() {
    return latestCutoff();
  }

  /** Points after this time are too far in the future. Asked once for each request. */
  default long horizon() {
    return Long.MAX_VALUE;
  }
}
