package io.skerry.api.read;

import io.skerry.query.protocol.ReadCost;
import java.time.Duration;

/** What the storage nodes say of a query's reads. Thread-safe. */
final class QueryProgress {
  /** Nodes repeat that a read is queued more often than this. */
  private static final long QUEUED_LASTS_NANOS = Duration.ofMillis(1_400).toNanos();

  private boolean wasQueued;
  private long lastQueuedNanos;
  private long queuedNanos;
  private long scanNanos;
  private ReadCost cost = ReadCost.NONE;

  synchronized void onCost(ReadCost ofRead) {
    cost = cost.then(ofRead);
  }

  /** Of the reads that are complete. */
  synchronized ReadCost cost() {
    return cost;
  }

  synchronized void onWorking(boolean queued, long moreScanNanos, long nowNanos) {
    scanNanos += moreScanNanos;
    if (queued) {
      queuedNanos += wasQueued ? Math.min(nowNanos - lastQueuedNanos, QUEUED_LASTS_NANOS) : 0;
      wasQueued = true;
      lastQueuedNanos = nowNanos;
    }
  }

  synchronized boolean isQueued(long nowNanos) {
    return wasQueued && nowNanos - lastQueuedNanos < QUEUED_LASTS_NANOS;
  }

  /** How long it has waited behind other queries on at least one node. */
  synchronized long queuedNanos() {
    return queuedNanos;
  }

  /** The time that nodes' threads have spent on it, short of their last second. */
  synchronized long scanNanos() {
    return scanNanos;
  }
}
