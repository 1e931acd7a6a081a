package io.skerry.gateway;

import io.skerry.base.env.Loop;
import java.time.Duration;
import java.util.Arrays;

/**
 * Chooses when the next tick runs. Whatever it carries, a tick costs the cluster a chain of
 * wake-ups, sends and syncs on every node it reaches, so ticks are spaced out whenever there is
 * something to gather, and further when they reach many nodes or regions. A lone sender that waits
 * for each answer gains nothing by that, and its writes go at once unless they reach many nodes.
 *
 * <p>Spaced ticks fall on multiples of their period, by the clock of one storage node that all
 * gateways read. They then send together, whatever their own clocks say, and their frames share
 * each node's wake-up, append and sync. A tick that reaches many nodes is a <i>wave</i>: it begins
 * early enough to have all its frames packed by the multiple, and then sends them back to back.
 */
final class TickTimer {
  /** When a cut's frames leave. */
  enum Timing {
    /** Each as soon as it is packed, whatever other gateways do. */
    AT_ONCE,
    /** The same, beginning at a multiple of the period. */
    ALIGNED,
    /** All at a multiple of the period. */
    WAVE
  }

  /** For this many periods after two writes overlapped, more are expected to. */
  private static final int BUSY_PERIODS = 10;

  /** The period grows by a base period past each of these counts of nodes. */
  private static final int[] NODE_STEPS = {8, 24};

  /** Or past each of these counts of parts, since a longer tick has few more. */
  private static final int[] PART_STEPS = {200, 600, 2_000};

  private static final int MAX_PERIODS = 1 + PART_STEPS.length;

  /** Past either of these even a lone sender waits for ticks. Past the first they are waves. */
  private static final int MANY_NODES = 24;

  private static final int MANY_PARTS = 1_500;

  private static final int MANY_WAITING = 100;

  /**
   * A tick with this many rows, and as many as its nodes and parts call for, has long paid for
   * itself. It only holds up senders that wait for their answers, so the period is then halved.
   */
  private static final int MANY_ROWS = 6_000;

  private static final long ROWS_PER_NODE = 1_000;
  private static final long ROWS_PER_PART = 40;
  private static final int MAX_HALVINGS = 3;

  /** The counts of parts and rows are smoothed over about this many ticks. */
  private static final int SMOOTHING_TICKS = 16;

  /** A reading that was slow to arrive moves the shared clock back by at most this much. */
  private static final long SLEW_NANOS = 20_000;

  /** The lead falls by this fraction at each tick, and rises by as many times more when late. */
  private static final int LEAD_DIVISOR = 64;

  private static final int LEAD_RISE = 6;

  private static final Duration BREATHER = Duration.ofMillis(1);

  private final Loop loop;
  private final long basePeriodNanos;
  private final Runnable tick;
  private long periodNanos;
  private long busyUntilNanos;
  private long sharedIncarnation;
  private long sharedOffsetNanos;

  /** When the frames of the latest tick that was asked for are to leave. */
  private long dueNanos;

  /** How long before that a wave begins. It settles where about one wave in seven is late. */
  private long leadNanos;

  private int parts;
  private int rows;
  private int halvings;
  private int wantedPeriods = 1;
  private int sharedPeriods;
  private boolean manyNodes;
  private boolean armed;
  private boolean aligned;

  TickTimer(Loop loop, Duration period, Runnable tick) {
    this.loop = loop;
    this.basePeriodNanos = period.toNanos();
    this.tick = tick;
    periodNanos = basePeriodNanos;
    busyUntilNanos = loop.nowNanos();
    dueNanos = busyUntilNanos - MAX_PERIODS * basePeriodNanos;
  }

