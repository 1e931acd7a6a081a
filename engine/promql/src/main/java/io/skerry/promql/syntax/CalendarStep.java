package io.skerry.promql.syntax;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A step of whole days or months in a time zone, whose length therefore varies. */
public record CalendarStep(Period period, ZoneId zone) {
  /** One of a calendar's steps. */
  @FunctionalInterface
  public interface Place {
    /** The time since the step that is so many earlier. It is negative for a later one. */
    long millisBack(int steps);
  }

  /**
   * The steps from a start up to an end, as runs of steps that are equally long. A step's length is
   * the time since the one before, and the first has one too.
   *
   * @param distances a run's steps are also equally far from those that are so many earlier
   */
  List<QueryTimes.Run> runs(long startMillis, long endMillis, Set<Integer> distances) {
    if (Math.max(Math.abs(startMillis), Math.abs(endMillis)) > Grid.STORABLE_MILLIS_MAX) {
      throw QueryException.badRequest("calendar steps must lie within the years 1678 to 2261");
    }
    ZonedDateTime start = Instant.ofEpochMilli(startMillis).atZone(zone);
    List<QueryTimes.Run> runs = new ArrayList<>();
    long[] former = {};
    for (int index = 0; at(start, index) <= endMillis; index++) {
      QueryTimes.checkSteps(index);
      int step = index;
      long time = at(start, step);
      Place place = back -> time - at(start, step - back);
      long[] lengths =
          IntStream.concat(IntStream.of(1), distances.stream().mapToInt(each -> each))
              .mapToLong(place::millisBack)
              .toArray();
      if (Arrays.equals(lengths, former)) {
        QueryTimes.Run run = runs.removeLast();
        var longer = new Grid(run.steps().startMillis(), lengths[0], run.steps().count() + 1);
        runs.add(new QueryTimes.Run(longer, run.place()));
      } else if (lengths[0] > 0) { // A country that crosses the date line leaves out a day.
        runs.add(new QueryTimes.Run(new Grid(time, lengths[0], 1), place));
        former = lengths;
      }
    }
    return runs;
  }

  private long at(ZonedDateTime start, int index) {
    // Where clocks go forward at midnight, a day that began at 01:00 is followed by ones at 00:00.
    LocalDateTime local =
        start.isEqual(start.toLocalDate().atStartOfDay(zone))
            ? start.toLocalDate().atStartOfDay()
            : start.toLocalDateTime();
    ZonedDateTime time = index == 0 ? start : local.plus(period.multipliedBy(index)).atZone(zone);
    return time.toInstant().toEpochMilli();
  }
}
