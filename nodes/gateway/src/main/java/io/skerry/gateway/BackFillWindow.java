package io.skerry.gateway;

import io.skerry.base.Invariant;

/**
 * Bounds the back-fill that is on its way to what was answered in about the last 200 ms. So it
 * grows while answers take less than that, and shrinks while they take more, wherever they queue.
 */
final class BackFillWindow {
  private static final double DELAY_NANOS = 200e6;

  /** By then a silent region admits nothing, and what it holds must not stop its neighbours. */
  private static final long STUCK_NANOS = 2_000_000_000;

  /** A write on its way. */
  final class Slot {
    private final long bytes;
    private final long round = rounds;
    private final long sentNanos = takenNanos;

    private Slot(long bytes) {
      this.bytes = bytes;
    }

    void release(long nowNanos) {
      if (round == rounds) {
        usedBytes -= bytes;
        Invariant.check(usedBytes >= 0, "a slot is released once");
        // Slow answers that come all at once must not pass for a high rate.
        double weight = DELAY_NANOS / Math.max(DELAY_NANOS, (double) (nowNanos - sentNanos));
        answeredBytes = windowBytes(nowNanos) + bytes * weight;
      }
    }
  }

  private final long minBytes;
  private long usedBytes;
  private long takenNanos;
  private double answeredBytes;
  private long fadedNanos;

  /** How often the writes on their way have been found stuck, and no longer counted. */
  private long rounds;

  BackFillWindow(long minBytes) {
    this.minBytes = minBytes;
  }

  /** Judged before a write is counted, so that one of any size can get in. */
  boolean hasRoom(long nowNanos) {
    return usedBytes < minBytes || usedBytes < windowBytes(nowNanos) || isStuck(nowNanos);
  }

  /** What is on its way, or was lately answered. */
  double recentBytes(long nowNanos) {
    return (double) usedBytes + windowBytes(nowNanos);
  }

  Slot take(long bytes, long nowNanos) {
    if (isStuck(nowNanos)) {
      rounds++;
      usedBytes = 0;
    }
    usedBytes += bytes;
    takenNanos = nowNanos;
    return new Slot(bytes);
  }

  private boolean isStuck(long nowNanos) {
    return nowNanos - takenNanos >= STUCK_NANOS;
  }

  /** Every waiting write asks at each tick, so the fading is worked out once for a moment. */
  private double windowBytes(long nowNanos) {
    if (nowNanos != fadedNanos && answeredBytes > 0) {
      answeredBytes *= StrictMath.exp((fadedNanos - nowNanos) / DELAY_NANOS);
    }
    fadedNanos = nowNanos;
    return answeredBytes;
  }
}
