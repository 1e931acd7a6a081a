package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.promql.model.QueryException;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnchoredTest {
  private static final long MINUTE = 60_000;
  private static final long DAY = 1440 * MINUTE;
  private static final Labels KWH = Labels.of("__name__", "kwh", "meter", "m1");

  private final TestStore store = new TestStore();

  @Test
  void aMeterThatReportsOffTheHourLosesNoReading() {
    for (int reading = 0; reading <= 4 * 96; reading++) {
      store.add(KWH, (15 * reading - 14) * MINUTE, reading);
    }
    assertThat(values("increase(kwh[1d] anchored)", new QueryTimes(DAY, 3 * DAY, DAY)))
        .containsExactly(96, 96, 96);
    assertThat(values("changes(kwh[1d] anchored)", QueryTimes.instant(DAY))).containsExactly(96);
    assertThat(values("delta(kwh[1h] anchored)", QueryTimes.instant(DAY))).containsExactly(4);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 3, 70, 400, 40_000})
  void theEnergyOfAGapGoesToTheWindowInWhichReadingsResume(long days) {
    store.add(KWH, -days * DAY - MINUTE, 90);
    store.add(KWH, -days * DAY, 100);
    store.add(KWH, MINUTE, 170);
    store.add(KWH.with("meter", "new"), MINUTE, 5);
    store.add(KWH.with("meter", "new"), 2 * MINUTE, 7);
    store.add(KWH.with("meter", "steady"), 0, 1);
    store.add(KWH.with("meter", "steady"), MINUTE, 2);
    for (String range : List.of("[5m]", "[1d]", "[31d]")) {
      long end = range.equals("[5m]") ? 5 * MINUTE : range.equals("[1d]") ? DAY : 31 * DAY;
      assertThat(values("sum(increase(kwh" + range + " anchored))", QueryTimes.instant(end)))
          .containsExactly(70 + 2 + 1);
    }
  }

  @Test
  void aSubqueryJoinsMetricsOfWhichOneIsReadAgain() {
    store.add(KWH, -9 * DAY, 1);
    store.add(KWH, 10 * MINUTE, 4);
    store.add(KWH.with("__name__", "old"), -MINUTE, 10);
    store.add(KWH.with("__name__", "old"), 5 * MINUTE, 30);
    String text = "sum_over_time(delta({meter='m1'}[5m] anchored)[10m:5m])";
    assertThat(values(text, QueryTimes.instant(10 * MINUTE))).containsExactly(23);
  }

  @Test
  void aDaysIncreaseRefusesAFallThatIsNoRestart() {
    store.add(KWH, 0, 48_140);
    store.add(KWH, MINUTE, 48_151);
    store.add(KWH, 2 * MINUTE, 48_150);
    QueryTimes end = QueryTimes.instant(DAY);
    assertThatThrownBy(() -> values("sum(increase(kwh[1d] anchored))", end))
        .isInstanceOfSatisfying(
            QueryException.class,
            refusal -> assertThat(refusal.kind()).isEqualTo(QueryException.Kind.EXECUTION))
        .hasMessageContainingAll(KWH.toString(), "1970-01-01T00:02:00Z", "use delta");
    assertThat(values("delta(kwh[1d] anchored)", end)).containsExactly(10);
    assertThat(values("resets(kwh[1d] anchored)", end)).containsExactly(1);

    store.add(KWH, 2 * MINUTE, 3);
    assertThat(values("increase(kwh[1d] anchored)", end)).containsExactly(14);
  }

  @Test
  void smoothedWindowsShareAMetersIntervalAndLoseNothingOfALongerGap() {
    store.add(KWH, -10 * MINUTE, 10);
    store.add(KWH, 5 * MINUTE, 16);
    store.add(KWH, 59 * MINUTE, 20);
    store.add(KWH, 121 * MINUTE, 50);
    long hour = 60 * MINUTE;
    assertThat(values("delta(kwh[1h] smoothed)", new QueryTimes(0, 3 * hour, hour)))
        .containsExactly(4, 6, 30);
  }

  @Test
  void aBareRangeHasAPointAtEachEdge() {
    for (int minute = 0; minute < 4; minute++) {
      store.add(KWH, minute * MINUTE, 2 * minute);
    }
    QueryTimes time = QueryTimes.instant(150_000);
    assertThat(values("kwh[2m] anchored", time)).containsExactly(0, 2, 4, 4);
    assertThat(values("kwh[2m] smoothed", time)).containsExactly(1, 2, 4, 5);
    assertThat(values("kwh[2m] smoothed", QueryTimes.instant(3 * MINUTE))).containsExactly(2, 4, 6);
  }

  private double[] values(String text, QueryTimes times) {
    var shards = store.shards(1, new Random(1));
    var series =
        Results.series(TestStore.run(text, times, true, shards, TestStore.budget()).result());
    assertThat(series).hasSize(1);
    return series.getFirst().values();
  }
}
