package io.skerry.gateway;

import io.skerry.base.env.Loop;
import io.skerry.base.env.Standstills;
import java.time.Duration;

/**
 * Notices that the process has stood still. A request that lay in a socket meanwhile is older than
 * it looks: its client may have given up on it and sent a correction by another way.
 */
public final class Pauses {
  private static final Duration PULSE = Duration.ofMillis(500);

  /** Just after a pause, so that little of the running time before another is taken for still. */
  private static final Duration QUICK_PULSE = Duration.ofMillis(50);

  /** A shorter pause fits in what a write's deadlines leave of its 30 s. */
  private static final long NOTICED_NANOS = 3_000_000_000L;

  private final Loop loop;
  private volatile Standstills latest;
  private boolean quickPulseDue;

  Pauses(Loop loop) {
    this.loop = loop;
    latest = new Standstills(loop.nowNanos());
    loop.every(PULSE, this::pulse);
  }

  /** The earliest that a request which begins now, with no backlog before it, may have come. */
  long arrivalOf(long nowNanos) {
    return arrivalOf(nowNanos, Duration.ZERO, nowNanos);
  }

  /**
   * The earliest that a request which is complete now may have been so. For any thread.
   *
   * @param beganNanos when its turn on its connection came
   * @param held for how long it may have waited for that turn
   * @param unreadSinceNanos it may have lain unread through any pause that ended later
   */
  public long arrivalOf(long beganNanos, Duration held, long unreadSinceNanos) {
    Standstills known = latest;
    long nowNanos = loop.nowNanos();
    Standstills pauses = known.at(nowNanos);
    long readNanos = Standstills.countsAsRead(beganNanos - held.toNanos(), unreadSinceNanos);
    return pauses.stillNanos(readNanos) > NOTICED_NANOS
        ? pauses.earliestArrival(readNanos)
        : nowNanos - held.toNanos();
  }

  /** Whether a request that began now would be taken for one that waited out a pause. */
  boolean justEnded() {
    long nowNanos = loop.nowNanos();
    return nowNanos - arrivalOf(nowNanos) > NOTICED_NANOS;
  }

  private void pulse() {
    long nowNanos = loop.nowNanos();
    Standstills pauses = latest.at(nowNanos);
    latest = pauses;
    if (!quickPulseDue && pauses.stillNanos(nowNanos) > 0) {
      quickPulseDue = true;
      loop.after(
          QUICK_PULSE,
          () -> {
            quickPulseDue = false;
            pulse();
          });
    }
  }
}
