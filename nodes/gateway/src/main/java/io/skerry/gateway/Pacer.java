package io.skerry.gateway;

import io.skerry.base.env.Loop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Chooses when the next tick runs. Whatever it carries, a tick costs the cluster a chain of
 * wake-ups, sends and syncs on every node it reaches, so ticks are spaced out whenever there is
 * something to gather, and further when they reach many nodes. A lone sender that waits for each
 * answer gains nothing by that, and its writes go at once unless they reach many nodes.
 *
 * <p>Spaced ticks fall on multiples of their period by the wall clock. Gateways whose clocks agree
 * then send together, and their frames share each node's wake-up, append and sync. Clocks that
 * disagree lose only that saving.
 */
final class Pacer {
  /** For this many periods after two writes overlapped, more are expected to. */
  private static final int BUSY_PERIODS = 10;

  /** The period doubles past each of these counts of nodes, so unlike periods still coincide. */
  private static final int MANY_NODES = 24;

  private static final int VERY_MANY_NODES = 72;

  private final Loop loop;
  private final long basePeriodNanos;
  private final Runnable tick;
  private long periodNanos;
  private long busyUntilNanos;

  private boolean armed;

  Pacer(Loop loop, Duration period, Runnable tick) {
    this.loop = loop;
    this.basePeriodNanos = period.toNanos();
    this.tick = tick;
    busyUntilNanos = loop.nowNanos();
  }

  /** Makes sure that a tick is coming. */
  void request() {
    if (armed) {
      return;
    }
    armed = true;
    if (loop.nowNanos() - busyUntilNanos >= 0) {
      loop.atTurnEnd(this::run);
    } else {
      long wallNanos = TimeUnit.MILLISECONDS.toNanos(loop.wallMillis());
      long waitNanos = periodNanos - Math.floorMod(wallNanos, periodNanos);
      loop.after(Duration.ofNanos(waitNanos), this::run);
    }
  }

  void ticked(long nowNanos, long openWrites, int nodesReached) {
    int doublings = nodesReached > VERY_MANY_NODES ? 2 : nodesReached > MANY_NODES ? 1 : 0;
    periodNanos = basePeriodNanos << doublings;

    if (openWrites > 1 || doublings > 0) {
      busyUntilNanos = nowNanos + BUSY_PERIODS * periodNanos;
    }
  }

  private void run() {
    armed = false;
    tick.run();
  }
}
