package io.skerry.promql.syntax;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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

  /** Gives {@code step()} and {@code range()} a length in a query that is checked and not run. */
  public static final QueryTimes STAND_IN = new QueryTimes(0, 86_400_000, 86_400_000);

  /** Each costs a look into the calendar at every step. */
  private static final int DISTANCES_MAX = 64;

  public QueryTimes(long startMillis, long endMillis, long stepMillis) {
    this(startMillis, endMillis, stepMillis, null);
  }

  public static QueryTimes instant(long millis) {
    return new QueryTimes(millis, millis, 0);
  }

  public boolean isInstant() {
    return stepMillis == 0 && calendar == null;
  }

  /**
   * Evenly spaced steps, at all of which a query's durations are the same.
   *
   * @param place that of the first, if they follow a calendar
   */
  public record Run(Grid steps, CalendarStep.@Nullable Place place) {}

  /**
   * A range query's steps. Only a calendar makes several runs. Each slice may have the most steps.
   */
  public List<Run> runs(String query, int slices) {
    if (endMillis < startMillis) {
      throw QueryException.badRequest("end timestamp must not be before start time");
    }
    if (calendar != null) {
      return calendar.runs(startMillis, endMillis, distancesIn(query, calendar));
    }
    long intervals = (endMillis - startMillis) / stepMillis;
    checkSteps(Math.ceilDiv(intervals, slices));
    return List.of(new Run(new Grid(startMillis, stepMillis, (int) intervals + 1), null));
  }

  /** The times as a run's steps see them. */
  public QueryTimes of(Run run) {
    return new QueryTimes(startMillis, endMillis, run.steps.stepMillis());
  }

  /** How many steps back the edges of a query's windows lie. */
  private Set<Integer> distancesIn(String query, CalendarStep steps) {
    Run first = steps.runs(startMillis, startMillis, Set.of()).getFirst();
    Set<Integer> distances = new TreeSet<>();
    Parser.parse(
        query,
        of(first),
        back -> {
          if (distances.add(back) && distances.size() > DISTANCES_MAX) {
            throw QueryException.badRequest(
                "ranges and offsets may reach at most %d different steps of a calendar"
                    .formatted(DISTANCES_MAX));
          }
          return Objects.requireNonNull(first.place).millisBack(back);
        });
    return distances;
  }

  static void checkSteps(long intervals) {
    if (intervals > STEPS_MAX) {
      throw QueryException.badRequest(
          "exceeded maximum resolution of 11,000 points per timeseries: use a larger step");
    }
  }
}
