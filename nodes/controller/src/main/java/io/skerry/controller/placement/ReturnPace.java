package io.skerry.controller.placement;

/**
 * How many regions may be on their way back to their nodes at once. A shuffled write waits for the
 * longest pause among them, so the number grows only while pauses are short.
 */
final class ReturnPace {
  private static final int LEAST = 8;
  private static final int MOST = 64;
  private static final long LONG_PAUSE_MICROS = 100_000;
  private static final double GROWTH = 0.5;
  private static final double CUT = 0.8;

  private double limit = LEAST;
  private int underWay;

  int limit() {
    return (int) limit;
  }

  boolean hasRoom() {
    return underWay < limit();
  }

  void onBegun() {
    underWay++;
  }

  void onEnded(boolean done, long pauseMicros) {
    underWay--;
    boolean cheap = done && pauseMicros <= LONG_PAUSE_MICROS;
    limit = Math.clamp(cheap ? limit + GROWTH : limit * CUT, LEAST, MOST);
  }
}
