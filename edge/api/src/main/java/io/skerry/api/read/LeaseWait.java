package io.skerry.api.read;

import io.skerry.control.SettingsLease;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Has a request's thread wait until the gateway can vouch for the cluster's settings. */
public record LeaseWait(SettingsLease lease) {
  private static final long POLL_NANOS = Duration.ofMillis(20).toNanos();

  /** Returns false if the lease is not held by a deadline, by {@link System#nanoTime}. */
  public boolean until(long deadlineNanos) {
    while (!lease.held()) {
      if (deadlineNanos - System.nanoTime() <= 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return true;
  }
}
