package io.skerry.series.retention;

import java.util.ArrayList;
import java.util.List;

/**
 * The time by which retention counts. Wall clocks cannot move it forward: it advances by the time
 * that the cluster has run, and wall clocks only hold it back or let it make up a small lag.
 *
 * @param readings oldest first, reaching back over the grace period; the last is the present. Empty
 *     until the clock is started
 */
public record RetentionClock(List<Reading> readings) {
  public static final RetentionClock UNSTARTED = new RetentionClock(List.of());

  /** A lag is made up at this multiple of the normal pace. */
  private static final int CATCH_UP_PACE = 2;

  private static final int READINGS_PER_GRACE = 24;

  /**
   * The clock at one moment.
   *
   * @param ranMillis how long the cluster had run since the clock was started
   * @param timeMillis since 1970
   */
  public record Reading(long ranMillis, long timeMillis) {}

  public static RetentionClock startedAt(long wallMillis) {
    return new RetentionClock(List.of(new Reading(0, wallMillis)));
  }

  public boolean started() {
    return !readings.isEmpty();
  }

  public long timeMillis() {
    return readings.getLast().timeMillis;
  }

  public long ranMillis() {
    return started() ? readings.getLast().ranMillis : 0;
  }

  /** The earliest time that it has shown since a grace period ago. */
  long earliestMillis() {
    return readings.stream().mapToLong(Reading::timeMillis).min().orElseThrow();
  }

  /**
   * The clock after the cluster has run some more. A lag of more than {@code toleranceMillis} may
   * be a wall clock that jumped, so it stays until an operator accepts it.
   */
  RetentionClock advance(
      long elapsedMillis, long wallMillis, long toleranceMillis, long graceMillis) {
    if (!started()) {
      return startedAt(wallMillis);
    }
    boolean plausible = wallMillis - timeMillis() - elapsedMillis <= toleranceMillis;
    long furthest = timeMillis() + elapsedMillis * (plausible ? CATCH_UP_PACE : 1);
    return with(
        new Reading(ranMillis() + elapsedMillis, Math.min(wallMillis, furthest)), graceMillis);
  }

  /** The clock set by an operator. What that expires still gets its whole grace period. */
  RetentionClock setTo(long wallMillis, long graceMillis) {
    return started()
        ? with(new Reading(ranMillis(), wallMillis), graceMillis)
        : startedAt(wallMillis);
  }

  private RetentionClock with(Reading now, long graceMillis) {
    List<Reading> kept = new ArrayList<>(readings);
    if (kept.size() > 1) {
      Reading last = kept.getLast();
      Reading before = kept.get(kept.size() - 2);
      if (last.ranMillis - before.ranMillis < graceMillis / READINGS_PER_GRACE) {
        // A reading stands for the time until the next, so it takes the lower of the two times.
        kept.removeLast();
        kept.set(
            kept.size() - 1,
            new Reading(before.ranMillis, Math.min(before.timeMillis, last.timeMillis)));
      }
    }
    kept.add(now);
    while (now.ranMillis - kept.get(1).ranMillis >= graceMillis && kept.size() > 2) {
      kept.removeFirst();
    }
    return new RetentionClock(List.copyOf(kept));
  }
}
