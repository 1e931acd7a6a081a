package io.skerry.bench.load;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/** Starts a task at a steady rate, however long the earlier ones take. */
public final class Pacer implements AutoCloseable {
  private final ExecutorService tasks = Executors.newVirtualThreadPerTaskExecutor();
  private final Thread ticker;
  private volatile boolean closed;

  /** The task gets the {@link System#nanoTime} at which it was due. A rate of 0 starts none. */
  public Pacer(double perSecond, LongConsumer task) {
    ticker = Thread.ofPlatform().daemon().start(() -> tick(perSecond, task));
  }

  private void tick(double perSecond, LongConsumer task) {
    long next = System.nanoTime();
    while (perSecond > 0 && !closed) {
      long due = next;
      if (System.nanoTime() >= due) {
        tasks.execute(() -> task.accept(due));
        next += (long) (1e9 / perSecond);
      }
      LockSupport.parkNanos(next - System.nanoTime());
    }
  }

  /** Stops starting tasks, and waits for those under way. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(ticker);
    try {
      ticker.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    tasks.close();
  }
}
