package io.skerry.storage.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.Spelling;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.RollupPeriods;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is finer than a bucket: short windows, deletes that cut one, and writes into one. */
final class RollupReadsTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;
  private static final long START = Instant.parse("2026-03-10T00:00:00Z").toEpochMilli();
  private static final Policy HOURLY =
      Policy.KEEP_ALL.withPeriod(
          HOUR, RollupPeriods.after(HOUR, List.of(new RollupPeriods.Kept(HOUR, Policy.FOREVER))));

  private final RolledUpRegion region = new RolledUpRegion(16 << 20);

  /** A counter that gains 60 a minute, for three hours. */
  @BeforeEach
  void rollUp() throws IOException {
    for (int minute = 1; minute <= 180; minute++) {
      region.write("kwh", "m", "", START + minute * MINUTE, 60.0 * minute);
      if (minute % 15 == 0) {
        region.write("kwh", "slow", "", START + minute * MINUTE, 1.0 * minute);
      }
    }
    region.flush();
    assertThat(region.rollUpOnce(HOURLY, START + 10 * HOUR)).isTrue();
  }

  private Collection<Double> hourly(String text, String meter) {
    return region
        .query(text, START + HOUR, START + 3 * HOUR, HOUR)
        .getOrDefault(meter, new TreeMap<>())
        .values();
  }

  private Collection<Double> byMinute(String text) {
    return region
        .query(text, START + 10 * MINUTE, START + 3 * HOUR, MINUTE)
        .getOrDefault("m", new TreeMap<>())
        .values();
  }

  @Test
  void bucketsKeepTheSpellingsOfTheirSeries() throws IOException {
    var lines = new RolledUpRegion(16 << 20);
    lines.writeLine("a", "b_c", "a", START + 1);
    lines.writeLine("a_b", "c", "a_b", START + 1);
    lines.flush();
    assertThat(lines.rollUpOnce(HOURLY, START + 100 * HOUR)).isTrue();
    Set<String> found = new TreeSet<>();
    lines
        .view()
        .spellings(
            Selection.of(),
            ScanGuard.NONE,
            key -> found.add(key.toLabels().get("meter") + "=" + key.spelling()));
    assertThat(found).containsExactly("a=" + Spelling.of("a"), "a_b=" + Spelling.of("a_b"));
  }

  @Test
  void aNanOrARestartInsideABucketChangesNoBill() throws IOException {
    var odd = new RolledUpRegion(16 << 20);
    long end = START + 24 * HOUR;
    for (int minute = -60; minute <= 1440; minute++) {
      long millis = START + minute * MINUTE;
      odd.write("kwh", "nan", "", millis, minute == 635 ? Double.NaN : 48_000.0 + minute);
      odd.write("kwh", "restart", "", millis, minute < 5 ? 60.0 + minute : minute - 5.0);
      odd.write("kw", "gauge", "", millis, minute % 2 == 0 ? 1.0 : 9.0);
    }
    odd.flush();
    var bills = odd.query("consumption(kwh[1d])", end, end, HOUR);
    var rises = odd.query("increase(kwh[1d] anchored)", end, end, HOUR);
    var quarters =
        RollupPeriods.after(HOUR, List.of(new RollupPeriods.Kept(15 * MINUTE, Policy.FOREVER)));
    for (Policy policy : List.of(Policy.KEEP_ALL.withPeriod(HOUR, quarters), HOURLY)) {
      odd.rollUp(policy, end + 10 * HOUR);
      assertThat(odd.query("consumption(kwh[1d])", end, end, HOUR)).isEqualTo(bills);
      assertThat(odd.query("increase(kwh[1d] anchored)", end, end, HOUR)).isEqualTo(rises);
    }
    Map<String, Integer> pieces = new TreeMap<>();
    var series = odd.view().open(Selection.of().withUse(Selection.Use.COUNTERS), ScanGuard.NONE);
    while (series.next()) {
      pieces.put(series.key().toLabels().get("meter"), series.buckets().size());
    }
    assertThat(pieces).isEqualTo(Map.of("gauge", 25, "nan", 26, "restart", 26));
  }

  /** A bucket is parted only at its first NaN, and 0.9.0 parted it at none. */
  @Test
  void aNanThatOnlyABucketsSumShowsWithholdsTheBill() throws IOException {
    var odd = new RolledUpRegion(16 << 20);
    for (int minute = -60; minute <= 120; minute++) {
      double kwh = minute == 10 || minute == 45 ? Double.NaN : 48_000.0 + minute;
      odd.write("kwh", "nan", "", START + minute * MINUTE, kwh);
    }
    odd.flush();
    long end = START + 2 * HOUR;
    var bills = odd.query("consumption(kwh[90m])", end, end, HOUR);
    assertThat(bills.toString()).contains("NaN");
    odd.rollUp(HOURLY, end + 10 * HOUR);
    assertThat(odd.query("consumption(kwh[90m])", end, end, HOUR)).isEqualTo(bills);
  }

  @Test
  void anExportHasEachBucketsLastPoint() {
    var exported = region.points(Selection.of(), ScanGuard.NONE);
    assertThat(exported.get("m"))
        .isEqualTo(
            Map.of(START + HOUR, 3600.0, START + 2 * HOUR, 7200.0, START + 3 * HOUR, 10800.0));
    assertThat(exported.get("slow"))
        .isEqualTo(Map.of(START + HOUR, 60.0, START + 2 * HOUR, 120.0, START + 3 * HOUR, 180.0));
  }

  @Test
  void shortWindowsDrawAGraphOfTheUsualHeight() {
    assertThat(byMinute("kwh"))
        .hasSize(171)
        .containsOnly(60.0, 3600.0, 3660.0, 7200.0, 7260.0, 10800.0);
    assertThat(byMinute("count_over_time(kwh[5m])")).hasSize(171).containsOnly(5.0);
    for (String slope : List.of("rate", "irate", "deriv")) {
      assertThat(byMinute(slope + "(kwh[5m])"))
          .hasSize(171)
          .allMatch(each -> Math.abs(each - 1) < 1e-9);
    }
    assertThat(byMinute("max_over_time(kwh[5m])"))
        .hasSize(171)
        .containsOnly(3600.0, 7200.0, 10800.0);
    assertThat(byMinute("quantile_over_time(0.5, kwh[5m])")).hasSize(171);
  }

  @ParameterizedTest
  @ValueSource(
      doubles = {Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.MAX_VALUE, -1e308})
  void extremeValuesGiveWhatTheRawPointsGave(double extreme) throws IOException {
    var other = new RolledUpRegion(16 << 20);
    for (int minute = 1; minute <= 240; minute++) {
      double value =
          switch (minute) {
            case 61, 62, 90, 130, 131 -> extreme;
            case 190, 191 -> -extreme;
            default -> minute;
          };
      other.write("kwh", "m", "", START + minute * MINUTE, value);
    }
    other.flush();
    Supplier<List<Object>> answers =
        () ->
            Stream.of("increase", "delta", "sum_over_time", "avg_over_time", "count_over_time")
                .<Object>map(
                    each -> other.query(each + "(kwh[2h])", START + HOUR, START + 5 * HOUR, HOUR))
                .toList();
    List<Object> ofRawPoints = answers.get();

    assertThat(other.rollUpOnce(HOURLY, START + 10 * HOUR)).isTrue();

    assertThat(other.points(Selection.of(), ScanGuard.NONE).get("m")).hasSizeLessThan(20);
    assertThat(answers.get()).isEqualTo(ofRawPoints);
  }

  @Test
  void aDeleteTakesEachBucketThatItCutsAndNoOther() throws IOException {
    for (String meter : List.of("m", "slow")) {
      region.delete(meter, START + 10 * MINUTE, START + 20 * MINUTE);
    }
    for (int round = 0; round < 2; round++) {
      assertThat(hourly("count_over_time(kwh[1h])", "m")).containsExactly(60.0, 60.0);
      assertThat(hourly("count_over_time(kwh[1h])", "slow")).containsExactly(4.0, 4.0);
      assertThat(hourly("kwh", "m")).containsExactly(7200.0, 10800.0);
      region.purge();
    }
  }

  @Test
  void lookUpsListRolledUpSeriesUntilTheyAreErased() throws IOException {
    region.delete("slow", 0, START + 3 * HOUR);
    for (int round = 0; round < 2; round++) {
      Set<String> texts = new TreeSet<>();
      LabelSink sink =
          (bytes, from, to) -> {
            texts.add(new String(bytes, from, to - from, StandardCharsets.UTF_8));
            return true;
          };
      region.view().labelNames(Selection.of(), ScanGuard.NONE, sink);
      region.view().labelValues("meter", Selection.of(), ScanGuard.NONE, sink);
      region
          .view()
          .labelValues("__name__", Selection.of(Matcher.equal("meter", "m")), ScanGuard.NONE, sink);
      assertThat(texts).containsExactly("__name__", "kwh", "m", "meter");
      region.purge();
    }
  }

  @Test
  void aRepeatedWriteThatLandsLateIsNotCountedTwice() throws IOException {
    for (int minute = 1; minute <= 90; minute++) {
      region.write("kwh", "m", "", START + minute * MINUTE, 60.0 * minute);
    }
    region.flush();
    for (int round = 0; round < 2; round++) {
      assertThat(hourly("count_over_time(kwh[1h])", "m")).containsExactly(60.0, 60.0, 60.0);
      assertThat(hourly("sum_over_time(kwh[1h])", "m"))
          .containsExactly(109_800.0, 325_800.0, 541_800.0);
      assertThat(region.rollUpOnce(HOURLY, START + 10 * HOUR)).isEqualTo(round == 0);
    }
  }
}
