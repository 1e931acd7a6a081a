package io.skerry.gateway;

import io.skerry.base.env.Loop;
import java.time.Duration;

/**
 * Chooses when the next tick runs. Whatever it carries, a tick costs the cluster a chain of
 * wake-ups, sends and syncs on every node it reaches, so ticks are spaced out whenever there is
 * something to gather, and further when they reach many nodes. A lone sender that waits for each
 * answer gains nothing by that, and its writes go at once unless they reach many nodes.
 *
 * <p>Spaced ticks fall on multiples of their period, by the clock of one storage node that all
 * gateways read. They then send together, whatever their own clocks say, and their frames share
 * each node's wake-up, append and sync.
 */
final class TickTimer {
  /** For this many periods after two writes overlapped, more are expected to. */
  private static final int BUSY_PERIODS = 10;

  /** The period grows by the base period past each of these counts of nodes. */
  private static final int MANY_NODES = 24;

  private static final int VERY_MANY_NODES = 72;

  /** A reading that was slow to arrive moves the shared clock back by at most this much. */
  private static final long SLEW_NANOS = 100_000;

  private final Loop loop;
  private final long basePeriodNanos;
  private final Runnable tick;
  private long periodNanos;
  private long busyUntilNanos;
  private long sharedIncarnation;
  private long sharedOffsetNanos;
  private boolean armed;
  private boolean aligned;

  TickTimer(Loop loop, Duration period, Runnable tick) {
    this.loop = loop;
    this.basePeriodNanos = period.toNanos();
    this.tick = tick;
    busyUntilNanos = loop.nowNanos();
  }

  /** Takes a reading of the shared clock, which has just arrived from the node that keeps it. */
  void readClock(long incarnation, long clockNanos) {
    long offsetNanos = clockNanos - loop.nowNanos();
    sharedOffsetNanos =
        incarnation == sharedIncarnation
            ? Math.max(offsetNanos, sharedOffsetNanos - SLEW_NANOS)
            : offsetNanos;
    sharedIncarnation = incarnation;
  }

  /** Makes sure that a tick is coming. */
  void request() {
    if (armed) {
      return;
    }
    armed = true;
    aligned = loop.nowNanos() - busyUntilNanos < 0;
    if (aligned) {
      loop.after(Duration.ofNanos(untilMultiple(loop.nowNanos())), this::run);
    } else {
      loop.atTurnEnd(this::run);
    }
  }

  /** Whether the tick under way fell on a multiple of the period. */
  boolean aligned() {
    return aligned;
  }

  void ticked(long nowNanos, long openWrites, int nodesReached) {
    int periods = nodesReached > VERY_MANY_NODES ? 3 : nodesReached > MANY_NODES ? 2 : 1;
    periodNanos = basePeriodNanos * periods;

    if (openWrites > 1 || periods > 1) {
      busyUntilNanos = nowNanos + BUSY_PERIODS * periodNanos;
    }
  }

  /** When a tick that is asked for now will run. */
  long nextNanos() {
    long now = loop.nowNanos();
    return now - busyUntilNanos < 0 ? now + untilMultiple(now) : now;
  }

  private long untilMultiple(long nowNanos) {
    return periodNanos - Math.floorMod(nowNanos + sharedOffsetNanos, periodNanos);
  }

  private void run() {
    armed = false;
    tick.run();
  }
}
