package io.skerry.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Thread pools that start a thread only when none is idle. A fixed pool starts one for each job
 * until it has them all, which costs the loop far more than a hand-over.
 */
final class WorkerPool {
  /** Refuses what no idle thread takes, so that the pool grows before jobs queue. */
  @SuppressWarnings("serial")
  private static final class Jobs extends LinkedTransferQueue<Runnable> {
    @Override
    public boolean offer(Runnable job) {
      return tryTransfer(job);
    }
  }

  private WorkerPool() {}

  /** Its first thread stays, so that a job which is queued as the others end still runs. */
  static ThreadPoolExecutor of(int threadsMax, ThreadFactory threads) {
    // Where nothing queues, the thread that was idle last is woken, since its caches are the
    // warmest.
    BlockingQueue<Runnable> jobs =
        threadsMax == Integer.MAX_VALUE ? new SynchronousQueue<>() : new Jobs();
    return new ThreadPoolExecutor(
        1,
        threadsMax,
        30,
        SECONDS,
        jobs,
        threads,
        (job, pool) -> {
          if (!pool.isShutdown() && jobs instanceof Jobs waiting) {
            waiting.put(job);
          }
        });
  }
}
