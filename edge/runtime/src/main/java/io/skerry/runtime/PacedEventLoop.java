package io.skerry.runtime;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that naps between turns while many sockets fire. Waking a thread costs more than
 * handling a small message, for the sender too, so a node with many busy peers is cheaper if it
 * takes their messages in batches. A quiet loop never naps.
 */
final class PacedEventLoop extends SingleThreadIoEventLoop {
  private static final long NAP_NANOS = 1_000_000;
  private static final long TASKS_NANOS_MAX = 1_000_000_000;
  private static final long WINDOW_NANOS = 50_000_000;

  /** Below this a nap saves no wake-up. */
  private static final int MIN_EVENTS_PER_NAP = 2;

  /**
   * One fast exchange of requests and replies also looks busy, but napping only slows it. That
   * shows as a single window of naps, after which the loop stays awake for this long.
   */
  private static final long RESPITE_NANOS = 1_000_000_000;

  private final Runnable atTurnEnd;
  private long windowStartNanos = System.nanoTime();
  private long respiteEndNanos = windowStartNanos;
  private long eventsInWindow;
  private int windowsNapping;
  private long napEndNanos = windowStartNanos;

  PacedEventLoop(
      @Nullable IoEventLoopGroup group,
      Executor threads,
      IoHandlerFactory handlers,
      Runnable atTurnEnd) {
    super(group, threads, handlers);
    this.atTurnEnd = atTurnEnd;
  }

  /** Has the loop, which must be the caller, leave its sockets alone until then at the latest. */
  void napUntil(long nanos) {
    if (napEndNanos - System.nanoTime() <= 0 || nanos - napEndNanos < 0) {
      napEndNanos = nanos;
    }
  }

  /** This method is entered once and so stays interpreted. The turns are compiled. */
  @Override
  protected void run() {
    ioHandler().initialize();
    while (turn()) {}
  }

  private boolean turn() {
    runIo();
    if (isShuttingDown()) {
      ioHandler().prepareToDestroy();
    }
    runAllTasks(TASKS_NANOS_MAX);
    if (confirmShutdown()) {
      ioHandler().prepareToDestroy();
      return false;
    }
    return true;
  }

  @Override
  protected int runIo() {
    long now = System.nanoTime();
    if (now - windowStartNanos >= WINDOW_NANOS) {
      judgeWindow(now);
    }
    if (napEndNanos - now > 0 && !hasTasks()) {
      LockSupport.parkNanos(napEndNanos - now);
    } else if (windowsNapping > 0 && !hasTasks()) {
      LockSupport.parkNanos(Math.min(NAP_NANOS, delayNanos(ticker().nanoTime())));
    }
    int events = super.runIo();
    eventsInWindow += events;
    return events;
  }

  @Override
  protected void afterRunningAllTasks() {
    super.afterRunningAllTasks();
    atTurnEnd.run();
  }

  private void judgeWindow(long now) {
    boolean busy = eventsInWindow * NAP_NANOS >= MIN_EVENTS_PER_NAP * (now - windowStartNanos);
    if (!busy && windowsNapping == 1) {
      respiteEndNanos = now + RESPITE_NANOS;
    }
    windowsNapping = busy && now - respiteEndNanos >= 0 ? Math.min(windowsNapping + 1, 2) : 0;
    windowStartNanos = now;
    eventsInWindow = 0;
  }
}
