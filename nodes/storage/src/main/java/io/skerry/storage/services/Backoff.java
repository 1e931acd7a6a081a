package io.skerry.storage.services;

import java.time.Duration;

/** Waits that double while the object store keeps failing. */
public final class Backoff {
  private static final long FIRST_MILLIS = 50;
  private static final long LAST_MILLIS = 2_000;

  private long millis;

  public Duration next() {
    millis = Math.clamp(millis * 2, FIRST_MILLIS, LAST_MILLIS);
    return Duration.ofMillis(millis);
  }

  /** Whether the last attempt failed, so that a lasting fault is logged once. */
  public boolean failing() {
    return millis > 0;
  }

  public void reset() {
    millis = 0;
  }
}
