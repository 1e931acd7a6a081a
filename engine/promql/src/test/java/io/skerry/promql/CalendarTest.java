package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.CalendarStep;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CalendarTest {
  private final TestStore store = new TestStore();

  /** Havana's and Santiago's clocks change at midnight, and Lord Howe's by half an hour. */
  @ParameterizedTest
  @ValueSource(
      strings = {"Europe/Berlin", "America/Havana", "America/Santiago", "Australia/Lord_Howe"})
  void aYearsDaysAndMonthsHoldEachReadingOnce(String name) {
    ZoneId zone = ZoneId.of(name);
    var random = new Random(1);
    Map<LocalDate, Double> days = new TreeMap<>();
    Map<Integer, Double> months = new TreeMap<>();
    long first = midnight("2026-01-01", zone);
    long end = midnight("2027-01-01", zone);
    double total = 0;
    store.add(Labels.of("__name__", "register"), first, 0);
    for (long begins = first; begins < end; begins += 900_000) {
      double used = random.nextInt(100);
      total += used;
      store.add(Labels.of("__name__", "used"), begins + 900_000, used);
      store.add(Labels.of("__name__", "register"), begins + 900_000, total);
      LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(begins), zone);
      days.merge(day, used, Double::sum);
      months.merge(day.getMonthValue(), used, Double::sum);
    }
    for (String text :
        new String[] {"sum(sum_over_time(used[step()]))", "increase(register[step()] anchored)"}) {
      assertThat(answer(text, midnight("2026-01-02", zone), end, Period.ofDays(1), zone).values())
          .containsExactly(days.values().toArray(Double[]::new));
      assertThat(answer(text, midnight("2026-02-01", zone), end, Period.ofMonths(1), zone).values())
          .containsExactly(months.values().toArray(Double[]::new));
    }
  }

  @Test
  void monthsAreCountedFromTheStartAndNotFromOneAnother() {
    ZoneId zone = ZoneId.of("Europe/Berlin");
    Result.Series hours =
        answer(
            "step() / 3600",
            midnight("2026-01-31", zone),
            midnight("2026-04-29", zone),
            Period.ofMonths(1),
            zone);
    assertThat(hours.millis())
        .containsExactly(
            millis("2026-01-31T00:00+01:00"),
            millis("2026-02-28T00:00+01:00"),
            millis("2026-03-31T00:00+02:00"));
    assertThat(hours.values()).containsExactly(31 * 24, 28 * 24, 31 * 24 - 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "[step()] offset step()             | 744 744 672 743",
        "[step()] offset -step()            | 672 743 720 744",
        "[step()] offset (12 * step())      | 744 672 743 720",
        "[2 * step()]                       | 1488 1416 1415 1463",
        "[step() * 2] offset step()         | 1464 1488 1416 1415",
        "[step() / 2] offset step()         | 372 372 336 372",
        "[step():1h] offset step()          | 744 744 672 743",
        "[step()] offset 1h                 | 744 672 743 720",
        "[step()] offset (step() - 1d)      | 744 744 672 743",
        "[2 * step() + 1h]                  | 1489 1417 1416 1464",
        "[min_of(step(), 30d)]              | 720 672 720 720"
      })
  void multiplesOfAStepCountMonths(String range, String hours) {
    ZoneId zone = ZoneId.of("Europe/Berlin");
    long end = midnight("2026-07-01", zone);
    for (long time = midnight("2024-12-01", zone); time < end; time += 3_600_000) {
      store.add(Labels.of("__name__", "hourly"), time, 1);
    }
    Result.Series counts =
        answer(
            "count_over_time(hourly" + range + ")",
            midnight("2026-02-01", zone),
            midnight("2026-05-01", zone),
            Period.ofMonths(1),
            zone);
    assertThat(counts.values())
        .containsExactly(Stream.of(hours.split(" ")).mapToDouble(Double::parseDouble).toArray());
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/Berlin, 2026-03-28",
    "Europe/Berlin, 2026-10-24",
    "Australia/Lord_Howe, 2026-04-04",
    "America/St_Johns, 2026-10-31"
  })
  void localHoursFollowAChangeOfTheClocks(String name, String day) {
    ZoneId zone = ZoneId.of(name);
    long start = midnight(day, zone);
    var times = new QueryTimes(start, start + 3 * 86_400_000, 900_000);
    String text = "hour(time() + timezone_offset('" + name + "'))";
    Result.Series hours =
        Results.series(TestStore.run(text, times, true, List.of(), TestStore.budget()).result())
            .getFirst();
    assertThat(hours.values())
        .hasSize(3 * 96 + 1)
        .containsExactly(
            LongStream.of(hours.millis())
                .mapToDouble(millis -> Instant.ofEpochMilli(millis).atZone(zone).getHour())
                .toArray());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum_over_time(consumption(m[1h])[3 * step():step()])",
        "sum_over_time(consumption(m[step()])[90d:1d])",
        "sum_over_time(consumption(m[1h] offset step())[step():1h])",
        "sum_over_time(m offset step()[step():1h])",
        "consumption(m[step()] @ start())",
        "m @ end() offset step()",
        "sum_over_time(m[step():1h] @ 5)"
      })
  void aStepThatWouldNotFollowTheCalendarIsRefused(String text) {
    ZoneId zone = ZoneId.of("Europe/Berlin");
    long start = midnight("2026-02-01", zone);
    assertThatThrownBy(() -> answer(text, start, start, Period.ofMonths(1), zone))
        .hasMessageContaining("step() cannot stand");
    var fixed = new QueryTimes(start, start, 86_400_000);
    assertThat(TestStore.plan(text, fixed, true, TestStore.budget()).fragments()).hasSize(1);
  }

  private Result.Series answer(String text, long start, long end, Period period, ZoneId zone) {
    var times = new QueryTimes(start, end, 0, new CalendarStep(period, zone));
    return Results.series(
            TestStore.run(text, times, true, store.shards(2, new Random(1)), TestStore.budget())
                .result())
        .getFirst();
  }

  private static long midnight(String date, ZoneId zone) {
    return LocalDate.parse(date).atStartOfDay(zone).toInstant().toEpochMilli();
  }

  private static long millis(String time) {
    return OffsetDateTime.parse(time).toInstant().toEpochMilli();
  }
}
