package io.skerry.gateway;

import io.skerry.base.env.Metrics;

/** What operators see of writes. */
final class WriteMeters {

  private final Metrics.Counter points;
  private final Metrics.Durations waits;
  private final Metrics.Gauge waitingWrites;
  private final Metrics.Gauge waitingBytes;
  private final Metrics.Gauge admittedBytes;
  private final Metrics.Gauge numberBytes;

  WriteMeters(Metrics metrics) {
    points = metrics.counter("skerry_gateway_points_total", "Points acknowledged");
    waits = metrics.durations("skerry_gateway_write_seconds", "From parsing to acknowledgement");
    waitingWrites = metrics.gauge("skerry_gateway_waiting_writes", "Writes waiting for admission");
    waitingBytes = bytes(metrics, "waiting");
    admittedBytes = bytes(metrics, "admitted");
    numberBytes = metrics.gauge("skerry_gateway_number_bytes", "Memory of the keys' numbers");
  }

  void ended(Write write, WriteResult result, long nowNanos) {
    if (result instanceof WriteResult.Stored) {
      points.add(write.rows.points());
      waits.recordNanos(nowNanos - write.arrivedNanos);
    }
  }

  void show(Admission admission, long bytesOfNumbers) {
    numberBytes.set((double) bytesOfNumbers);
    waitingWrites.set(admission.waitingWrites());
    waitingBytes.set((double) admission.waitingBytes());
    admittedBytes.set((double) admission.admittedBytes());
  }

  private static Metrics.Gauge bytes(Metrics metrics, String state) {
    return metrics.gauge(
        "skerry_gateway_write_bytes", "Memory held by unanswered writes", "state", state);
  }
}
