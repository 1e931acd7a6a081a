package io.skerry.ingest;

import java.util.Optional;

/** The unit of line protocol timestamps. */
public enum Precision {
  NANOSECONDS(1),
  MICROSECONDS(1_000),
  MILLISECONDS(1_000_000),
  SECONDS(1_000_000_000),
  MINUTES(60_000_000_000L),
  HOURS(3_600_000_000_000L),

  /** An import's default. It refuses what looks like seconds, rather than store it in 1970. */
  PRESUMED_MILLISECONDS(1_000_000),

  /** InfluxDB 3's default: each timestamp's unit is told by its size. */
  AUTO(0);

  /** In seconds this is the year 2128. A larger number is taken to be in a finer unit. */
  private static final long AUTO_BOUND = 5_000_000_000L;

  private final long nanos;

  Precision(long nanos) {
    this.nanos = nanos;
  }

  /** By the names of InfluxDB 1, 2 and 3. The empty name is the default. */
  public static Optional<Precision> named(String name) {
    return Optional.ofNullable(
        switch (name) {
          case "", "n", "ns", "nanosecond" -> NANOSECONDS;
          case "u", "us", "µ", "µs", "microsecond" -> MICROSECONDS;
          case "ms", "millisecond" -> MILLISECONDS;
          case "s", "second" -> SECONDS;
          case "m" -> MINUTES;
          case "h" -> HOURS;
          case "auto" -> AUTO;
          default -> null;
        });
  }

  /** The unit's length, or 0 for {@link #AUTO}. */
  long nanos() {
    return nanos;
  }

  /** Whether a timestamp would be from 2001 to 2128 in seconds. */
  public static boolean looksLikeSeconds(long time) {
    return time >= 1_000_000_000 && time < AUTO_BOUND;
  }

  /** The length of the unit that {@link #AUTO} takes a timestamp of this size to be in. */
  static long guessNanos(long size) {
    long unit = SECONDS.nanos;
    for (; unit > 1 && size >= AUTO_BOUND; size /= 1000) {
      unit /= 1000;
    }
    return unit;
  }
}
