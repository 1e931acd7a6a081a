package io.skerry.runtime.http;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop for requests that are not needed before their route's next batch. Waking a thread
 * and warming its caches costs more than a small request does, so it leaves requests in their
 * sockets, and reads many at a time and all of them in time. Answers wait neither for the end of a
 * nap, nor for the requests that have gathered.
 */
final class BatchingLoop extends SingleThreadIoEventLoop {
  /** A shorter nap saves too little. */
  private static final long MIN_NAP_NANOS = 500_000;

  /** Bounds the wait of a request that is not for a batch, such as a query among writes. */
  private static final long MAX_NAP_NANOS = 4_000_000;

  private final BatchingLoops group;
  private final Queue<Runnable> answers = new ConcurrentLinkedQueue<>();

  /** Whether the loop has been told of answers since it last began to write them. */
  private final AtomicBoolean told = new AtomicBoolean();

  private final Runnable writeAnswers = this::writeAnswers;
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

  /** Takes the writing of an answer from another thread. */
  void answer(Runnable write) {
    answers.add(write);
    if (told.getAndSet(true)) {
      return;
    }
    Thread asleep = napper;
    if (asleep != null) {
      LockSupport.unpark(asleep);
    } else {
      execute(writeAnswers);
    }
  }

  /** To be called whenever a connection has been read. */
  void writeAnswers() {
    if (!told.get()) {
      return;
    }
    told.set(false);
    for (Runnable write = answers.poll(); write != null; write = answers.poll()) {
      safeExecute(write);
    }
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
      long endNanos = System.nanoTime() + nanos;
      napper = Thread.currentThread();
      while (!hasTasks() && endNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(endNanos - System.nanoTime());
        writeAnswers();
      }
      napper = null;
      writeAnswers();
    }
  }
}
