package io.skerry.runtime.store;

/**
 * Limits the reads that are repeated early to a few at once, and a tenth in the long run. A store
 * that is slow for every read would otherwise get twice the load. Thread-safe.
 */
final class RepeatBudget {
  static final int BURST = 16;
  static final int READS_PER_REPEAT = 10;

  private int credit = BURST * READS_PER_REPEAT;

  synchronized void onAnswered() {
    credit = Math.min(credit + 1, BURST * READS_PER_REPEAT);
  }

  synchronized boolean tryTake() {
    boolean has = credit >= READS_PER_REPEAT;
    credit -= has ? READS_PER_REPEAT : 0;
    return has;
  }
}
