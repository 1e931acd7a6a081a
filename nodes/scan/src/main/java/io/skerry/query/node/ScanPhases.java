package io.skerry.query.node;

import io.skerry.base.env.Loop;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Where a run's time has gone. It is in one phase at a time, so they add up. Used on the loop. */
final class ScanPhases {
  enum Phase {
    /** Behind an identical scan. */
    IDENTICAL,
    /** Until the log has confirmed its regions, and they have applied what it must show. */
    PINNING,
    /** For a place among the scans of its size. */
    ADMISSION,
    /** For its next slice's turn in a lane. */
    LANE,
    /** A slice runs, or its thread waits for a core. */
    SCANNING,
    STORE,
    /** For the gateway to take its pages. */
    GATEWAY
  }

  private static final Phase[] ALL = Phase.values();

  private final Loop loop;
  private final long[] nanos = new long[ALL.length];
  private final long beganNanos;
  private Phase current = Phase.IDENTICAL;
  private long sinceNanos;
  private @Nullable WideScanMeter meter;

  ScanPhases(Loop loop, @Nullable WideScanMeter meter) {
    this.loop = loop;
    this.meter = meter;
    beganNanos = loop.nowNanos();
    sinceNanos = beganNanos;
  }

  void enter(Phase next) {
    long now = loop.nowNanos();
    nanos[current.ordinal()] += now - sinceNanos;
    sinceNanos = now;
    if (meter != null) {
      meter.onChange(current, next, now);
      // Its threads may wait for the store from now on, whatever its phase.
      meter = next == Phase.STORE ? null : meter;
    }
    current = next;
  }

  void end() {
    enter(Phase.GATEWAY);
    if (meter != null) {
      meter.onEnded();
      meter = null;
    }
  }

  /** Up to the latest change of phase, like the two below. */
  long nanosIn(Phase phase) {
    return nanos[phase.ordinal()];
  }

  boolean isIn(Phase phase) {
    return current == phase;
  }

  /** For how long it has now been waiting for a place or a turn. */
  long waitNanos() {
    return current == Phase.ADMISSION || current == Phase.LANE ? loop.nowNanos() - sinceNanos : 0;
  }

  long queuedNanos() {
    return nanosIn(Phase.IDENTICAL) + nanosIn(Phase.ADMISSION) + nanosIn(Phase.LANE);
  }

  /** All the time that was up to this node. */
  long ownNanos() {
    return sinceNanos - beganNanos - nanosIn(Phase.GATEWAY);
  }

  /** As in {@code pinning 3, lane 900, scanning 250}, in milliseconds. */
  @Override
  public String toString() {
    var text = new StringJoiner(", ");
    for (Phase phase : ALL) {
      if (nanosIn(phase) >= 1_000_000) {
        text.add(phase.name().toLowerCase(Locale.ROOT) + " " + nanosIn(phase) / 1_000_000);
      }
    }
    return text.toString();
  }
}
