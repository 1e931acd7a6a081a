package io.skerry.runtime.http;

/**
 * What one connection has of a {@link BodyBudget}. Its own loop grows it, and any thread may evict
 * it, which frees the memory at once. Its monitor guards that memory.
 */
abstract class BodyShare {
  final BodyBudget budget;
  private final Runnable onEvicted;
  private volatile int heldBytes;
  private volatile boolean inUse;
  private boolean evicted;

  /** Runs {@code onEvicted} on the thread that needed the room. */
  BodyShare(BodyBudget budget, Runnable onEvicted) {
    this.budget = budget;
    this.onEvicted = onEvicted;
  }

  /** The most that may yet arrive. */
  abstract int missingBytes();

  /** When it last got noticeably nearer to its end. */
  abstract long advancedNanos();

  boolean isBulk() {
    return false;
  }

  /** Lets go of the memory that the budget has been given back. */
  void free() {}

  final int heldBytes() {
    return heldBytes;
  }

  final boolean isInUse() {
    return inUse;
  }

  /** What a handler uses cannot be evicted. Returns false if it already has been. */
  final synchronized boolean setInUse(boolean used) {
    inUse = used;
    return !evicted;
  }

  final synchronized boolean isEvicted() {
    return evicted;
  }

  /** For the budget. Returns false, and takes nothing, if it has been evicted. */
  final synchronized boolean take(int bytes) {
    if (!evicted) {
      heldBytes = heldBytes + bytes;
      budget.register(this);
    }
    return !evicted;
  }

  /** Returns the bytes that this has freed. */
  final int evict() {
    int bytes;
    synchronized (this) {
      bytes = heldBytes;
      if (inUse || bytes == 0) {
        return 0;
      }
      evicted = true;
      release();
    }
    onEvicted.run();
    return bytes;
  }

  final synchronized void release() {
    shrinkTo(0);
    free();
  }

  final synchronized void shrinkTo(int bytes) {
    int excess = heldBytes - bytes;
    if (excess > 0) {
      heldBytes = bytes;
      budget.release(this, excess);
    }
  }
}
