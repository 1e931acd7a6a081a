package io.skerry.base.env;

/**
 * Tells a store that is very slow from one that many processes keep behind. They all shrink their
 * windows, so a queue's delay falls. One that stays as it was is the store's own.
 *
 * <p>A queue can pass that test by chance, so it is made once a minute, and the verdict lasts only
 * while the delay does.
 */
final class StubbornDelay {
  private static final long REST_NANOS = 60_000_000_000L;

  /** The delay for which the window has shrunk, until a later call is compared with it; or 0. */
  private long suspectNanos;

  private long suspectedAtTurn;
  private long foundNanos;
  private long restsUntilNanos;

  StubbornDelay(long nowNanos) {
    restsUntilNanos = nowNanos;
  }

  /** The delay that is known to be no queue, with some slack; or 0. */
  long tolerableNanos() {
    return foundNanos * 5 / 4;
  }

  /**
   * Says whether the delay of the call that had this turn has just proved to be the store's own.
   */
  boolean onEnded(long delayNanos, long turn, long nowNanos) {
    if (delayNanos > tolerableNanos() || delayNanos < foundNanos / 2) {
      foundNanos = 0;
    }
    if (suspectNanos == 0 || turn <= suspectedAtTurn) {
      return false;
    }
    foundNanos = Math.abs(delayNanos - suspectNanos) <= suspectNanos / 10 ? delayNanos : 0;
    suspectNanos = 0;
    restsUntilNanos = nowNanos + REST_NANOS;
    return foundNanos > 0;
  }

  void onTimedOut() {
    foundNanos = 0;
    suspectNanos = 0;
  }

  /** The window has shrunk for this delay, after so many turns. */
  void suspect(long delayNanos, long turns, long nowNanos) {
    if (suspectNanos == 0 && nowNanos - restsUntilNanos >= 0) {
      suspectNanos = delayNanos;
      suspectedAtTurn = turns;
    }
  }
}
