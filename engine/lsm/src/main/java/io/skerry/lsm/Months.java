package io.skerry.lsm;

import io.skerry.lsm.FileInfo.Span;
import java.time.Duration;
import java.time.LocalDate;

/**
 * Cuts time into the windows of settled files. All before {@code firstNanos} is one window, and so
 * is all from {@code endNanos} on, which bounds the files that wrong clocks can cause.
 *
 * @param longestNanos 31 days for the calendar's months in UTC, and otherwise the length of each
 */
public record Months(long firstNanos, long endNanos, long longestNanos) {
  private static final long DAY_NANOS = Duration.ofDays(1).toNanos();
  private static final long CALENDAR = 31 * DAY_NANOS;

  /** Those of this century. A simulation has shorter days, of which four make a month. */
  public static Months of(Duration day) {
    return new Months(
        startOf(LocalDate.of(2000, 1, 1)),
        startOf(LocalDate.of(2100, 1, 1)),
        day.toNanos() == DAY_NANOS ? CALENDAR : 4 * day.toNanos());
  }

  public Span windowOf(long nanos) {
    if (nanos < firstNanos) {
      return new Span(Long.MIN_VALUE, firstNanos - 1);
    } else if (nanos >= endNanos) {
      return new Span(endNanos, Long.MAX_VALUE);
    } else if (longestNanos != CALENDAR) {
      long start = nanos - (nanos - firstNanos) % longestNanos;
      return new Span(start, Math.min(start + longestNanos, endNanos) - 1);
    }
    LocalDate first = LocalDate.ofEpochDay(nanos / DAY_NANOS).withDayOfMonth(1);
    return new Span(startOf(first), startOf(first.plusMonths(1)) - 1);
  }

  private static long startOf(LocalDate date) {
    return date.toEpochDay() * DAY_NANOS;
  }
}
