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

  /** A longer gap between pulses is a pause. Those with no time to read between them add up. */
  private static final long PAUSE_NANOS = 1_000_000_000;

  /** The process may not have run at all in a longer gap between pulses. */
  private static final long LATE_NANOS = 600_000_000;

  /** Every socket that had bytes waiting is read within this much running time after a pause. */
  private static final long BACKLOG_NANOS = 1_000_000_000;

  /**
   * What the latest pulse knew.
   *
   * @param pausedNanos the pulse before the last run of pauses
   * @param resumedNanos the pulse after it, put off by each late pulse while the backlog was read
   * @param stillNanos the sum of those pauses
   */
  private record Pulse(long nanos, long pausedNanos, long resumedNanos, long stillNanos) {
    Pulse at(long nowNanos) {
      long gapNanos = nowNanos - nanos;
      boolean backlog = inBacklog(nanos);
      if (gapNanos > PAUSE_NANOS) {
        return backlog
            ? new Pulse(nowNanos, pausedNanos, nowNanos, stillNanos + gapNanos)
            : new Pulse(nowNanos, nanos, nowNanos, gapNanos);
      }
      long lostNanos = backlog && gapNanos > LATE_NANOS ? gapNanos : 0;
      return new Pulse(nowNanos, pausedNanos, resumedNanos + lostNanos, stillNanos);
    }

    boolean inBacklog(long readNanos) {
      return readNanos - resumedNanos < BACKLOG_NANOS;
    }
  }

  private final Loop loop;
  private volatile Pulse latest;

  Pauses(Loop loop) {
    this.loop = loop;
    long longAgo = loop.nowNanos() - Duration.ofDays(1).toNanos();
    latest = new Pulse(loop.nowNanos(), longAgo, longAgo, 0);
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
    return pulse.stillNanos > NOTICED_NANOS && pulse.inBacklog(beganNanos)
        ? pulse.pausedNanos
        : nowNanos;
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
