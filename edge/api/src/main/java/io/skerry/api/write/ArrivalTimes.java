package io.skerry.api.write;

import io.skerry.control.wire.GatewayIdentity;
import io.skerry.runtime.http.HttpException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * The times that requests give to their lines without a timestamp. Two threads or gateways can read
 * the same time from their clocks, and one's point would then overwrite the other's. So a gateway
 * has its own nanosecond in each period of 4 µs, and gives it once. Thread-safe.
 *
 * <p>Most readers see milliseconds, so three lines of one series need three of those. Taking them
 * whole would push every other sender's times into the future. So a <i>round</i> of just over a
 * millisecond has one period in each of 245 <i>lanes</i>, and that request takes one lane for three
 * rounds. A series with over {@link #SPACED_MAX} lines takes many lanes of each round instead.
 */
final class ArrivalTimes {
  /** A request is answered only once its times have passed, and this many take a second. */
  static final int SPACED_MAX = 1000;

  private static final int SLOTS = 1024;

  /** Each slot has several nanoseconds, so that it can pass the same times again with another. */
  private static final long PERIOD_NANOS = 4 * SLOTS;

  private static final int LANES = 245;
  private static final long ROUND_NANOS = LANES * PERIOD_NANOS;

  /** The first lanes, and those after them. The rest are left to requests that need one time. */
  private static final int SPACED_LANES = 100;

  private static final int DENSE_LANES = 128;

  /** A request whose first time would be further ahead is refused. */
  private static final long AHEAD_NANOS_MAX = 2_000_000_000;

  /** A clock that is further behind its latest reading than this was set back, and is followed. */
  private static final long SET_BACK_NANOS = 1_000_000_000;

  private final InstantSource clock;

  /** For each lane, the round from which it is free. */
  private final long[] freeRounds = new long[LANES];

  private long latestReading;
  private long setBacks;

  ArrivalTimes(InstantSource clock) {
    this.clock = clock;
  }

  long nowNanos() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, clock.instant());
  }

  /** Rising times from about now, by their number. Throws a 503 if too many are taken. */
  synchronized IntToLongFunction reserve(GatewayIdentity gateway, int count) {
    followClock();
    long own = (gateway.slot() + SLOTS * (gateway.generation() + setBacks)) % PERIOD_NANOS;
    long now = (latestReading - own) / PERIOD_NANOS;
    int width = count > SPACED_MAX ? DENSE_LANES : 1;
    long first = width > 1 ? firstDense(now) : firstFree(now, count == 1 ? LANES : SPACED_LANES);
    if ((first - now) * PERIOD_NANOS > AHEAD_NANOS_MAX) {
      throw new HttpException(
          503, "lines without a timestamp come faster than they can get times; send timestamps");
    }
    int lane = (int) (first % LANES);
    Arrays.fill(freeRounds, lane, lane + width, first / LANES + Math.ceilDiv(count, width));
    return turn -> (first + turn % width) * PERIOD_NANOS + (turn / width) * ROUND_NANOS + own;
  }

  private void followClock() {
    long now = nowNanos();
    if (latestReading - now > SET_BACK_NANOS) {
      setBacks++;
      latestReading = now;
      Arrays.fill(freeRounds, 0);
    }
    latestReading = Math.max(latestReading, now);
  }

  /** The first free period, from this one on, in the first so many lanes. */
  private long firstFree(long from, int lanes) {
    long first = Long.MAX_VALUE;
    for (long period = from; period < Math.min(first, from + LANES); period++) {
      int lane = (int) (period % LANES);
      if (lane < lanes) {
        first = Math.min(first, Math.max(period, freeRounds[lane] * LANES + lane));
      }
    }
    return first;
  }

  private long firstDense(long from) {
    long round = Math.ceilDiv(from - SPACED_LANES, LANES);
    for (int lane = SPACED_LANES; lane < SPACED_LANES + DENSE_LANES; lane++) {
      round = Math.max(round, freeRounds[lane]);
    }
    return round * LANES + SPACED_LANES;
  }
}
