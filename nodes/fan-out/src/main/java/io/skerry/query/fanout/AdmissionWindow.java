package io.skerry.query.fanout;

/**
 * A {@link Lane} whose width follows the delay that its reads find on the nodes. It halves in each
 * round of reads that finds work queued, and grows by a quarter in each that does not.
 *
 * <p>The delay is the nodes' own word, and counts only waits for a thread or a core. So distance, a
 * dead node or a slow store do not narrow the window.
 */
final class AdmissionWindow {
  /** A write passes four loops, and this is the wait at one. */
  private static final long TARGET_DELAY_MICROS = 10_000;

  /** It grows to this many times its least width. */
  private static final int MOST_FACTOR = 32;

  private static final long PATIENCE_MICROS_MIN = 100_000;
  private static final long PATIENCE_MICROS_MAX = 2_000_000;
  private static final int PATIENCE_DELAYS = 20;

  final Lane lane;

  private final int least;
  private final int usual;
  private double width;
  private long delayMicros;

  /**
   * Starts at its usual width.
   *
   * @param usual the width to which it returns when nothing waits
   * @param spare more places for rules, since dashboards in the other window may narrow this one
   */
  AdmissionWindow(int least, int usual, int spare) {
    this.least = least;
    this.usual = usual;
    width = usual;
    lane =
        new Lane(
            usual,
            spare,
            this::isSaturated,
            "the cluster is overloaded: reads arrive faster than it can serve them");
  }

  /** A read that is unanswered for longer waits for something other than the cores. */
  long patienceNanos() {
    return 1_000
        * Math.min(PATIENCE_MICROS_MIN + PATIENCE_DELAYS * delayMicros, PATIENCE_MICROS_MAX);
  }

  /** Notes the delay that one read has found. */
  void onAnswered(long foundMicros) {
    delayMicros = foundMicros;
    if (delayMicros > TARGET_DELAY_MICROS) {
      width = Math.max(least, width - 0.5);
    } else if (width < usual || lane.waiting() > 0) {
      width = Math.min(MOST_FACTOR * least, width + 0.25);
    } else {
      width = Math.max(usual, width - 0.25);
    }
    lane.setWidth((int) width);
  }

  /** Notes the delay of a node that answered after its read had left. It can only narrow. */
  void onStraggler(long foundMicros) {
    if (foundMicros > TARGET_DELAY_MICROS) {
      onAnswered(foundMicros);
    }
  }

  int width() {
    return (int) width;
  }

  long delayMicros() {
    return delayMicros;
  }

  /** Notes the word of a node that has yet to answer. */
  void onPending(long foundMicros) {
    delayMicros = Math.max(delayMicros, foundMicros);
  }

  /**
   * A silent node may be dead or swamped, so the window does not grow, and what was heard fades.
   */
  void onOverdue(long foundMicros) {
    delayMicros = Math.max(foundMicros, delayMicros / 2);
    if (delayMicros > TARGET_DELAY_MICROS) {
      onAnswered(delayMicros);
    }
  }

  /** Whether a node that reports this delay is short of CPU. */
  static boolean isDelay(long micros) {
    return micros > TARGET_DELAY_MICROS;
  }

  private boolean isSaturated() {
    return isDelay(delayMicros) || width < usual;
  }
}
