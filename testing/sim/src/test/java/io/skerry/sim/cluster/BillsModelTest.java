package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.control.admin.AdminRequest;
import io.skerry.promql.model.Row;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.CalendarStep;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import java.time.Duration;
import java.time.LocalDate;
import java.time.Period;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The manual's bills equal a plain calculation from the readings, across a change of the clocks,
 * whether they are cached, pushed down, read from a pair or from rollups. Meters fall silent for
 * months, change sites and get estimates, while readings are deleted and regions move and split.
 */
final class BillsModelTest {
  private static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;
  private static final long DAY = 24 * HOUR;
  private static final LocalDate FIRST = LocalDate.parse("2026-04-01");
  private static final LocalDate CLOCKS_GO_BACK = LocalDate.parse("2026-10-25");
  private static final LocalDate LAST = LocalDate.parse("2026-12-01");
  private static final int METERS = 10;

  /** The first meters are read by an HA pair. */
  private static final int PAIRS = 2;

  private static final String BY_METER =
      """
      sum by (meter) (last_over_time(kwh[step()])
        and topk by (meter) (1, ts_of_last_over_time(kwh[step()])))
      - (sum by (meter) (last_over_time(kwh[100y] offset step())
          and topk by (meter) (1, ts_of_last_over_time(kwh[100y] offset step())))
        or sum by (meter) (first_over_time(kwh[step()])
          and bottomk by (meter) (1, ts_of_first_over_time(kwh[step()]))))
      """;

  private record Place(String meter, String site) {}

  /** Steps that each end a period, from the first date through the last. */
  private record Calendar(LocalDate first, LocalDate last, Period period) {
    QueryTimes times() {
      return new QueryTimes(midnight(first), midnight(last), 0, new CalendarStep(period, BERLIN));
    }
  }

  private static final Calendar MONTHS =
      new Calendar(LocalDate.parse("2026-10-01"), LAST, Period.ofMonths(1));
  private static final Calendar DAYS =
      new Calendar(CLOCKS_GO_BACK.minusDays(3), CLOCKS_GO_BACK.plusDays(16), Period.ofDays(1));

  private final Map<Place, NavigableMap<Long, Double>> model = new HashMap<>();
  private Random random;
  private PairedCluster test;
  private int refusals;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void billsAreWhatTheRegistersRoseBy(long seed) {
    random = new Random(seed);
    test = new PairedCluster(seed, 1, cluster -> cluster.setDay(Duration.ofDays(1)));
    test.change(AdminRequest.Configure.of(ReplicaMarks.INTERVAL, 15 * MINUTE));
    for (int meter = 0; meter < METERS; meter++) {
      install(meter);
    }
    watch(true);
    rollUp();
    watch(false);
    assertThat(test.cachedSteps()).isGreaterThan(200);
    assertThat(refusals).isPositive();
  }

  /** Its readings come in bursts, mostly around a midnight. */
  private void install(int meter) {
    var batch = new BatchBuilder();
    String site = "s" + random.nextInt(4);
    double register = 48_000;
    LocalDate day = FIRST.plusDays(random.nextInt(220));
    for (; day.isBefore(LAST); day = day.plusDays(pick(1, 1, 1, 1, 1, 2, 2, 3, 9, 40, 130))) {
      site = random.nextInt(8) == 0 ? "s" + random.nextInt(4) : site;
      long millis = midnight(day) - pick(0, 1, 14, 30, 100, 600) * MINUTE;
      for (int left = random.nextInt(1, 12); left > 0; left--, millis += 15 * MINUTE) {
        register += random.nextInt(40);
        add(batch, meter, site, millis, register);
      }
      if (meter >= PAIRS && random.nextInt(4) == 0) {
        batch.point(
            "kwh", Map.of("meter", "m" + meter, "site", site), millis * 1_000_000, Row.ABSENT);
      }
    }
    add(batch, meter, site, midnight(LAST) + 9 * HOUR, register);
    test.write(batch);
  }

  private void add(BatchBuilder batch, int meter, String site, long millis, double value) {
    model.computeIfAbsent(new Place("m" + meter, site), _ -> new TreeMap<>()).put(millis, value);
    List<String> senders =
        meter >= PAIRS
            ? List.of("")
            : List.of(List.of("a"), List.of("b"), List.of("a", "b")).get(random.nextInt(3));
    for (String replica : senders) {
      Map<String, String> labels = new HashMap<>(Map.of("meter", "m" + meter, "site", site));
      if (!replica.isEmpty()) {
        labels.put("replica", replica);
      }
      batch.point("kwh", labels, millis * 1_000_000, value);
    }
  }

  private void rearrange() {
    switch (random.nextInt(3)) {
      case 0 -> test.operator.flush(PairedCluster.PATIENCE);
      case 1 -> test.operator.moveAnyRegion();
      default -> test.operator.splitAnyRegion();
    }
    test.world.runFor(Duration.ofMillis(pick(0, 2_000)));
  }

