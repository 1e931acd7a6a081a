package io.skerry.query.node;

import io.skerry.base.env.Loop;
import io.skerry.query.node.ScanPhases.Phase;

/**
 * What wide scans cost this node in time. Every node gets the same ones, so the controller can
 * compare nodes by that. Waits for the log, the store and the gateway are left out.
 */
public final class WideScanMeter {
  /**
   * The time since the last reading.
   *
   * @param busyPermille for how much of it the query threads had such a scan, with a core or not
   * @param waitMicros how much of it the mean scan spent in queues and on those threads
   */
  public record Reading(int busyPermille, long waitMicros) {}

  private final Loop loop;
  private final int threads;
  private int running;
  private int queued;
  private int ended;
  private long runningNanos;
  private long queuedNanos;
  private long countedNanos;
  private long readNanos;

  WideScanMeter(Loop loop, int threads) {
    this.loop = loop;
    this.threads = threads;
    countedNanos = loop.nowNanos();
    readNanos = countedNanos;
  }

  void onChange(Phase from, Phase to, long nowNanos) {
    countTo(nowNanos);
    tally(from, -1);
    tally(to, 1);
  }

  void onEnded() {
    ended++;
  }

  /** Starts afresh. */
  public Reading take() {
    countTo(loop.nowNanos());
    var reading =
        new Reading(
            (int) (1_000 * runningNanos / threads / Math.max(1, countedNanos - readNanos)),
            (runningNanos + queuedNanos) / Math.max(1, ended + running + queued) / 1_000);
    readNanos = countedNanos;
    runningNanos = 0;
    queuedNanos = 0;
    ended = 0;
    return reading;
  }

  private void countTo(long nowNanos) {
    runningNanos += running * (nowNanos - countedNanos);
    queuedNanos += queued * (nowNanos - countedNanos);
    countedNanos = nowNanos;
  }

  private void tally(Phase phase, int change) {
    running += phase == Phase.SCANNING ? change : 0;
    queued += phase == Phase.ADMISSION || phase == Phase.LANE ? change : 0;
  }
}
