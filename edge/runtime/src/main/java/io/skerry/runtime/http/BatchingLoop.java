package io.skerry.runtime.http;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop for requests that are not needed before their route's next batch. Waking a thread
 * and warming its caches costs more than a small request does, so it leaves requests in their
 * sockets, and reads many at a time and all of them in time. A task, such as an answer, wakes it.
 */
final class BatchingLoop extends SingleThreadIoEventLoop {
  /** A shorter nap saves too little. */
  private static final long MIN_NAP_NANOS = 500_000;

  /** Bounds the wait of a request that is not for a batch, such as a query after many writes. */
  private static final long MAX_NAP_NANOS = 20_000_000;

  private final BatchingLoops group;
  private LongSupplier nextBatchNanos = System::nanoTime;
  private volatile @Nullable Thread napper;

  private boolean working;
  private long workStartNanos;
  private boolean awaitsBody;

  /** The batch that is being gathered, and the time spent on it and on the one before. */
  private long batchNanos;

  private long workNanos;
  private long lastWorkNanos;

  BatchingLoop(BatchingLoops group, Executor threads, IoHandlerFactory handlers) {
    super(null, threads, handlers);
    this.group = group;
  }

  void follow(LongSupplier clock) {
    nextBatchNanos = clock;
  }

  /** A connection has bytes to handle. */
  void noteRead() {
    if (!working) {
      working = true;
      workStartNanos = System.nanoTime();
    }
  }

  /** A body is part read. Its sender may be waiting for room in the socket, so no nap follows. */
  void notePartialBody() {
    awaitsBody = true;
  }

  @Override
  public void execute(Runnable task) {
    super.execute(task);
    LockSupport.unpark(napper);
  }

  @Override
  protected int runIo() {
    long now = System.nanoTime();
    long dueNanos = nextBatchNanos.getAsLong();
    if (working) {
      workNanos += now - workStartNanos;
      group.addWork(now - workStartNanos, now);
    }
    if (dueNanos != batchNanos) {
      batchNanos = dueNanos;
      lastWorkNanos = workNanos;
      workNanos = 0;
    }
    if (!awaitsBody) {
      nap(napNanos(dueNanos - now, lastWorkNanos - workNanos));
    }
    awaitsBody = false;
    working = false;
    int events = super.runIo();
    noteRead();
    return events;
  }

  /** Two thirds of the time to spare, which leaves room for more work than is expected. */
  static long napNanos(long untilBatchNanos, long expectedWorkNanos) {
    long nanos = (untilBatchNanos - Math.max(0, expectedWorkNanos)) / 3 * 2;
    return nanos < MIN_NAP_NANOS ? 0 : Math.min(nanos, MAX_NAP_NANOS);
  }

  private void nap(long nanos) {
    if (nanos > 0) {
      napper = Thread.currentThread();
      if (!hasTasks()) {
        LockSupport.parkNanos(nanos);
      }
      napper = null;
    }
  }
}
