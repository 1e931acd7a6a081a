package io.skerry.cli.admin;

import io.skerry.api.admin.StoreApi;
import io.skerry.storage.backup.Progress;
import io.skerry.storage.backup.Workforce;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The threads of a backup or restore: a few less than a gateway serves at once. */
final class CopyThreads implements Workforce {
  private static final int THREADS = StoreApi.MAX_REQUESTS - 4;

  @Override
  public <T, R> List<R> map(List<T> items, Job<T, R> job) throws IOException {
    ExecutorService pool =
        Executors.newFixedThreadPool(THREADS, Thread.ofPlatform().daemon().factory());
    try {
      List<R> results = new ArrayList<>();
      for (Future<R> result :
          items.stream().map(item -> pool.submit(() -> job.run(item))).toList()) {
        results.add(result.get());
      }
      return results;
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("stopped while copying");
    } catch (ExecutionException failed) {
      switch (failed.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case null, default -> throw new IllegalStateException(failed);
      }
    } finally {
      pool.shutdownNow();
    }
  }

  static String describe(Progress.Counts counts) {
    return String.format(
            Locale.ROOT,
            "%d of %d regions; copied %d files (%.1f MB), and %d were there already",
            counts.regionsDone(),
            counts.regions(),
            counts.filesCopied(),
            (double) counts.bytesCopied() / 1e6,
            counts.filesKept())
        + (counts.filesMended() == 0
            ? ""
            : "; " + counts.filesMended() + " of the copies replace lost or damaged ones");
  }
}
