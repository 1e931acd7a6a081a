package io.skerry.gateway;

import io.skerry.base.env.Loop;
import java.time.Duration;

/**
 * Notices that the process has stood still. A request that lay in a socket meanwhile is older than
 * it looks: its client may have given up on it and sent a correction by another way.
 */
public final class Pauses {
  private static final Duration PULSE = Duration.ofMillis(500);

  /** A shorter pause fits in what a write's deadlines leave of its 30 s. */
  private static final long NOTICED_NANOS = 3_000_000_000L;

  /** Every socket that had bytes waiting is read within this time after a pause. */
  private static final long BACKLOG_NANOS = 1_000_000_000;

  /**
   * What the latest pulse knew.
   *
   * @param pausedNanos the pulse before the last pause
   * @param resumedNanos the pulse after it
   */
  private record Pulse(long nanos, long pausedNanos, long resumedNanos) {
    Pulse at(long nowNanos) {
      return nowNanos - nanos > NOTICED_NANOS
          ? new Pulse(nowNanos, nanos, nowNanos)
          : new Pulse(nowNanos, pausedNanos, resumedNanos);
    }
  }

  private final Loop loop;
  private volatile Pulse latest;

  Pauses(Loop loop) {
    this.loop = loop;
    long longAgo = loop.nowNanos() - Duration.ofDays(1).toNanos();
    latest = new Pulse(loop.nowNanos(), longAgo, longAgo);
    loop.every(PULSE, this::pulse);
  }

  /**
   * The earliest that a request which is complete now may have been so. For any thread.
   *
   * @param beganNanos when its first bytes were read
   */
  public long arrivalOf(long beganNanos) {
    Pulse known = latest;
    long nowNanos = loop.nowNanos();
    Pulse pulse = known.at(nowNanos);
    return beganNanos - pulse.resumedNanos < BACKLOG_NANOS ? pulse.pausedNanos : nowNanos;
  }

  /** Whether a request that began now would be taken for one that waited out a pause. */
  boolean justEnded() {
    long nowNanos = loop.nowNanos();
    return nowNanos - arrivalOf(nowNanos) > NOTICED_NANOS;
  }

  private void pulse() {
    Pulse last = latest;
    latest = last.at(loop.nowNanos());
  }
}
