package io.skerry.ingest.request;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unit of line protocol timestamps. */
public enum Precision {
  NANOSECONDS(1),
  MICROSECONDS(1_000),
  MILLISECONDS(1_000_000),
  SECONDS(1_000_000_000),
  MINUTES(60_000_000_000L),
  HOURS(3_600_000_000_000L),

  /** The default for lines. It refuses what looks like a coarser unit, which would be in 1970. */
  PRESUMED_NANOSECONDS(1),

  /** An import's default. It refuses what looks like seconds, rather than store it in 1970. */
  PRESUMED_MILLISECONDS(1_000_000),

  /** InfluxDB 3's default: each timestamp's unit is told by its size. */
  AUTO(0);

  /** In seconds this is the year 2128. A larger number is taken to be in a finer unit. */
  private static final long AUTO_BOUND = 5_000_000_000L;

  /** In seconds this is the year 1973. */
  private static final long EARLIEST_SECONDS = 100_000_000;

  /** In hours, the years 2001 and 2060. Examples use small numbers, so this range is narrower. */
  private static final long EARLIEST_HOURS = 271_752;

  private static final long LATEST_HOURS = 788_928;

  private static final List<String> COARSER_UNITS =
      Stream.of("s", "ms", "us").map(Precision::objection).toList();

  private static final String IN_MINUTES = objection("m");
  private static final String IN_HOURS = objection("h");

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
  public long nanos() {
    return nanos;
  }

  /** Whether a timestamp would be from 2001 to 2128 in seconds. */
  public static boolean looksLikeSeconds(long time) {
    return time >= 1_000_000_000 && time < AUTO_BOUND;
  }

  /** Whether a timestamp would be from 2001 to 2060 in one of these units. */
  public static boolean looksLikeMinutesOrHours(long time) {
    return time < 60 * LATEST_HOURS && (looksLikeHours(time) || looksLikeHours(time / 60));
  }

  private static boolean looksLikeHours(long time) {
    return time >= EARLIEST_HOURS && time < LATEST_HOURS;
  }

  private static String objection(String unit) {
    return "with no precision the timestamp is in nanoseconds, and so in 1970; add precision=%s to the URL, or precision=ns if 1970 is meant"
        .formatted(unit);
  }

  /** Why a timestamp is not taken as nanoseconds: in a coarser unit it is a clock's reading. */
  public static @Nullable String objectionToNanos(long time) {
    if (looksLikeMinutesOrHours(time)) {
      return looksLikeHours(time) ? IN_HOURS : IN_MINUTES;
    }
    for (int unit = 0; unit < COARSER_UNITS.size(); unit++, time /= 1000) {
      if (time >= EARLIEST_SECONDS && time < AUTO_BOUND) {
        return COARSER_UNITS.get(unit);
      }
    }
    return null;
  }

  /** The length of the unit that {@link #AUTO} takes a timestamp of this size to be in. */
  public static long guessNanos(long size) {
    long unit = SECONDS.nanos;
    for (; unit > 1 && size >= AUTO_BOUND; size /= 1000) {
      unit /= 1000;
    }
    return unit;
  }
}
