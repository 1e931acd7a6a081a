package io.skerry.runtime.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * A recent time after which an event loop has polled its sockets and read each that had bytes. It
 * is at most half a second ago, unless the loop has been paused, starved or busy. Belongs to that
 * loop.
 */
final class LastPoll {
  static final long PERIOD_MILLIS = 500;

  private static final ThreadLocal<@Nullable LastPoll> OF_THREAD = new ThreadLocal<>();

  private long nanos = System.nanoTime();

  private LastPoll(EventLoop loop) {
    Runnable look =
        () -> {
          long beforeNanos = System.nanoTime();
          // A task that a task schedules runs only after the loop's next poll.
          var _ = loop.schedule(() -> nanos = beforeNanos, 1, NANOSECONDS);
        };
    var _ = loop.scheduleWithFixedDelay(look, PERIOD_MILLIS, PERIOD_MILLIS, MILLISECONDS);
  }

  /** Called on the loop, first of all when it is given a socket. */
  static LastPoll of(EventLoop loop) {
    LastPoll known = OF_THREAD.get();
    if (known == null) {
      known = new LastPoll(loop);
      OF_THREAD.set(known);
    }
    return known;
  }

  long nanos() {
    return nanos;
  }
}
