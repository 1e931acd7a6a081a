package io.skerry.api.read;

import io.skerry.promql.syntax.CalendarStep;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Period;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;

/** Reads the times of a range query. */
final class RangeParameters {
  static final String TIMEZONE = "timezone";

  /** The values of that parameter which change no answer but that of a step in years. */
  static final String UTC = "(Etc/)?UTC|Z";

  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int DAYS_MAX = 100_000;

  private RangeParameters() {}

  static QueryTimes times(Parameters parameters) {
    return times(parameters, false);
  }

  /** An export's zone is also that of its dates, so it may go with steps that divide an hour. */
  static QueryTimes timesOfExport(Parameters parameters) {
    return times(parameters, true);
  }

  private static QueryTimes times(Parameters parameters, boolean ofExport) {
    long start = bound("start", parameters, ofExport);
    long end = bound("end", parameters, ofExport);
    String step = parameters.text("step").orElseThrow(() -> Parameters.missing("step"));
    Optional<ZoneId> zone = parameters.zone();
    Period period;
    if (step.matches("[1-9]\\d{0,2}mo")) {
      period = Period.ofMonths(Integer.parseInt(step.replace("mo", "")));
    } else if (parameters.text(TIMEZONE).isPresent() && step.matches("[1-9]\\d?y")) {
      period = Period.ofYears(Integer.parseInt(step.replace("y", "")));
    } else {
      long millis = parameters.durationMillis("step").orElseThrow();
      if (zone.isEmpty() || (ofExport && HOUR_MILLIS % millis == 0)) {
        return new QueryTimes(start, end, millis);
      }
      if (millis % DAY_MILLIS != 0 || millis / DAY_MILLIS > DAYS_MAX) {
        throw Parameters.invalid(
            TIMEZONE, "it needs a step of whole days, weeks or months, such as 1d, 1w or 1mo");
      }
      period = Period.ofDays((int) (millis / DAY_MILLIS));
    }
    return new QueryTimes(start, end, 0, new CalendarStep(period, zone.orElse(ZoneOffset.UTC)));
  }

  /** An export takes numbers in the units of its own rows too, whether or not it has a query. */
  private static long bound(String name, Parameters parameters, boolean ofExport) {
    return (ofExport ? parameters.millis(name, PointSelection::seconds) : parameters.millis(name))
        .orElseThrow(() -> Parameters.missing(name));
  }

  static ZoneId zone(String name) {
    try {
      // A plus arrives as a space when a URL is typed by hand.
      return ZoneId.of(name.replace(' ', '+'));
    } catch (DateTimeException e) {
      throw Parameters.invalid(
          TIMEZONE, Labels.quote(name) + " is not a time zone such as Europe/Berlin");
    }
  }
}