  /**
   * Takes a reading of the shared clock, which has just arrived from the node that keeps it, and
   * the longest period that a gateway has asked that node for.
   */
  void readClock(long incarnation, long clockNanos, int periods) {
    sharedPeriods = Math.min(periods, MAX_PERIODS);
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
      dueNanos = nextMultiple(loop.nowNanos());
      loop.after(Duration.ofNanos(dueNanos - leadNanos - loop.nowNanos()), this::run);
    } else {
      loop.atTurnEnd(this::run);
    }
  }

  /** The last tick left a backlog, so the next follows as soon as answers have been read. */
  void hurry() {
    if (!armed) {
      armed = true;
      aligned = false;
      loop.after(BREATHER, this::run);
    }
  }

  /** How the tick under way sends. */
  Timing timing() {
    return !aligned ? Timing.AT_ONCE : manyNodes ? Timing.WAVE : Timing.ALIGNED;
  }

  /** When the frames that the tick under way has packed begin to leave. */
  long leavingNanos() {
    long nowNanos = loop.nowNanos();
    return timing() == Timing.WAVE && dueNanos - nowNanos > 0 ? dueNanos : nowNanos;
  }

  /** How many base periods this gateway's own traffic calls for. */
  int wantedPeriods() {
    return wantedPeriods;
  }

  /** Ends a tick that began at {@code nowNanos} and has sent something. */
  void ticked(long nowNanos, long openWrites, int nodesReached, int partsSent, int rowsSent) {
    if (timing() == Timing.WAVE) {
      loop.sendAt(dueNanos);
      long stepNanos = Math.max(leadNanos, basePeriodNanos / 16) / LEAD_DIVISOR;
      leadNanos += loop.nowNanos() - dueNanos > 0 ? LEAD_RISE * stepNanos : -stepNanos;
    }
    parts += (partsSent - parts) / SMOOTHING_TICKS;
    manyNodes = nodesReached > MANY_NODES;
    wantedPeriods = 1 + Math.max(passed(NODE_STEPS, nodesReached), passed(PART_STEPS, parts));
    int periods = wantedPeriods == 1 ? 1 : Math.max(wantedPeriods, sharedPeriods);
    long manyRows = Math.max(MANY_ROWS, ROWS_PER_NODE * nodesReached + ROWS_PER_PART * parts);
    periodNanos = (basePeriodNanos * periods) >> halvings(rowsSent, manyRows);
    leadNanos = manyNodes ? Math.clamp(leadNanos, 0, periodNanos / 3) : 0;

    if (openWrites > 1 || manyNodes || parts > MANY_PARTS) {
      busyUntilNanos = nowNanos + BUSY_PERIODS * basePeriodNanos * periods;
    }
  }

  /**
   * Ends a tick that has sent nothing. Each looks at every waiting write, and each message asks for
   * one, so they stay spaced while many wait.
   */
  void tickedInVain(long nowNanos, int waitingWrites) {
    if (waitingWrites > MANY_WAITING) {
      busyUntilNanos = nowNanos + BUSY_PERIODS * basePeriodNanos * MAX_PERIODS;
    }
  }

  private static int passed(int[] steps, int count) {
    return (int) Arrays.stream(steps).filter(step -> count > step).count();
  }

  private int halvings(int rowsSent, long manyRows) {
    rows += (rowsSent - rows) / SMOOTHING_TICKS;
    if (rows > manyRows && halvings < MAX_HALVINGS) {
      halvings++;
      rows /= 2;
    } else if (rows < manyRows / 3 && halvings > 0) {
      halvings--;
      rows *= 2;
    }
    return halvings;
  }

  /** When a tick that is asked for now will run. */
  long nextNanos() {
    long now = loop.nowNanos();
    return now - busyUntilNanos < 0 ? (armed ? dueNanos : nextMultiple(now)) - leadNanos : now;
  }

  /** The first that leaves time for the lead, and is not that of the last tick. */
  private long nextMultiple(long nowNanos) {
    long fromNanos = nowNanos + Math.max(leadNanos, dueNanos + periodNanos / 2 - nowNanos);
    return fromNanos + periodNanos - Math.floorMod(fromNanos + sharedOffsetNanos, periodNanos);
  }

  private void run() {
    armed = false;
    tick.run();
  }
}
