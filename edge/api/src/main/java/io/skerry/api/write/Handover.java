package io.skerry.api.write;

import java.util.concurrent.TimeUnit;

/**
 * Counts the bytes of parsed writes that the gateway's loop has yet to take. Parsers stop well
 * before it is full, so that what they have in hand still fits, no parsing is wasted, and the loop
 * gets the cores. Thread-safe.
 */
final class Handover {
  private final long maxBytes;
  private volatile long bytes;
  private volatile boolean saturated;

  Handover(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Says whether there was room. A write of any size fits unless the handover is full. */
  synchronized boolean add(long moreBytes) {
    if (isFull()) {
      return false;
    }
    bytes = bytes + moreBytes;
    return true;
  }

  synchronized void clear() {
    bytes = 0;
    notifyAll();
  }

  /** While the gateway can send no more of what it has taken, the handover counts as long. */
  synchronized void setSaturated(boolean value) {
    saturated = value;
    notifyAll();
  }

  boolean isFull() {
    return bytes >= maxBytes;
  }

  /** Whether parsing should wait. */
  boolean isLong() {
    return saturated || bytes >= maxBytes / 4 * 3;
  }

  /** Returns once the handover is not long, or at a deadline by {@link System#nanoTime}. */
  synchronized void awaitShort(long deadlineNanos) {
    try {
      while (isLong() && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
