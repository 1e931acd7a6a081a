package io.skerry.logclient;

import io.skerry.base.Invariant;
import io.skerry.base.env.Loop;

/**
 * Bounds a queue's unanswered bytes by about what the log has committed for it in the last second.
 * A fast log so doubles the window at each round trip, and a slow one is never more than a second
 * or two behind. The rest waits at the client, where it cannot be dropped, set off a timer, or be
 * sent a second time to a new leader. See journal/starved-log.md.
 */
final class SendWindow {
  /** The least window, and the size at which a message takes no more entries. */
  static final int MESSAGE_BYTES = 128 << 10;

  private static final int MAX_BYTES = 16 << 20;
  private static final double FADING_NANOS = 1e9;

  private final Loop loop;
  private long unansweredBytes;
  private double committedBytes;
  private long fadedAtNanos;

  SendWindow(Loop loop) {
    this.loop = loop;
    fadedAtNanos = loop.nowNanos();
  }

  /** Whether one more message may be sent, of any size. */
  boolean hasRoom() {
    return exceeds(unansweredBytes);
  }

  boolean isHalfFull() {
    return !exceeds(2 * unansweredBytes);
  }

  void onSent(int bytes) {
    unansweredBytes += bytes;
  }

  void onCommitted(int bytes) {
    Invariant.check(bytes <= unansweredBytes, "only what was sent is committed");
    unansweredBytes -= bytes;
    fade();
    committedBytes += bytes;
  }

  /** What is unanswered will be sent again. */
  void rewind() {
    unansweredBytes = 0;
  }

  private boolean exceeds(long bytes) {
    if (bytes < MESSAGE_BYTES) {
      return true;
    }
    fade();
    return bytes < Math.min(MAX_BYTES, MESSAGE_BYTES + committedBytes);
  }

  private void fade() {
    long nowNanos = loop.nowNanos();
    committedBytes *= FADING_NANOS / (FADING_NANOS + (nowNanos - fadedAtNanos));
    fadedAtNanos = nowNanos;
  }
}
