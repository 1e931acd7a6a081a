package io.skerry.api.write;

import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The times that requests give to their lines without a timestamp. Two threads can read the same
 * time from the clock, and one's point would then overwrite the other's. Thread-safe.
 */
final class ArrivalTimes {
  /** A clock that is further behind the last time than this was set back, and is followed. */
  private static final long SET_BACK_NANOS = 1_000_000_000;

  private final InstantSource clock;
  private final AtomicLong lastNanos = new AtomicLong();

  ArrivalTimes(InstantSource clock) {
    this.clock = clock;
  }

  long nextNanos() {
    return lastNanos.updateAndGet(
        last -> {
          long now = ChronoUnit.NANOS.between(Instant.EPOCH, clock.instant());
          return last - now > SET_BACK_NANOS ? now : Math.max(now, last + 1);
        });
  }
}
