package io.skerry.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.skerry.base.Invariant;
import io.skerry.base.env.Loop;
import io.skerry.base.env.StoreNeed;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.Timer;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A node's deciding thread. It is a Netty event loop that also carries the node's sockets, so a
 * message goes from the kernel to its handler and back with no hand-off between threads.
 */
public final class NettyLoop implements Loop, AutoCloseable {
  /** Moments are compared by their difference, which must not overflow. */
  private static final long DELAY_NANOS_MAX = Long.MAX_VALUE / 4;

  private final PacedEventLoop thread = Sockets.newPacedEventLoop("loop", new Turns());
  private final Timers timers = new Timers();
  private final RandomGenerator random;
  private final Consumer<Throwable> onCrash;
  private final List<ThreadPoolExecutor> pools;
  private final @Nullable SharedCores shortScans = SharedCores.ofLane(0);
  private final @Nullable SharedCores longScans = SharedCores.ofLane(1);
  private final ArrayDeque<Runnable> turnEndTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> flushes = new ArrayDeque<>();
  private final Chores chores = new Chores(this);

  /**
   * Starts a loop.
   *
   * @param onCrash told of anything that a callback throws; it should end the process at once
   */
  public NettyLoop(long seed, Consumer<Throwable> onCrash) {
    this.random = new SplittableRandom(seed);
    this.onCrash = onCrash;
    this.pools = Arrays.stream(Pool.values()).map(NettyLoop::newPool).toList();
  }

  private static ThreadPoolExecutor newPool(Pool pool) {
    int cores = Runtime.getRuntime().availableProcessors();
    int threads =
        switch (pool) {
          case JOURNAL -> 2;
          case IO -> Math.clamp(4L * cores, 8, 16);
          case REPLAY -> 16;
          case FLUSH -> Math.clamp(cores, 4, 8);
          case BACKGROUND -> Math.clamp(cores / 2, 2, 4);
          case OPEN -> 32;
          case FETCH, UPLOAD -> 64;
          // The scans' scheduler decides how many of these run at once.
          case URGENT_QUERY, QUERY, LONG_QUERY -> Integer.MAX_VALUE;
        };
    ThreadFactory named = new DefaultThreadFactory(pool.name().toLowerCase(Locale.ROOT), true);
    boolean givesWay =
        pool == Pool.BACKGROUND
            || pool == Pool.REPLAY
            || pool == Pool.QUERY
            || pool == Pool.LONG_QUERY;
    // Callers bound their own jobs, as the Loop contract says.
    return WorkerPool.of(threads, givesWay ? task -> named.newThread(LowPriority.of(task)) : named);
  }

  /** The Netty side of this loop, for registering sockets. */
  public EventLoop eventLoop() {
    return thread;
  }

  /**
   * Where the transport allows, calls a reader in place of the pipeline when the channel has bytes
   * and no other news. If the reader returns false, or there is more news, Netty reads as usual.
   */
  public void readDirectly(Channel channel, BooleanSupplier reader) {
    thread.directSockets().read(channel, reader);
  }

  @Override
  public long nowNanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long busyNanos() {
    return BusyTime.threadNanos() + BusyTime.gcPauseMillis() * 1_000_000;
  }

  @Override
  public long coreWaitNanos() {
    return BusyTime.ofThread().coreWaitNanos();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Timer after(Duration delay, Runnable task) {
    Invariant.check(thread.inEventLoop(), "timers are set on the loop");
    long delayNanos = Math.clamp(NANOSECONDS.convert(delay), 0, DELAY_NANOS_MAX);
    return timers.add(System.nanoTime() + delayNanos, task);
  }

  @Override
  public Timer about(Duration delay, Runnable task) {
    return chores.add(delay, task);
  }

  @Override
  public void linger(Duration delay, Runnable task) {
    after(delay, task);
    thread.napUntil(System.nanoTime() + delay.toNanos());
  }

  @Override
  public void post(Runnable task) {
    thread.execute(() -> run(task));
  }

  @Override
  public void atTurnEnd(Runnable task) {
    turnEndTasks.add(task);
  }

  @Override
  public void sendAt(long nanos) {
    flushes.addFirst(() -> LockSupport.parkNanos(nanos - System.nanoTime()));
  }

  /** Runs a task after every {@link #atTurnEnd} task, so that one write carries all they sent. */
  public void atFlush(Runnable task) {
    flushes.add(task);
  }

  @Override
  public <T> void offload(
      Pool pool, Callable<T> job, Consumer<T> onDone, Consumer<Exception> onFailure) {
    Runnable work = () -> work(StoreNeed.usualIn(pool).of(job), onDone, onFailure);
    SharedCores shared =
        switch (pool) {
          case QUERY -> shortScans;
          case LONG_QUERY -> longScans;
          default -> null;
        };
    pools.get(pool.ordinal()).execute(shared == null ? work : () -> shared.run(work));
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck")
  public void yieldCore() {
    Thread.yield();
  }

  @Override
  public void leaveCore() {
    SharedCores.leave();
  }

  /** Runs a callback now. Netty would log what it throws and carry on with broken state. */
  public void run(Runnable callback) {
    try {
      callback.run();
    } catch (Throwable failure) {
      onCrash.accept(failure);
    }
  }

  /** Treats a failure as one that a callback threw. */
  public void crash(Throwable failure) {
    onCrash.accept(failure);
  }

  /** Stops the loop and closes its sockets, without waiting for offloaded jobs. */
  @Override
  public void close() {
    pools.forEach(ThreadPoolExecutor::shutdown);
    thread.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  private <T> void work(Callable<T> job, Consumer<T> onDone, Consumer<Exception> onFailure) {
    Runnable callback;
    try {
      T result = job.call();
      callback = () -> onDone.accept(result);
    } catch (Exception failure) {
      callback = () -> onFailure.accept(failure);
    } catch (Error fatal) {
      callback = () -> onCrash.accept(fatal);
    }
    if (!thread.isShuttingDown()) {
      post(callback);
    }
  }

  private final class Turns implements PacedEventLoop.Agenda {
    @Override
    public long delayNanos(long nowNanos) {
      return timers.delayNanos(nowNanos);
    }

    /** Those that they set wait for the next turn, so sockets are never starved. */
    @Override
    public void runTimers() {
      long nowNanos = System.nanoTime();
      for (Runnable due = timers.takeDue(nowNanos); due != null; due = timers.takeDue(nowNanos)) {
        run(due);
      }
    }

    @Override
    public void endTurn() {
      while (!thread.isShuttingDown()) {
        if (!turnEndTasks.isEmpty()) {
          run(turnEndTasks.remove());
        } else if (!flushes.isEmpty()) {
          run(flushes.remove());
        } else if (chores.anyMayRun()) {
          run(chores::runFirst);
        } else {
          break;
        }
      }
    }
  }
}
