package io.skerry.runtime.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import software.amazon.awssdk.http.Abortable;

/**
 * Repeats a read whose connection has fallen silent. The first attempt stays open, since the store
 * may be slow and not the connection dead.
 *
 * <p>A read of the fleet waits for the slowest of thousands of requests, so the first repeat comes
 * after a second, if the {@link RepeatBudget} allows. The last one needs no leave, and comes before
 * an export gives up at 15 s.
 */
final class Hedge<T> implements AutoCloseable {
  private static final Duration EARLY_SILENCE = Duration.ofSeconds(1);
  private static final Duration LAST_SILENCE = Duration.ofSeconds(12);
  private static final long CHECK_MILLIS = 250;

  private final CompletableFuture<Optional<T>> answer = new CompletableFuture<>();
  private final RepeatBudget budget;
  private final Thread early;
  private final Thread last;
  private final Future<?> checks;
  private final LongSupplier silence;

  /** Aborts the first attempt if a repeat succeeds. {@code silence} is that one's, in ns. */
  Hedge(
      Abortable first,
      LongSupplier silence,
      Callable<T> repeat,
      RepeatBudget budget,
      ScheduledExecutorService alarms) {
    this.silence = silence;
    this.budget = budget;
    early = Thread.ofVirtual().unstarted(() -> run(repeat, first, false));
    last = Thread.ofVirtual().unstarted(() -> run(repeat, first, true));
    checks =
        alarms.scheduleWithFixedDelay(
            this::check, EARLY_SILENCE.toMillis(), CHECK_MILLIS, MILLISECONDS);
  }

  /**
   * For when the first attempt has failed. Empty if no repeat succeeds. It waits only for the last
   * one: before that there is time for an ordinary retry.
   */
  Optional<T> awaitAnswer() {
    return hasBegun(last) ? answer.join() : answer.getNow(Optional.empty());
  }

  @Override
  public void close() {
    checks.cancel(false);
    early.interrupt();
    last.interrupt();
  }

  private static boolean hasBegun(Thread repeat) {
    return repeat.getState() != Thread.State.NEW;
  }

  private void check() {
    long silentNanos = silence.getAsLong();
    if (silentNanos >= LAST_SILENCE.toNanos()) {
      if (!hasBegun(last)) {
        last.start();
      }
    } else if (silentNanos >= EARLY_SILENCE.toNanos() && !hasBegun(early) && budget.tryTake()) {
      early.start();
    }
  }

  private void run(Callable<T> repeat, Abortable first, boolean isLast) {
    try {
      answer.complete(Optional.of(repeat.call()));
      first.abort();
    } catch (Exception _) {
      // The first attempt may yet succeed, and is retried as usual if it does not.
    } finally {
      if (isLast) {
        answer.complete(Optional.empty());
      }
    }
  }
}
