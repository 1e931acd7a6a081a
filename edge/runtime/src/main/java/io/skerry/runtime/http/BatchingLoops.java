package io.skerry.runtime.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import io.skerry.runtime.Sockets;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * A server's {@link BatchingLoop}s. Only as many are used as the work needs, since each wakes a few
 * times for every batch, however few its requests. Thread-safe.
 */
final class BatchingLoops {
  private static final long WINDOW_NANOS = 100_000_000;

  /** Enough loops are used that each is at work for at most this share of the time. */
  private static final double BUSY_SHARE = 0.4;

  /** A loop stays in use for this long after it was last needed, since moving has a price. */
  private static final long LINGER_NANOS = 5_000_000_000L;

  private final List<BatchingLoop> loops;
  private final AtomicInteger tickets = new AtomicInteger();
  private volatile int inUse = 1;
  private long windowStartNanos;
  private long workNanos;
  private long neededNanos;

  /** Each thread starts when it is first used. */
  BatchingLoops(int threads, long nowNanos) {
    Executor executor = new ThreadPerTaskExecutor(new DefaultThreadFactory("http-write", true));
    loops =
        Stream.generate(() -> new BatchingLoop(this, executor, Sockets.handlers()))
            .limit(threads)
            .toList();
    windowStartNanos = nowNanos;
  }

  /** A connection's number, which spreads those that have one evenly. Never negative. */
  int newTicket() {
    return tickets.getAndIncrement() & Integer.MAX_VALUE;
  }

  /** Where a connection belongs for now. */
  BatchingLoop loopOf(int ticket) {
    return loops.get(ticket % inUse);
  }

  synchronized void addWork(long nanos, long nowNanos) {
    workNanos += nanos;
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos < WINDOW_NANOS) {
      return;
    }
    double load = (double) workNanos / windowNanos / BUSY_SHARE;
    int needed = Math.clamp((long) Math.ceil(load), 1, loops.size());
    if (needed >= inUse || nowNanos - neededNanos >= LINGER_NANOS) {
      inUse = needed;
      neededNanos = nowNanos;
    }
    windowStartNanos = nowNanos;
    workNanos = 0;
  }

  void close() {
    loops.stream()
        .map(loop -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS))
        .toList()
        .forEach(stopped -> stopped.awaitUninterruptibly());
  }
}
