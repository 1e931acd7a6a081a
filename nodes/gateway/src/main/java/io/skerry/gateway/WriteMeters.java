package io.skerry.gateway;

import io.skerry.base.env.Metrics;

/** What operators see of writes. */
final class WriteMeters {
  private static final String WRITES = "skerry_gateway_writes_total";
  private static final String WRITES_HELP = "Writes by how they ended";
  private static final String BYTES = "skerry_gateway_write_bytes";
  private static final String BYTES_HELP = "Memory held by unanswered writes";

  private final Metrics.Counter stored;
  private final Metrics.Counter refused;
  private final Metrics.Counter inDoubt;
  private final Metrics.Counter points;
  private final Metrics.Durations waits;
  private final Metrics.Gauge waitingWrites;
  private final Metrics.Gauge waitingBytes;
  private final Metrics.Gauge admittedBytes;
  private final Metrics.Gauge numberBytes;

  WriteMeters(Metrics metrics) {
    stored = metrics.counter(WRITES, WRITES_HELP, "result", "stored");
    refused = metrics.counter(WRITES, WRITES_HELP, "result", "refused");
    inDoubt = metrics.counter(WRITES, WRITES_HELP, "result", "in_doubt");
    points = metrics.counter("skerry_gateway_points_total", "Points acknowledged");
    waits = metrics.durations("skerry_gateway_write_seconds", "From parsing to acknowledgement");
    waitingWrites = metrics.gauge("skerry_gateway_waiting_writes", "Writes waiting for admission");
    waitingBytes = metrics.gauge(BYTES, BYTES_HELP, "state", "waiting");
    admittedBytes = metrics.gauge(BYTES, BYTES_HELP, "state", "admitted");
    numberBytes = metrics.gauge("skerry_gateway_number_bytes", "Memory of the keys' numbers");
  }

  void ended(Write write, WriteResult result, long nowNanos) {
    switch (result) {
      case WriteResult.Stored _ -> {
        stored.increment();
        points.add(write.rows.points());
        waits.recordNanos(nowNanos - write.arrivedNanos);
      }
      case WriteResult.Refused _ -> refused.increment();
      case WriteResult.InDoubt _ -> inDoubt.increment();
    }
  }

  void show(Admission admission, long bytesOfNumbers) {
    numberBytes.set((double) bytesOfNumbers);
    waitingWrites.set(admission.waitingWrites());
    waitingBytes.set((double) admission.waitingBytes());
    admittedBytes.set((double) admission.admittedBytes());
  }
}
