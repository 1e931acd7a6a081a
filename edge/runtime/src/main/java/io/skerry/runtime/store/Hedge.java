package io.skerry.runtime.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import software.amazon.awssdk.http.Abortable;

/**
 * Repeats a read whose connection has fallen silent, before an export gives up on it at 15 s. The
 * first attempt stays open, since the store may be slow and not the connection dead.
 */
final class Hedge<T> implements AutoCloseable {
  private static final Duration SILENCE = Duration.ofSeconds(12);
  private static final long CHECK_MILLIS = 250;

  private final CompletableFuture<Optional<T>> answer = new CompletableFuture<>();
  private final Thread repeat;
  private final Future<?> checks;
  private volatile long heardNanos = System.nanoTime();

  /** Aborts the first attempt if the second succeeds. */
  Hedge(Abortable first, Callable<T> second, ScheduledExecutorService alarms) {
    repeat = Thread.ofVirtual().unstarted(() -> run(second, first));
    checks =
        alarms.scheduleWithFixedDelay(this::check, SILENCE.toMillis(), CHECK_MILLIS, MILLISECONDS);
  }

  /** Notes the progress of the first attempt's body. */
  InputStream watch(InputStream body) {
    return new FilterInputStream(body) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        heardNanos = System.nanoTime();
        return super.read(into, offset, length);
      }
    };
  }

  /** Waits for the second attempt. Empty if there has been none, or it fails. */
  Optional<T> awaitAnswer() {
    return hasBegun() ? answer.join() : Optional.empty();
  }

  @Override
  public void close() {
    checks.cancel(false);
    repeat.interrupt();
  }

  private boolean hasBegun() {
    return repeat.getState() != Thread.State.NEW;
  }

  private void check() {
    if (!hasBegun() && System.nanoTime() - heardNanos >= SILENCE.toNanos()) {
      repeat.start();
    }
  }

  private void run(Callable<T> second, Abortable first) {
    try {
      answer.complete(Optional.of(second.call()));
      first.abort();
    } catch (Exception _) {
      // The first attempt may yet succeed, and is retried as usual if it does not.
    } finally {
      answer.complete(Optional.empty());
    }
  }
}
