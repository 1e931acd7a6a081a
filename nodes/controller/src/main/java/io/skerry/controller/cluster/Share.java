package io.skerry.controller.cluster;

import io.skerry.control.wire.NodeStatus;
import io.skerry.controller.process.Ticks;

/**
 * How much of an even share of the load a storage node should have. Every wide read waits for the
 * slowest node, so one that takes far longer over them than its peers gets less. It is not
 * recorded.
 *
 * <p>A long wait alone proves nothing: under overload the whole queue forms at whichever node is
 * slowest, by however little. So its threads must also have been busy for much longer.
 */
public final class Share {
  private static final long LONG_WAIT_MICROS = 250_000;
  private static final double BUSIER = 2.5;
  private static final int SECONDS_LATE = 3;

  /** The weight of the latest second. Rules come in bursts, which nodes report a second apart. */
  private static final double RENEWAL = 0.2;

  private static final double DEEPEST_CUT = 1.0 / 6;
  private static final double LEAST = 1.0 / 32;

  /** It grows only from where it will still be short of {@link #BUSIER}. */
  private static final double LEVEL = 1.25;

  private static final double GROWTH = 1.5;
  private static final int GROWTH_TICKS = 15 * Ticks.PER_SECOND;
  private static final double IDLE_PERMILLE = 5;

  private double fraction = 1;
  private double busyPermille;
  private long waitMicros;
  private int secondsLate;
  private long levelSince;

  public double fraction() {
    return fraction;
  }

  public boolean isReduced() {
    return fraction < 1;
  }

  public double busyPermille() {
    return busyPermille;
  }

  public boolean waitsLong() {
    return waitMicros > LONG_WAIT_MICROS;
  }

  void onStatus(NodeStatus.Storage status) {
    busyPermille += RENEWAL * (status.scanPermille() - busyPermille);
    waitMicros = status.scanWaitMicros();
  }

  /** Call in each second in which it may be cut, and returns whether it was. */
  public boolean cutIfLate(double usualPermille, long now) {
    boolean busier = usualPermille > 0 && busyPermille > BUSIER * usualPermille;
    secondsLate = busier ? secondsLate + (waitsLong() ? 1 : 0) : 0;
    if (secondsLate < SECONDS_LATE) {
      return false;
    }
    scale(Math.max(DEEPEST_CUT, usualPermille / busyPermille), now);
    return true;
  }

  /** Call once a second, and returns whether it grew. */
  public boolean growIfLevel(double usualPermille, long now) {
    if (!isReduced() || busyPermille > Math.max(IDLE_PERMILLE, LEVEL * usualPermille)) {
      levelSince = now;
    } else if (now - levelSince >= GROWTH_TICKS) {
      scale(GROWTH, now);
      return true;
    }
    return false;
  }

  private void scale(double factor, long now) {
    double next = Math.clamp(fraction * factor, LEAST, 1);
    busyPermille *= next / fraction;
    fraction = next;
    secondsLate = 0;
    levelSince = now;
  }
}
