package io.skerry.base.env;

import java.util.concurrent.Callable;

/**
 * What a call to the object store is for, the most urgent first. A job's calls have the need of its
 * {@link Loop.Pool}, unless it is {@linkplain #of given another}.
 */
public enum StoreNeed {
  /** The log's own calls, and the cluster's membership and settings. */
  CONTROL,
  MANIFEST,
  TABLE,
  /** A read that a client waits for, or the files that rules need after a failover. */
  READ,
  /** What a dashboard's scan fetches ahead. */
  PANEL,
  UPLOAD,
  /** Prefetches, merges and sweeps. */
  SPARE;

  private static final ScopedValue<StoreNeed> CURRENT = ScopedValue.newInstance();

  /** That of the job on this thread. */
  public static StoreNeed current() {
    return CURRENT.orElse(CONTROL);
  }

  public static StoreNeed usualIn(Loop.Pool pool) {
    return switch (pool) {
      case JOURNAL, IO, REPLAY -> CONTROL;
      case OPEN -> MANIFEST;
      case URGENT_QUERY, QUERY, LONG_QUERY, FETCH -> READ;
      case FLUSH, UPLOAD -> UPLOAD;
      case BACKGROUND -> SPARE;
    };
  }

  /** The same job, whose calls have this need. */
  public <T> Callable<T> of(Callable<T> job) {
    return () -> run(job::call);
  }

  public <T, X extends Exception> T run(ScopedValue.CallableOp<T, X> job) throws X {
    return ScopedValue.where(CURRENT, this).call(job);
  }
}
