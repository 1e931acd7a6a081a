package io.skerry.promql.model;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The memory that all the queries of one process share. Thread-safe. */
public final class QueryMemory {
  /** Kept back from large queries, so that they cannot starve small ones. */
  private static final int HEADROOM_DIVISOR = 4;

  private static final int SMALL_QUERY_DIVISOR = 32;

  private final long totalBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile @Nullable QueryBudget favoured;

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

  /** Whether a large query could take so much now. */
  public boolean hasRoomFor(long bytes) {
    return usedBytes() + bytes <= largeQueriesBytes();
  }

  /** Keeps room for one query's whole share from those that give way, or with null for none. */
  public void favour(@Nullable QueryBudget budget) {
    favoured = budget;
  }

  /** What large queries may use together. */
  public long largeQueriesBytes() {
    return totalBytes - totalBytes / HEADROOM_DIVISOR;
  }

  boolean tryTake(long bytes, long queryBytes, boolean givesWay) {
    QueryBudget first = givesWay ? favoured : null;
    long keptBytes = first == null ? 0 : queryBytesMax() - first.reservedBytes();
    long ceiling = queryBytes > smallQueryBytes() ? largeQueriesBytes() - keptBytes : totalBytes;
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
