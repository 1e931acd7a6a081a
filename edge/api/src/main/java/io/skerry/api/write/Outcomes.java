package io.skerry.api.write;

import io.skerry.base.env.Metrics;

/** The counts of writes by how they ended. */
final class Outcomes {
  final Metrics.Counter stored;
  final Metrics.Counter refused;
  final Metrics.Counter inDoubt;

  Outcomes(Metrics metrics) {
    stored = writes(metrics, "stored");
    refused = writes(metrics, "refused");
    inDoubt = writes(metrics, "in_doubt");
  }

  private static Metrics.Counter writes(Metrics metrics, String result) {
    return metrics.counter(
        "skerry_gateway_writes_total", "Writes by how they ended", "result", result);
  }
}
