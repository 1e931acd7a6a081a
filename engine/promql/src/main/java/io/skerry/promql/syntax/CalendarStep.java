package io.skerry.promql.syntax;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;

/** A step of whole days or months in a time zone, whose length therefore varies. */
public record CalendarStep(Period period, ZoneId zone) {
  /**
   * The steps from a start up to an end, as runs of steps that are equally long. A step's length is
   * the time since the one before, and the first has one too.
   */
  List<Grid> runs(long startMillis, long endMillis) {
    if (Math.max(Math.abs(startMillis), Math.abs(endMillis)) > Grid.STORABLE_MILLIS_MAX) {
      throw QueryException.badRequest("calendar steps must lie within the years 1678 to 2261");
    }
    ZonedDateTime start = Instant.ofEpochMilli(startMillis).atZone(zone);
    List<Grid> runs = new ArrayList<>();
    long previous = at(start, -1);
    for (int index = 0; at(start, index) <= endMillis; index++) {
      QueryTimes.checkSteps(index);
      long time = at(start, index);
      long length = time - previous;
      previous = time;
      if (!runs.isEmpty() && runs.getLast().stepMillis() == length) {
        Grid run = runs.removeLast();
        runs.add(new Grid(run.startMillis(), length, run.count() + 1));
      } else if (length > 0) { // A country that crosses the date line leaves out a day.
        runs.add(new Grid(time, length, 1));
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
