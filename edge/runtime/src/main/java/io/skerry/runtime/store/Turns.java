package io.skerry.runtime.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.skerry.base.env.CallWindow;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.StoreNeed;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongConsumer;

/** Has threads wait for their turns in a {@link CallWindow}. Thread-safe. */
final class Turns {
  private static final long CHECK_MILLIS = 250;
  private static final Duration WAIT_MAX = Duration.ofMinutes(2);

  private final CallWindow window = new CallWindow(System.nanoTime());
  private volatile Metrics.Durations waits = _ -> {};
  private volatile Metrics.Gauge size = _ -> {};

  void reportTo(Metrics metrics) {
    waits = metrics.durations("skerry_store_turn_seconds", "Waits of calls to S3 for their turn");
    size = metrics.gauge("skerry_store_window_calls", "Calls to S3 that may be out at once");
  }

  /**
   * Waits with the need of this thread's job. The result must be ended through {@link #tell}.
   *
   * @param silenceNanos how long it waits while the store answers nobody
   */
  CallWindow.Call await(long silenceNanos) throws InterruptedIOException {
    long askedNanos = System.nanoTime();
    var turn = new CountDownLatch(1);
    CallWindow.Call call = ask(turn);
    try {
      while (turn.getCount() > 0 && !turn.await(CHECK_MILLIS, MILLISECONDS)) {
        long waitedNanos = System.nanoTime() - askedNanos;
        if (waitedNanos > WAIT_MAX.toNanos()
            || Math.min(waitedNanos, silentNanos()) > silenceNanos) {
          tell(call::leave);
          throw new InterruptedIOException(
              "not sent within %d ms, since the store is behind with earlier calls"
                  .formatted(waitedNanos / 1_000_000));
        }
        tell(window::admit);
      }
      waits.recordNanos(System.nanoTime() - askedNanos);
      return call;
    } catch (InterruptedException _) {
      tell(call::leave);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the store");
    }
  }

  /** Changes the window, given the time. */
  synchronized void tell(LongConsumer change) {
    change.accept(System.nanoTime());
    size.set(window.size());
  }

  synchronized boolean seemsQueued(CallWindow.Call call) {
    return call.seemsQueued(System.nanoTime());
  }

  private synchronized CallWindow.Call ask(CountDownLatch turn) {
    CallWindow.Call call = window.ask(StoreNeed.current(), turn::countDown);
    window.admit(System.nanoTime());
    return call;
  }

  /** For how long the store has answered nobody. */
  synchronized long silentNanos() {
    return System.nanoTime() - window.answeredNanos();
  }
}