  private void change(boolean takesWrites) {
    int meter = random.nextInt(METERS);
    if (random.nextInt(3) == 0) {
      long after = midnight(FIRST) + random.nextInt(240 * 24) * HOUR;
      delete("m" + meter, after + 1, after + pick(1, 24, 700) * HOUR);
    }
    for (int other = PAIRS; takesWrites && other < METERS - 2; other++) {
      estimate(other);
    }
  }

  /** Replaces one reading by an estimate that may be too high. */
  private void estimate(int meter) {
    var place = new Place("m" + meter, "s" + random.nextInt(4));
    var readings = model.getOrDefault(place, new TreeMap<>());
    if (!readings.isEmpty()) {
      long millis = List.copyOf(readings.keySet()).get(random.nextInt(readings.size()));
      // Half are the last before a gap, which later bills start from.
      boolean ofLast = random.nextBoolean();
      while (ofLast && readings.containsKey(millis + 15 * MINUTE)) {
        millis += 15 * MINUTE;
      }
      var batch = new BatchBuilder();
      add(batch, meter, place.site, millis, Objects.requireNonNull(readings.get(millis)) + 90);
      test.write(batch);
    }
  }

  private void delete(String meter, long first, long last) {
    var selector = Selector.of(List.of(Matcher.equal("meter", meter)));
    var deletion = new Deletion(List.of(selector), first * 1_000_000, last * 1_000_000);
    test.change(new AdminRequest.Delete(deletion, Deletes.Reach.EVERYWHERE));
    model.forEach(
        (place, readings) -> {
          if (place.meter.equals(meter)) {
            readings.subMap(first, true, last, true).clear();
          }
        });
  }

  /** The raw points then begin among the days that are billed. */
  private void rollUp() {
    long rawMillis = Writers.NOW_NANOS / 1_000_000 - midnight(CLOCKS_GO_BACK.plusDays(10));
    double raw = shownChanges();
    var rule =
        new RetentionChange(
            Optional.of(Selector.of(List.of(Matcher.metric("kwh")))),
            Optional.of(rawMillis),
            false,
            Optional.of(1_000L),
            false,
            Optional.of(
                RollupPeriods.after(rawMillis, List.of(new RollupPeriods.Kept(HOUR, 900 * DAY)))));
    test.change(new AdminRequest.ChangeRetention(rule, true, false));
    test.operator.flush(PairedCluster.PATIENCE);
    for (int waits = 0; shownChanges() > 0.8 * raw; waits++) {
      assertThat(waits).as("waits for rollups").isLessThan(60);
      test.world.runFor(Duration.ofSeconds(10));
    }
  }

  /** A bucket shows only its first and last value to this function. */
  private double shownChanges() {
    long end = midnight(LocalDate.parse("2026-11-01"));
    var times = new QueryTimes(end, end, DAY);
    return test.ask("sum(changes(kwh[1y]))", times, PushDown.NONE, false).getFirst().values()[0];
  }

  /** A simulated cache is small, so each panel is asked again after a change before the next is. */
  private void watch(boolean takesWrites) {
    List<Runnable> panels = new ArrayList<>();
    for (Calendar steps : List.of(MONTHS, DAYS)) {
      panels.add(() -> checkDelta("[step()] anchored", steps, 0, 1));
      panels.add(() -> checkDelta("[step()] anchored offset step()", steps, 1, 1));
      panels.add(() -> checkDelta("[3 * step()] anchored offset -step()", steps, -1, 3));
      panels.add(() -> compare(BY_METER, steps, bills(join(Place::meter), steps, 0, 1)));
      panels.add(() -> checkConsumption(steps));
      panels.add(() -> checkTotal(steps));
      panels.add(() -> checkSmoothed(steps));
    }
    panels.add(() -> IntStream.range(0, METERS).forEach(meter -> checkIncrease("m" + meter)));
    for (Runnable panel : panels) {
      panel.run();
      change(takesWrites);
      panel.run();
      rearrange();
    }
  }

  private void checkDelta(String range, Calendar steps, int back, int length) {
    compare("delta(kwh" + range + ")", steps, bills(series(), steps, back, length));
  }

  /** A bill is withheld if its register fell, or has no reading from before. */
  private void checkConsumption(Calendar steps) {
    Map<String, Double> bills = bills(series(), steps, 0, 1);
    for (LocalDate step = steps.first; !step.isAfter(steps.last); step = step.plus(steps.period)) {
      for (var register : series().entrySet()) {
        var readings = register.getValue();
        long after = midnight(step.minus(steps.period));
        for (var each : readings.subMap(after, false, midnight(step), true).entrySet()) {
          var before = readings.lowerEntry(each.getKey());
          if (before == null || each.getValue() < before.getValue()) {
            bills.put(register.getKey() + " " + midnight(step), Double.NaN);
          }
        }
      }
    }
    compare("consumption(kwh[step()])", steps, bills);
  }

