package io.skerry.ingest.request;

import java.util.function.LongPredicate;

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

  /** The series takes all points from this time on. See {@link #closedBefore} for the others. */
  long cutoff(String metric, byte[] key, int offset, int length);

  /**
   * The times at which a series takes no points.
   *
   * @param rolledUp those that former rules may have rolled up
   */
  record Closed(long expiredBefore, LongPredicate rolledUp) {}

  /** For a series with this {@link #cutoff}. */
  default Closed closedBefore(long cutoff, String metric, byte[] key, int offset, int length) {
    return new Closed(cutoff, _ -> false);
  }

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

  /** Points before this time are too old for the sender. Asked once for each request. */
  default long oldest() {
    return Long.MIN_VALUE;
  }

  /** Points after this time are too far in the future. Asked once for each request. */
  default long horizon() {
    return Long.MAX_VALUE;
  }
}
