package io.skerry.gateway;

import io.skerry.base.env.Metrics;
import io.skerry.control.timing.Phases;

/** What operators see of writes. */
final class WriteMeters {

  private final Metrics.Counter points;
  private final Metrics.Durations waits;
  private final Metrics.Durations admission;
  private final Metrics.Durations receipts;
  private final Metrics.Durations witness;
  private final Metrics.Durations packing;
  private final Metrics.Durations wave;
  private final Metrics.Gauge waitingWrites;
  private final Metrics.Gauge waitingBytes;
  private final Metrics.Gauge admittedBytes;

  WriteMeters(Metrics metrics) {
    points = metrics.counter("skerry_gateway_points_total", "Points acknowledged");
    waits = metrics.durations("skerry_gateway_write_seconds", "From parsing to acknowledgement");
    admission = Phases.of(metrics, "write", "admission");
    receipts = Phases.of(metrics, "write", "receipts");
    witness = Phases.of(metrics, "write", "witness");
    packing = Phases.of(metrics, "cut", "packed");
    wave = Phases.of(metrics, "cut", "sending");
    waitingWrites = metrics.gauge("skerry_gateway_waiting_writes", "Writes waiting for admission");
    waitingBytes = bytes(metrics, "waiting");
    admittedBytes = bytes(metrics, "admitted");
  }

  void admitted(Write write, long nowNanos) {
    endPhase(admission, write, nowNanos);
  }

  /** Both times count from the tick's start. */
  void cut(long packedNanos, long sendingNanos) {
    packing.recordNanos(packedNanos);
    wave.recordNanos(sendingNanos);
  }

  void acknowledged(Write write, long nowNanos) {
    endPhase(receipts, write, nowNanos);
  }

  /** For any thread, once the loop is done with the write. */
  void ended(Write write, WriteResult result, long nowNanos) {
    if (result instanceof WriteResult.Stored) {
      points.add(write.rows.points());
      waits.recordNanos(nowNanos - write.arrivedNanos);
      endPhase(witness, write, nowNanos);
    }
  }

  private static void endPhase(Metrics.Durations phase, Write write, long nowNanos) {
    phase.recordNanos(Math.max(0, nowNanos - write.phaseNanos));
    write.phaseNanos = nowNanos;
  }

  void show(Admission admission) {
    waitingWrites.set(admission.waitingWrites());
    waitingBytes.set((double) admission.waitingBytes());
    admittedBytes.set((double) admission.admittedBytes());
  }

  private static Metrics.Gauge bytes(Metrics metrics, String state) {
    return metrics.gauge(
        "skerry_gateway_write_bytes", "Memory held by unanswered writes", "state", state);
  }
}
