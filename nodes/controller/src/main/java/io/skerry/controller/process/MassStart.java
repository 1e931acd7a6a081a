package io.skerry.controller.process;

/**
 * Whether most storage nodes are starting together. Those that share a machine then stall each
 * other for seconds, and each failover would add a replay to that.
 */
final class MassStart {
  /** A node that cannot get ready must not excuse the others for good. */
  static final int YOUNG_TICKS = 90 * Ticks.PER_SECOND;

  /**
   * The last nodes to get ready meet the senders' backlog with cold code. So a start is taken to go
   * on for half as long as it has lasted beyond this.
   */
  private static final int QUICK_TICKS = 10 * Ticks.PER_SECOND;

  private final Ticks ticks;
  private long beganAt;
  private long until;

  MassStart(Ticks ticks) {
    this.ticks = ticks;
  }

  /**
   * Call at each tick, with counts of the live storage nodes.
   *
   * @param young those that were first heard to be unready within {@link #YOUNG_TICKS}
   * @param unready those of the young that still are
   */
  void review(long nodes, long young, long unready) {
    if (2 * young > nodes && unready > 1) {
      beganAt = ticks.since(until) > QUICK_TICKS || until == 0 ? ticks.now() : beganAt;
      until = ticks.now() + 1 + Math.max(0, ticks.since(beganAt) - QUICK_TICKS) / 2;
    }
  }

  boolean underWay() {
    return ticks.now() < until;
  }
}
