package io.skerry.ingest;

/** Tells a parser which points are already past retention. Times are in nanoseconds. */
public interface Expiry {
  Expiry NONE = before(Long.MIN_VALUE);

  /** One cutoff for all series. */
  static Expiry before(long nanos) {
    return new Expiry() {
      @Override
      public long latestCutoff() {
        return nanos;
      }

      @Override
      public long cutoff(String metric, byte[] key, int offset, int length) {
        return nanos;
      }
    };
  }

  /** No point at or after this time has expired, so only earlier ones need {@link #cutoff}. */
  long latestCutoff();

  /** The series' points before this time have expired. */
  long cutoff(String metric, byte[] key, int offset, int length);
}