  /** Gives the model a reading at each midnight that lies in a gap of up to half an hour. */
  private void checkSmoothed(Calendar steps) {
    var smoothed = series();
    for (NavigableMap<Long, Double> readings : smoothed.values()) {
      for (LocalDate day = FIRST; !day.isAfter(LAST); day = day.plusDays(1)) {
        var before = readings.floorEntry(midnight(day));
        var after = readings.higherEntry(midnight(day));
        if (before != null && after != null && after.getKey() - before.getKey() <= 30 * MINUTE) {
          double slope =
              (after.getValue() - before.getValue()) / (after.getKey() - before.getKey());
          readings.put(
              midnight(day), before.getValue() + slope * (midnight(day) - before.getKey()));
        }
      }
    }
    compare("delta(kwh[step()] smoothed)", steps, bills(smoothed, steps, 0, 1));
  }

  private void checkTotal(Calendar steps) {
    Map<String, Double> total = new TreeMap<>();
    bills(series(), steps, 0, 1)
        .forEach((key, bill) -> total.merge(key.substring(key.indexOf(' ')), bill, Double::sum));
    compare("sum(delta(kwh[step()] anchored))", steps, total);
  }

  private Map<String, NavigableMap<Long, Double>> series() {
    return join(place -> place.meter + place.site);
  }

  /** No register restarts here, so an increase is the bill, or is refused. */
  private void checkIncrease(String meter) {
    var own = series();
    own.keySet().removeIf(key -> !key.startsWith(meter));
    String text = "increase(kwh{meter='%s'}[step()] anchored)".formatted(meter);
    long after = midnight(MONTHS.first.minusMonths(1));
    boolean falls = false;
    for (NavigableMap<Long, Double> readings : own.values()) {
      for (var each : readings.subMap(after, false, midnight(LAST), true).entrySet()) {
        var before = readings.lowerEntry(each.getKey());
        falls |= before != null && each.getValue() < before.getValue();
      }
    }
    if (falls) {
      refusals++;
      assertThatThrownBy(() -> test.ask(text, MONTHS.times(), PairedCluster.BY_SITE, true))
          .hasMessageContaining("meter=\"" + meter + '"')
          .hasMessageContaining("use delta");
    } else {
      compare(text, MONTHS, bills(own, MONTHS, 0, 1));
    }
  }

  private Map<String, NavigableMap<Long, Double>> join(Function<Place, String> name) {
    Map<String, NavigableMap<Long, Double>> joined = new TreeMap<>();
    model.forEach(
        (place, readings) ->
            joined.computeIfAbsent(name.apply(place), _ -> new TreeMap<>()).putAll(readings));
    return joined;
  }

  /** By register and step, for windows of some periods that end some periods before the step. */
  private static Map<String, Double> bills(
      Map<String, NavigableMap<Long, Double>> registers, Calendar steps, int back, int length) {
    Map<String, Double> bills = new TreeMap<>();
    for (LocalDate step = steps.first; !step.isAfter(steps.last); step = step.plus(steps.period)) {
      long through = midnight(step.minus(steps.period.multipliedBy(back)));
      long after = midnight(step.minus(steps.period.multipliedBy(back + length)));
      for (var register : registers.entrySet()) {
        var within = register.getValue().subMap(after, false, through, true);
        if (!within.isEmpty()) {
          var start =
              Objects.requireNonNullElse(
                  register.getValue().floorEntry(after), within.firstEntry());
          bills.put(
              register.getKey() + " " + midnight(step),
              within.lastEntry().getValue() - start.getValue());
        }
      }
    }
    return bills;
  }

  private void compare(String text, Calendar steps, Map<String, Double> bills) {
    Map<String, Double> expected = rounded(bills);
    assertThat(ask(text, steps, PairedCluster.BY_SITE, true)).as(text).isEqualTo(expected);
    PushDown other = random.nextBoolean() ? PushDown.NONE : PairedCluster.BY_SITE;
    assertThat(ask(text, steps, other, false)).as("%s, uncached", text).isEqualTo(expected);
  }

  private Map<String, Double> ask(String text, Calendar steps, PushDown pushDown, boolean cached) {
    Map<String, Double> bills = new TreeMap<>();
    for (Result.Series series : test.ask(text, steps.times(), pushDown, cached)) {
      String name = series.labels().get("meter") + series.labels().get("site");
      for (int at = 0; at < series.millis().length; at++) {
        assertThat(bills.put(name + " " + series.millis()[at], series.values()[at])).isNull();
      }
    }
    return rounded(bills);
  }

  private static Map<String, Double> rounded(Map<String, Double> bills) {
    bills.replaceAll((_, bill) -> Math.rint(bill * 1e4) / 1e4 + 0.0);
    return bills;
  }

  private long pick(long... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static long midnight(LocalDate date) {
    return date.atStartOfDay(BERLIN).toInstant().toEpochMilli();
  }
}
