package io.skerry.write;

/**
 * What a gateway knows of a storage node's monotonic clock. A reading was taken before it arrived,
 * so the node's clock is at least that far on, however slow the network. The two clocks need no
 * common origin, and must only run at about the same rate.
 */
public final class NodeClock {
  /** The clocks' rates may differ by one part in this many. */
  private static final int DRIFT_DIVISOR = 1000;

  private long incarnation;
  private long readingNanos;
  private long heardNanos;

  /** Takes in the reading in a reply, which arrived at {@code nowNanos} by the gateway's clock. */
  public void heard(WriteMessage.Reply reply, long nowNanos) {
    incarnation = reply.room().incarnation();
    readingNanos = reply.clockNanos();
    heardNanos = nowNanos;
  }

  /** A deadline that passes no later than a moment on the gateway's clock. */
  public Deadline noLaterThan(long gatewayNanos) {
    long aheadNanos = gatewayNanos - heardNanos;
    return new Deadline(
        incarnation, readingNanos + aheadNanos - Math.abs(aheadNanos) / DRIFT_DIVISOR);
  }
}
