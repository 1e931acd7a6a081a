package io.skerry.bench.day;

/** How a read ended, from the best to the worst. Neither vmalert nor Grafana asks again. */
enum Outcome {
  ANSWERED,
  REFUSED,
  FAILED;

  Outcome worse(Outcome other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
