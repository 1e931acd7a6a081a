package io.skerry.api.write;

import io.skerry.gateway.Saturation;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Counts the bytes of parsed writes that the gateway's loop has yet to take. Parsers stop well
 * before it is full, so that what they have in hand still fits, no parsing is wasted, and the loop
 * gets the cores. Thread-safe.
 */
final class Handover {
  private final long maxBytes;
  private final List<Runnable> onRelief = new CopyOnWriteArrayList<>();
  private volatile long bytes;
  private volatile Saturation saturation = Saturation.NONE;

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

  /** Runs a task whenever parsing may be able to go on. */
  void onRelief(Runnable task) {
    onRelief.add(task);
  }

  synchronized void clear() {
    boolean wasLong = isLong();
    bytes = 0;
    if (wasLong) {
      onRelief.forEach(Runnable::run);
    }
  }

  /** While the gateway can send no more of what it has taken, the handover counts as long. */
  synchronized void setSaturation(Saturation next) {
    if (next != saturation) {
      saturation = next;
      onRelief.forEach(Runnable::run);
    }
  }

  boolean isFull() {
    return bytes >= maxBytes;
  }

  /** Whether parsing should wait. */
  boolean isLong() {
    return saturation == Saturation.ALL || bytes >= maxBytes / 4 * 3;
  }

  boolean takesBackFill() {
    return saturation == Saturation.NONE && bytes < maxBytes / 8;
  }
}
