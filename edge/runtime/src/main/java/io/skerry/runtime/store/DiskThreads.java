package io.skerry.runtime.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Disk;
import io.skerry.runtime.PageCache;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Nothing can abort a call to a disk that hangs, so these threads hang in their callers' stead. */
final class DiskThreads implements Disk.Impatient {
  private static final Logger LOG = LoggerFactory.getLogger(DiskThreads.class);
  private static final int THREADS = 16;

  private final Path directory;
  private final boolean readsPageCache;
  private final Duration patience;
  private final AtomicInteger overdue = new AtomicInteger();
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("disk-", 1).daemon().factory());

  DiskThreads(Path directory, boolean readsPageCache, Duration patience) {
    this.directory = directory;
    this.readsPageCache = readsPageCache;
    this.patience = patience;
    // A thread that a compaction started would inherit its low priority.
    threads.prestartAllCoreThreads();
  }

  @Override
  public <T> T call(Disk.Work<T> work) throws IOException {
    if (overdue.get() > 0) {
      throw new IOException("the disk has yet to finish an earlier call");
    }
    CompletableFuture<T> result = CompletableFuture.supplyAsync(() -> run(work), threads);
    try {
      return result.get(patience.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException failed) {
      switch (failed.getCause()) {
        case UncheckedIOException ordinary -> throw new IOException(ordinary.getMessage(), failed);
        case Error fatal -> throw fatal;
        case null, default -> throw new IllegalStateException(failed);
      }
    } catch (TimeoutException _) {
      throw giveUp(result);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw giveUp(result);
    }
  }

  @Override
  public boolean readFromMemory(String name, long position, Slice into) {
    return readsPageCache
        && overdue.get() == 0
        && PageCache.read(directory.resolve(name), position, into);
  }

  private static <T> T run(Disk.Work<T> work) {
    try {
      return work.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private IOException giveUp(CompletableFuture<?> result) {
    if (overdue.getAndIncrement() == 0) {
      LOG.warn(
          "the disk has not answered in {} ms, and is passed over until it does",
          patience.toMillis());
    }
    var _ = result.whenComplete((_, _) -> overdue.decrementAndGet());
    return new InterruptedIOException("the disk does not answer");
  }
}
