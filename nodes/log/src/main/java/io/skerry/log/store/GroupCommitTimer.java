package io.skerry.log.store;

import io.skerry.base.env.Loop;
import java.time.Duration;

/**
 * Runs a task when asked. After a lull it runs at once. Otherwise it waits for the rest of a burst,
 * since a run costs about the same whatever it holds, and averages at most one run an interval. A
 * few unused runs are saved up, so that the stragglers of a tick need not wait.
 */
final class GroupCommitTimer {
  /** Longer than a busy gateway's longest tick. */
  private static final int INTERVALS_PER_LULL = 24;

  /** A burst has ended once nothing has come for this fraction of an interval. */
  private static final int QUIET_DIVISOR = 4;

  /** A burst from a crowd lasts as long as gateways take to reach it. */
  private static final int INTERVALS_PER_CROWD = 8;

  /** A node may lead some topics and follow several other leaders, which all release together. */
  private static final int SAVED_RUNS = 3;

  private final Loop loop;
  private final long intervalNanos;
  private final Runnable task;
  private final Runnable run = this::run;
  private final Runnable runIfQuiet = this::runIfQuiet;
  private long lastRunNanos;
  private long firstAskedNanos;

  /** The earliest time of the next run. */
  private long allowedNanos;

  private boolean scheduled;
  private boolean askedAgain;
  private boolean crowd;

  GroupCommitTimer(Loop loop, Duration interval, Runnable task) {
    this.loop = loop;
    this.task = task;
    intervalNanos = interval.toNanos();
    lastRunNanos = loop.nowNanos() - INTERVALS_PER_LULL * intervalNanos;
    allowedNanos = lastRunNanos;
  }

  /** Asks for a run, saying whether more work is likely to arrive within moments. */
  void request(boolean moreExpected) {
    askedAgain = moreExpected;
    if (scheduled) {
      return;
    }
    scheduled = true;
    firstAskedNanos = loop.nowNanos();
    askedAgain &= firstAskedNanos - lastRunNanos < INTERVALS_PER_LULL * intervalNanos;
    loop.atTurnEnd(askedAgain ? runIfQuiet : this::runWhenAllowed);
  }

  /** Says whether bursts come from many senders, and so are long and have gaps. */
  void expectCrowd(boolean expected) {
    crowd = expected;
  }

  private void runIfQuiet() {
    long longestNanos = intervalNanos * (crowd ? INTERVALS_PER_CROWD : 1);
    if (askedAgain && loop.nowNanos() - firstAskedNanos < longestNanos) {
      askedAgain = false;
      // Work that arrived during the nap may ask only at the end of its turn.
      loop.linger(
          Duration.ofNanos(intervalNanos * (crowd ? 2 : 1) / QUIET_DIVISOR),
          () -> loop.atTurnEnd(runIfQuiet));
    } else {
      runWhenAllowed();
    }
  }

  private void runWhenAllowed() {
    long waitNanos = allowedNanos - loop.nowNanos();
    if (waitNanos > 0) {
      loop.after(Duration.ofNanos(waitNanos), run);
    } else {
      run();
    }
  }

  private void run() {
    scheduled = false;
    lastRunNanos = loop.nowNanos();
    long savedNanos = (SAVED_RUNS - 1) * intervalNanos;
    allowedNanos =
        lastRunNanos + Math.max(-savedNanos, allowedNanos + intervalNanos - lastRunNanos);
    task.run();
  }
}
