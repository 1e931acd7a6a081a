package io.skerry.api.write;

import io.skerry.control.wire.GatewayIdentity;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;

/**
 * The times that requests give to their lines without a timestamp. Two threads or gateways can read
 * the same time from their clocks, and one's point would then overwrite the other's. So a gateway
 * has its own nanosecond in each period, and gives it once. Thread-safe.
 */
final class ArrivalTimes {
  private static final int SLOTS = 1024;

  /** Each slot has several nanoseconds, so that it can pass the same times again with another. */
  private static final long PERIOD_NANOS = 4 * SLOTS;

  /** A clock that is further behind its latest reading than this was set back, and is followed. */
  private static final long SET_BACK_NANOS = 1_000_000_000;

  private final InstantSource clock;
  private long latestReading;
  private long lastPeriod;
  private long setBacks;

  ArrivalTimes(InstantSource clock) {
    this.clock = clock;
  }

  synchronized long nextNanos(GatewayIdentity gateway) {
    long now = ChronoUnit.NANOS.between(Instant.EPOCH, clock.instant());
    if (latestReading - now > SET_BACK_NANOS) {
      setBacks++;
      latestReading = now;
      lastPeriod = 0;
    }
    latestReading = Math.max(latestReading, now);
    long own = (gateway.slot() + SLOTS * (gateway.generation() + setBacks)) % PERIOD_NANOS;
    lastPeriod = Math.max(lastPeriod + 1, (now - own) / PERIOD_NANOS);
    return lastPeriod * PERIOD_NANOS + own;
  }
}
