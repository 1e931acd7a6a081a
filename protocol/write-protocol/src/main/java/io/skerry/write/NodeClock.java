package io.skerry.write;

/**
 * What a gateway knows of a storage node's monotonic clock. A reading was taken before it arrived,
 * so the node's clock is at least that far on, however slow the network. The two clocks need no
 * common origin, and must only run at about the same rate.
 *
 * <p>If the node's clock <i>leaps</i> ahead of the gateway's, the gateway's may have stood still,
 * as on a suspended machine. What the gateway had by then is that much older than it looks.
 */
public final class NodeClock {
  /** The clocks' rates may differ by one part in this many. */
  private static final int DRIFT_DIVISOR = 1000;

  /** A smaller gain fits in what a write's deadlines leave of its 30 s. */
  public static final long LEAP_NANOS = 3_000_000_000L;

  /** A request may have waited this much longer in the gateway's socket than its age says. */
  public static final long UNCOUNTED_NANOS = 1_000_000_000;

  /** No write lives this long, so leaps that are further apart do not add up. */
  private static final long KEPT_NANOS = 60_000_000_000L;

  private boolean known;
  private long incarnation;
  private long firstReadingNanos;
  private long readingNanos;
  private long heardNanos;

  /** How far ahead the node's clock was by the promptest reply, and when that came. */
  private long leadNanos;

  private long leadHeardNanos;
  private long leapNanos;
  private long leapHeardNanos;

  /**
   * Takes in the reading in a reply, which arrived at {@code nowNanos} by the gateway's clock.
   * Returns whether it shows a leap.
   */
  public boolean heard(WriteMessage.Reply reply, long nowNanos) {
    boolean comparable = !isFirst(reply);
    long gainNanos = reply.clockNanos() - nowNanos - leadNanos;
    long driftNanos = (nowNanos - leadHeardNanos) / DRIFT_DIVISOR;
    boolean leaps = comparable && gainNanos > LEAP_NANOS + driftNanos;
    if (leaps) {
      leapNanos = gainNanos + leapSince(nowNanos - KEPT_NANOS);
      leapHeardNanos = nowNanos;
    }
    if (!comparable || gainNanos >= -driftNanos) {
      leadNanos += gainNanos;
      leadHeardNanos = nowNanos;
    }
    if (!comparable) {
      firstReadingNanos = reply.clockNanos();
    }
    known = true;
    incarnation = reply.room().incarnation();
    readingNanos = reply.clockNanos();
    heardNanos = nowNanos;
    return leaps;
  }

  /** Whether the reply is the first of its process, and so can show no leap. */
  public boolean isFirst(WriteMessage.Reply reply) {
    return !known || incarnation != reply.room().incarnation();
  }

  /** For how long the gateway's clock may have stood still since it showed this time. */
  public long leapSince(long gatewayNanos) {
    return leapNanos > 0 && gatewayNanos - leapHeardNanos <= 0 ? leapNanos : 0;
  }

  /** Whether a request that seems to have arrived at this time may have waited through a leap. */
  public boolean doubts(long arrivedNanos) {
    return leapSince(arrivedNanos - UNCOUNTED_NANOS) > 0;
  }

  /** Whether no reply has come since this time on the gateway's clock. */
  public boolean isUnreadSince(long gatewayNanos) {
    return !known || heardNanos - gatewayNanos < 0;
  }

  /** A deadline that passes no later than a moment on the gateway's clock. */
  public Deadline noLaterThan(long gatewayNanos, long nowNanos) {
    long aheadNanos = gatewayNanos - heardNanos;
    return new Deadline(
        incarnation,
        readingNanos + aheadNanos - Math.abs(aheadNanos) / DRIFT_DIVISOR,
        nowNanos + leadNanos - (nowNanos - leadHeardNanos) / DRIFT_DIVISOR,
        firstReadingNanos,
        readingNanos);
  }
}
