package io.skerry.promql.model;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that all the queries of one process share. Thread-safe. */
public final class QueryMemory {
  /** Kept back from large queries, so that they cannot starve small ones. */
  private static final int HEADROOM_DIVISOR = 4;

  private static final int SMALL_QUERY_DIVISOR = 32;

  private final long totalBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public QueryMemory(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  /** One query may use half of the total. */
  public long queryBytesMax() {
    return totalBytes / 2;
  }

  /** Only queries up to this size may use the last quarter. */
  public long smallQueryBytes() {
    return totalBytes / SMALL_QUERY_DIVISOR;
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  public QueryBudget newBudget() {
    return new QueryBudget(this, null);
  }

  boolean tryTake(long bytes, long queryBytes) {
    long ceiling =
        totalBytes - (queryBytes > smallQueryBytes() ? totalBytes / HEADROOM_DIVISOR : 0);
    if (usedBytes.addAndGet(bytes) > ceiling) {
      usedBytes.addAndGet(-bytes);
      return false;
    }
    return true;
  }

  void giveBack(long bytes) {
    usedBytes.addAndGet(-bytes);
  }
}
