package io.skerry.ingest;

import java.util.Optional;

/** The unit of line protocol timestamps. */
public enum Precision {
  NANOSECONDS(1),
  MICROSECONDS(1_000),
  MILLISECONDS(1_000_000),
  SECONDS(1_000_000_000),
  MINUTES(60_000_000_000L),
  HOURS(3_600_000_000_000L);

  private final long nanos;

  Precision(long nanos) {
    this.nanos = nanos;
  }

  /** By the names of InfluxDB 1 and 2. The empty name is the default. */
  public static Optional<Precision> named(String name) {
    return Optional.ofNullable(
        switch (name) {
          case "", "n", "ns" -> NANOSECONDS;
          case "u", "us", "µ", "µs" -> MICROSECONDS;
          case "ms" -> MILLISECONDS;
          case "s" -> SECONDS;
          case "m" -> MINUTES;
          case "h" -> HOURS;
          default -> null;
        });
  }

  long nanos() {
    return nanos;
  }
}
