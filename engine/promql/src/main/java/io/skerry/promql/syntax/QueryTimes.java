package io.skerry.promql.syntax;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The times a query was asked for.
 *
 * @param stepMillis zero for an instant query, and for one whose steps follow a calendar
 */
public record QueryTimes(
    long startMillis, long endMillis, long stepMillis, @Nullable CalendarStep calendar) {
  /** Keeps every sum of times and durations far from overflow. */
  public static final long MILLIS_MAX = 1L << 56;

  /** The most steps in a range query, as in Prometheus. */
  public static final int STEPS_MAX = 11_000;

  public QueryTimes(long startMillis, long endMillis, long stepMillis) {
    this(startMillis, endMillis, stepMillis, null);
  }

  public static QueryTimes instant(long millis) {
    return new QueryTimes(millis, millis, 0);
  }

  public boolean isInstant() {
    return stepMillis == 0 && calendar == null;
  }

  /** A range query's steps, in runs that are evenly spaced. Only a calendar makes several. */
  public List<Grid> runs() {
    if (endMillis < startMillis) {
      throw QueryException.badRequest("end timestamp must not be before start time");
    }
    if (calendar != null) {
      return calendar.runs(startMillis, endMillis);
    }
    long intervals = (endMillis - startMillis) / stepMillis;
    checkSteps(intervals);
    return List.of(new Grid(startMillis, stepMillis, (int) intervals + 1));
  }

  static void checkSteps(long intervals) {
    if (intervals > STEPS_MAX) {
      throw QueryException.badRequest(
          "exceeded maximum resolution of 11,000 points per timeseries: use a larger step");
    }
  }
}
