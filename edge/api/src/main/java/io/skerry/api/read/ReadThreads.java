package io.skerry.api.read;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Gives each read a thread. New ones are started by a thread that does nothing else, since a start
 * waits for a core, and the caller also parses writes.
 */
final class ReadThreads implements Executor {
  private final SynchronousQueue<Runnable> idle = new SynchronousQueue<>();
  private final Executor pool;
  private final Executor starter =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("read-starter").factory());

  /** The caller bounds the number of reads. */
  ReadThreads(ThreadFactory threads) {
    pool = new ThreadPoolExecutor(0, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, idle, threads);
  }

  @Override
  public void execute(Runnable read) {
    if (!idle.offer(read)) {
      starter.execute(() -> pool.execute(read));
    }
  }
}
