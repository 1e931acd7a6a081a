package io.skerry.base.env;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The process's recent pauses, as the gaps between a loop's pulses show them. Bytes that are read
 * within a second of running time after one may have waited through it. For those that a backlog
 * keeps longer there is {@link #countsAsRead}. Immutable.
 */
public final class Standstills {
  /** A longer gap between pulses is a pause. */
  public static final long PAUSE_NANOS = 1_000_000_000;

  /** The process may not have run at all in a longer gap between pulses. */
  private static final long LATE_NANOS = 600_000_000;

  private static final long BACKLOG_NANOS = 1_000_000_000;

  /** A request that was read longer ago is too old whether it met a pause or not. */
  private static final long KEPT_NANOS = Duration.ofMinutes(1).toNanos();

  /** A pause, and the time by which all that waited through it has been read. */
  private record Pause(long beganNanos, long lengthNanos, long readByNanos) {
    boolean mayHaveHeld(long readNanos) {
      return readNanos - readByNanos < 0;
    }
  }

  private final long pulseNanos;
  private final List<Pause> pauses;

  /** None, as of a first pulse. */
  public Standstills(long nowNanos) {
    this(nowNanos, List.of());
  }

  private Standstills(long pulseNanos, List<Pause> pauses) {
    this.pulseNanos = pulseNanos;
    this.pauses = pauses;
  }

  /**
   * The time to judge bytes by, so that every pause that ended after {@code unreadSinceNanos}
   * counts, however much later they were read.
   */
  public static long countsAsRead(long readNanos, long unreadSinceNanos) {
    return readNanos + Math.min(0, unreadSinceNanos + BACKLOG_NANOS - readNanos);
  }

  /** What is known after another pulse. They must be due at least every 500 ms. */
  public Standstills at(long nowNanos) {
    long gapNanos = nowNanos - pulseNanos;
    if (pauses.isEmpty() && gapNanos <= PAUSE_NANOS) {
      return new Standstills(nowNanos, pauses);
    }
    List<Pause> next = new ArrayList<>();
    for (Pause pause : pauses) {
      if (gapNanos > LATE_NANOS && pause.mayHaveHeld(pulseNanos)) {
        next.add(new Pause(pause.beganNanos, pause.lengthNanos, pause.readByNanos + gapNanos));
      } else if (pause.mayHaveHeld(nowNanos - KEPT_NANOS)) {
        next.add(pause);
      }
    }
    if (gapNanos > PAUSE_NANOS) {
      next.add(new Pause(pulseNanos, gapNanos, nowNanos + BACKLOG_NANOS));
    }
    return new Standstills(nowNanos, next);
  }

  /** The sum of the pauses that bytes which were read at this time may have waited through. */
  public long stillNanos(long readNanos) {
    long sum = 0;
    for (Pause pause : pauses) {
      sum += pause.mayHaveHeld(readNanos) ? pause.lengthNanos : 0;
    }
    return sum;
  }

  /** When the first of those pauses began, or the time itself if that is earlier. */
  public long earliestArrival(long readNanos) {
    for (Pause pause : pauses) {
      if (pause.mayHaveHeld(readNanos) && pause.beganNanos - readNanos < 0) {
        return pause.beganNanos;
      }
    }
    return readNanos;
  }
}
