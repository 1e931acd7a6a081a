package io.skerry.bench.day;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** The start of a run, by the wall clock and by {@link System#nanoTime}. */
record Start(long millis, long nanos) {
  /** The first whole second that is at least this far off. */
  static Start after(Duration lead) {
    return at(Math.ceilDiv(System.currentTimeMillis() + lead.toMillis(), 1000));
  }

  static Start at(long unixSecond) {
    long now = System.currentTimeMillis();
    long millis = unixSecond * 1000;
    return new Start(millis, System.nanoTime() + (millis - now) * 1_000_000);
  }

  long nanosAt(int second) {
    return nanos + second * 1_000_000_000L;
  }

  long millisAt(long nanoTime) {
    return millis + (nanoTime - nanos) / 1_000_000;
  }

  static void sleepUntil(long nanoTime) {
    while (nanoTime > System.nanoTime()) {
      LockSupport.parkNanos(nanoTime - System.nanoTime());
    }
  }
}
