package io.skerry.testkit;

import java.time.Duration;
import java.util.OptionalLong;

/** A store's bounded rate. It serves calls in order of arrival, even those that were given up. */
public final class StoreCapacity {
  private final long callNanos;
  private final long queueNanosMax;
  private long freeAtNanos;

  private StoreCapacity(long callNanos, long queueNanosMax) {
    this.callNanos = callNanos;
    this.queueNanosMax = queueNanosMax;
  }

  public static StoreCapacity unlimited() {
    return new StoreCapacity(0, Long.MAX_VALUE);
  }

  public static StoreCapacity queueing(int callsPerSecond) {
    return new StoreCapacity(1_000_000_000L / callsPerSecond, Long.MAX_VALUE);
  }

  /** Refuses the calls that would have to queue for longer than this. */
  public static StoreCapacity refusing(int callsPerSecond, Duration queue) {
    return new StoreCapacity(1_000_000_000L / callsPerSecond, queue.toNanos());
  }

  /** How long it is until a call that arrives now has been served. Empty if it is refused. */
  OptionalLong book(long nowNanos) {
    if (freeAtNanos - nowNanos > queueNanosMax) {
      return OptionalLong.empty();
    }
    freeAtNanos = Math.max(freeAtNanos, nowNanos) + callNanos;
    return OptionalLong.of(freeAtNanos - nowNanos);
  }
}
