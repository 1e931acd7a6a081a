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
  static final long TARGET_DELAY_MICROS = 10_000;

  /** What an unused window returns to. */
  private static final int USUAL_WIDTH = 8;

  /** Dashboards in other windows may keep this one narrow, and rules must not pay for that. */
  private static final int SPARE_FOR_RULES = 2;

  private static final int WIDTH_MIN = 2;
  private static final int WIDTH_MAX = 64;
  private static final long PATIENCE_MICROS_MIN = 100_000;
  private static final long PATIENCE_MICROS_MAX = 2_000_000;
  private static final int PATIENCE_DELAYS = 20;

  final Lane lane =
      new Lane(
          USUAL_WIDTH,
          SPARE_FOR_RULES,
          this::isSaturated,
          "the cluster is overloaded: reads arrive faster than it can serve them");

  private double width = USUAL_WIDTH;
  private long delayMicros;

  /** A read that is unanswered for longer waits for something other than the cores. */
  long patienceNanos() {
    return 1_000
        * Math.min(PATIENCE_MICROS_MIN + PATIENCE_DELAYS * delayMicros, PATIENCE_MICROS_MAX);
  }

  /** Notes the delay that one read has found. */
  void onAnswered(long foundMicros) {
    delayMicros = foundMicros;
    if (delayMicros > TARGET_DELAY_MICROS) {
      width = Math.max(WIDTH_MIN, width - 0.5);
    } else if (width < USUAL_WIDTH || lane.waiting() > 0) {
      width = Math.min(WIDTH_MAX, width + 0.25);
    } else {
      width = Math.max(USUAL_WIDTH, width - 0.25);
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

  private boolean isSaturated() {
    return delayMicros > TARGET_DELAY_MICROS || width < USUAL_WIDTH;
  }
}
