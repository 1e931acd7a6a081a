package io.skerry.runtime;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerContext;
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
  /** A return to the interpreter fetches its code, which nothing else in a turn needs. */
  private static final int TURNS_PER_CALL = 16;

  private static final long NAP_NANOS = 1_000_000;
  private static final long TASKS_NANOS_MAX = 1_000_000_000;

  /** For a poller that cannot wait for ever. */
  private static final long IDLE_NANOS = 1_000_000_000;

  private static final long WINDOW_NANOS = 50_000_000;

  /** Below this a nap saves no wake-up. */
  private static final int MIN_EVENTS_PER_NAP = 2;

  /**
   * One fast exchange of requests and replies also looks busy, but napping only slows it. That
   * shows as a single window of naps, after which the loop stays awake for this long.
   */
  private static final long RESPITE_NANOS = 1_000_000_000;

  /** The timers and other work that the loop's owner keeps for itself. */
  interface Agenda {
    Agenda NONE = new Agenda() {};

    /** How long the loop may sleep; {@link Long#MAX_VALUE} if for ever. */
    default long delayNanos(long nowNanos) {
      return Long.MAX_VALUE;
    }

    default void runTimers() {}

    default void endTurn() {}
  }

  /** Tells Netty's poller how long to wait. */
  private final class Poll implements IoHandlerContext {
    long delayNanos;

    @Override
    public boolean canBlock() {
      return delayNanos > 0 && !hasTasks();
    }

    @Override
    public long delayNanos(long nowNanos) {
      return delayNanos == Long.MAX_VALUE ? IDLE_NANOS : delayNanos;
    }

    /** The poller only compares it with the last, to see whether its timer must be set anew. */
    @Override
    public long deadlineNanos() {
      return delayNanos == Long.MAX_VALUE ? -1 : polls;
    }
  }

  private final Agenda agenda;
  private final Poll poll = new Poll();
  private long polls;
  private long windowStartNanos = System.nanoTime();
  private long respiteEndNanos = windowStartNanos;
  private long eventsInWindow;
  private int windowsNapping;
  private long napEndNanos = windowStartNanos;

  PacedEventLoop(
      @Nullable IoEventLoopGroup group,
      Executor threads,
      IoHandlerFactory handlers,
      Agenda agenda) {
    super(group, threads, handlers);
    this.agenda = agenda;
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
    while (takeTurns()) {}
  }

  private boolean takeTurns() {
    boolean goesOn = true;
    for (int turns = 0; goesOn && turns < TURNS_PER_CALL; turns++) {
      goesOn = turn();
    }
    return goesOn;
  }

  private boolean turn() {
    runIo();
    if (isShuttingDown()) {
      return !finishShutdown();
    }
    // What has been posted goes first, so that a pause does not make a timeout of it.
    if (hasTasks() || nettysDelayNanos() == 0) {
      runAllTasks(TASKS_NANOS_MAX);
    }
    agenda.runTimers();
    agenda.endTurn();
    return true;
  }

  private boolean finishShutdown() {
    ioHandler().prepareToDestroy();
    runAllTasks(TASKS_NANOS_MAX);
    boolean finished = confirmShutdown();
    if (finished) {
      ioHandler().prepareToDestroy();
    }
    return finished;
  }

  /** Until the first of the timers that channels have set. */
  private long nettysDelayNanos() {
    long nanos = nextScheduledTaskNano();
    return nanos < 0 ? Long.MAX_VALUE : nanos;
  }

  private long sleepNanos(long nowNanos) {
    return isShuttingDown() ? 0 : Math.min(agenda.delayNanos(nowNanos), nettysDelayNanos());
  }

  @Override
  protected int runIo() {
    long now = System.nanoTime();
    if (now - windowStartNanos >= WINDOW_NANOS) {
      judgeWindow(now);
    }
    if ((napEndNanos - now > 0 || windowsNapping > 0) && !hasTasks()) {
      LockSupport.parkNanos(
          napEndNanos - now > 0 ? napEndNanos - now : Math.min(NAP_NANOS, sleepNanos(now)));
      now = System.nanoTime();
    }
    polls++;
    poll.delayNanos = sleepNanos(now);
    int events = ioHandler().run(poll);
    eventsInWindow += events;
    return events;
  }

  /** Only for a loop that was made with {@link DirectSockets}. */
  DirectSockets directSockets() {
    return (DirectSockets) ioHandler();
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
