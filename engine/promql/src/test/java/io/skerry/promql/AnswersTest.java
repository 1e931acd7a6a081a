package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.promql.pipeline.Stage;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.Parser;
import io.skerry.promql.syntax.Printer;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases that Prometheus' own test scripts lack. */
class AnswersTest {
  private static final QueryTimes LAST_MINUTE = QueryTimes.instant(180_000);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          avg_over_time((sum(abs(g > 0)) or vector(0))[4m:1m]);       {} [0.75]
          min_over_time((sum(abs(g > 0)) or vector(0))[4m:1m]) > 0;   ''
          last_over_time((sum(abs(g > 0)) or vector(0))[4m:1m]);      {} [2.0]
          changes((absent(g > 0) or sum(abs(g)))[4m:1m]);             {} [1.0]
          count_over_time(((g > 0) * five or abs(g * five))[4m:1m]);  {} [4.0]
          """)
  void aSubquerySeesBothSidesOfOrAsOneSeries(String query, String expected) {
    assertAnswer(query, LAST_MINUTE, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          min_over_time((abs(g > 0) or 0 * five)[4m:1m]) > 0;               ''
          sum(avg_over_time((abs(g > 0) or 0 * five)[4m:1m]));              {} [0.75]
          max(changes((abs(g > 0) or 0 * five)[4m:1m]));                    {} [2.0]
          last_over_time((abs(g > 0) or 0 * five)[4m:1m]);                  {} [2.0]
          sum(changes((sum without (q) (g) > 0 or g * 5)[4m:1m]));          {} [3.0]
          min_over_time(abs(old or new)[4m:1m]) > 0;                        ''
          sum(avg_over_time(abs(old or new)[4m:1m]));                       {} [3.0]
          min_over_time(abs({__name__=~"old|new"})[4m:1m]) > 0;             ''
          sum(avg_over_time(abs({__name__=~"old|new"})[4m:1m]));            {} [3.0]
          changes(last_over_time((-{__name__=~"old|new"})[1m:1m])[4m:1m]);    {} [1.0]
          absent_over_time(last_over_time((g > 1 or -g > 0)[4m:1m])[2m:1m]); ''
          """)
  void aSubqueryJoinsMetricsThatHaveLostTheirNames(String query, String expected) {
    assertAnswer(query, LAST_MINUTE, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          last_over_time((g > 0 or -five)[4m:1m]);                 {} [-5.0] g{} [2.0]
          sum(avg_over_time((g > 0 or -g > 0)[4m:1m]));            {} [3.0]
          count(last_over_time({__name__=~"old|new"}[4m:1m]));     {} [2.0]
          sum(max_over_time({__name__=~"g|five"}[4m:1m]));         {} [7.0]
          """)
  void aSubqueryKeepsApartMetricsThatHaveNames(String query, String expected) {
    assertAnswer(query, LAST_MINUTE, expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"abs({__name__=~'g|five'})", "abs(g or on (__name__) five)"})
  void twoValuesAtOneStepOfASubqueryAreRefused(String inner) {
    for (boolean pushDown : List.of(true, false)) {
      assertThatThrownBy(
              () -> answer("sum(max_over_time(" + inner + "[4m:1m]))", LAST_MINUTE, pushDown))
          .isInstanceOf(QueryException.class)
          .hasMessageContaining("same labelset");
    }
  }

  /** Both metrics are always there, and the filter leaves them no step in common. */
  @ParameterizedTest
  @ValueSource(strings = {"%s", "%s or missing", "label_replace(%s, 'q', 'x', '', '')"})
  void aSubqueryJoinsTheMetricsOfOneSelectorThatShareNoStep(String form) {
    String inner = form.formatted("max_over_time({__name__=~'g|falling'}[1m]) > 0");
    assertAnswer("sum(max_over_time((" + inner + ")[4m:1m]))", LAST_MINUTE, "{} [4.0]");
  }

  @Test
  void aNameThatIsCopiedToALabelKeepsMetricsApartInASubquery() {
    assertAnswer(
        "sum(max_over_time(label_replace(abs({__name__=~'g|five'}), 'was', '$1', '__name__',"
            + " '(.+)')[4m:1m]))",
        LAST_MINUTE,
        "{} [7.0]");
  }

  /** {@code g} keeps its name in the first window alone. */
  @Test
  void aStepDoesNotDependOnWhatOtherWindowsHold() {
    String query = "sum(avg_over_time((g < -1 or abs(g > 1) or 0 * five)[2m:1m]))";
    assertAnswer(query, LAST_MINUTE, "{} [1.0]");
    assertAnswer(query, new QueryTimes(0, 180_000, 180_000), "{} [-2.0, 1.0]");
  }

  /** The first two inner windows hold {@code g} alone, and the third both metrics. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          sum(avg_over_time(%s));   {} [2.0]
          count_over_time(%s) > 2;  {} [3.0]
          avg_over_time(%s);        {} [2.0]
          """)
  void aNestedSubquerySplitsNoSeries(String form, String expected) {
    String inner = "max_over_time((abs(g < 0) or 0 * five)[3m:1m]) > 0";
    String outer = "(" + inner + " unless {__name__=~'missing.*'})[3m:1m]";
    assertAnswer(form.formatted(outer), QueryTimes.instant(120_000), expected);
  }

  /** With a range of a minute, each window holds one of the metrics. */
  @ParameterizedTest
  @ValueSource(strings = {"1m", "2m", "4m"})
  void aJoinKeepsOneRowOfResults(String range) {
    var store = new TestStore();
    for (int minute = 0; minute < 5; minute++) {
      store.add(Labels.of("__name__", "odd"), minute * 60_000L, minute % 2);
      store.add(Labels.of("__name__", "five"), minute * 60_000L, 5);
    }
    int steps = 10_000;
    var times = new QueryTimes(0, 24L * (steps - 1), 24);
    var shards = store.shards(1, new Random(1));
    ToLongFunction<String> bytes =
        inner -> {
          QueryBudget budget = TestStore.budget();
          TestStore.run(
              "max_over_time((" + inner + ")[" + range + ":1m])", times, false, shards, budget);
          return budget.reservedBytes();
        };
    assertThat(bytes.applyAsLong("abs(odd > 0) or 0 * five"))
        .isLessThan(bytes.applyAsLong("abs(odd > 0) or 0 * odd") + 8L * steps);
  }

  @Test
  void aSubqueryWithNoMetricNameRunsOnTheNodes() {
    String query = "max(max_over_time(rate({job='a'}[3h])[30d:]))";
    assertThat(TestStore.plan(query, LAST_MINUTE, true, TestStore.budget()).fragments())
        .singleElement()
        .matches(
            fragment ->
                fragment.pipeline().stages().stream()
                    .anyMatch(Stage.OverSubquery.class::isInstance));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{__name__=~'old|new'}", "(old or new)"})
  void aSubqueryMayHoldAMetricWithAndWithoutItsName(String metrics) {
    assertAnswer(
        "absent_over_time((%1$s and g == 1 or 0 * %1$s)[2m:1m])".formatted(metrics),
        new QueryTimes(0, 180_000, 60_000),
        "");
    assertAnswer(
        "absent_over_time((%1$s and g == -2 or 0 * %1$s)[2m:1m])".formatted(metrics),
        new QueryTimes(0, 180_000, 60_000),
        "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          (sum(abs(g > 0)) or vector(0)) * 100;  {} [0.0, 0.0, 100.0, 200.0]
          round(sum(abs(g > 0)) or vector(0));   {} [0.0, 0.0, 1.0, 2.0]
          (g > 0 or -g) * 2;                     {} [4.0, 2.0, 2.0, 4.0]
          g > 0 or -g;                           {} [2.0, 1.0] g{} [1.0, 2.0]
          """)
  void aRangeQueryListsEachSeriesOnce(String query, String expected) {
    assertAnswer(query, new QueryTimes(0, 180_000, 60_000), expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          predict_linear(five[5m], scalar(missing));  {} [NaN]
          predict_linear(five[5m], Inf);              {} [NaN]
          predict_linear(five[5m], 60);               {} [5.0]
          timestamp(+five offset 10s);                {} [180.0]
          absent(+missing{a="1"});                    {} [1.0]
          +five;                                      five{} [5.0]
          clamp_max(five * NaN, -Inf);                {} [-Infinity]
          clamp_min(five * NaN, Inf);                 {} [Infinity]
          clamp(five * NaN, Inf, Inf);                {} [Infinity]
          count_over_time(five[120.0004]);            {} [2.0]
          count_over_time(five[120.0005]);            {} [3.0]
          count_over_time(five[120s1ms]);             {} [3.0]
          """)
  void cornersAreAsInPrometheus(String query, String expected) {
    assertAnswer(query, LAST_MINUTE, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          default_rollup(g[3600s]);        g{} [2.0]
          default_rollup(g[600s]);         ''
          default_rollup(old[3600s]);      ''
          last_over_time(old[3600s]);      old{} [0.0]
          default_rollup(g);               ''
          default_rollup(g offset 27m);    g{} [2.0]
          default_rollup((g < 2)[1h:1m]);  g{} [1.0]
          """)
  void defaultRollupLooksBackUntilAStaleMarker(String query, String expected) {
    assertAnswer(query, QueryTimes.instant(1_800_000), expected);
  }

  @Test
  void aCarriageReturnEndsAComment() {
    assertAnswer("five # twice\r* 2", LAST_MINUTE, "{} [10.0]");
  }

  @Test
  void formattingKeepsAPlus() {
    assertThat(Printer.format(Parser.parseAsWritten("timestamp(+g)"))).isEqualTo("timestamp(+g)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          quantile_over_time(0.5, (1 / (2 - g))[3m:1m]);                 {} [1.0]
          quantile(1, five / 0);                                         {} [Infinity]
          year(vector(-0.5));                                            {} [1969.0]
          rad(vector(1e308)) < bool Inf;                                 {} [1.0]
          deg(vector(1e306)) < bool Inf;                                 {} [1.0]
          histogram_quantile(0.5, label_replace(g, "le", "NaN", "", "")); ''
          """)
  void valuesAtTheEdgesAreRight(String query, String expected) {
    assertAnswer(query, LAST_MINUTE, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          max_over_time(load[10m:1m] offset 1h);                old
          max_over_time(load[10m:1m] @ 3600);                   old
          max_over_time((load offset 20m)[5m:1m] offset 20m);   old
          max_over_time((load @ 7200)[5m:1m] offset 1h);        new
          load @ 3600 - load @ 7200 offset 1h;                  old
          load offset 1h - load;                                new
          scalar(load offset 1h) * load;                        new
          scalar(load) * load offset 1h;                        old
          load offset 1h * on () group_left vector(1);          new
          load offset 1h * on () group_left hour();             new
          """)
  void infoReadsLabelsAtTheTimeThatAllItsVectorsShare(String input, String version) {
    var store = new TestStore();
    for (int minute = 0; minute <= 120; minute++) {
      store.add(Labels.of("__name__", "load", "job", "j"), minute * 60_000L, 1);
      store.add(
          Labels.of("__name__", "target_info", "job", "j", "version", minute < 90 ? "old" : "new"),
          minute * 60_000L,
          1);
    }
    Result result =
        TestStore.run(
                "info(" + input + ")",
                QueryTimes.instant(7_200_000),
                true,
                store.shards(2, new Random(1)),
                TestStore.budget())
            .result();
    assertThat(Results.series(result))
        .map(series -> series.labels().get("version"))
        .containsExactly(version);
  }

  private static void assertAnswer(String query, QueryTimes times, String expected) {
    for (boolean pushDown : List.of(true, false)) {
      assertThat(answer(query, times, pushDown)).as(query).isEqualTo(expected);
    }
  }

  private static String answer(String query, QueryTimes times, boolean pushDown) {
    var store = new TestStore();
    double[] values = {-2, -1, 1, 2};
    for (int minute = 0; minute < values.length; minute++) {
      store.add(Labels.of("__name__", "g"), minute * 60_000L, values[minute]);
      store.add(Labels.of("__name__", "falling"), minute * 60_000L, -2 * values[minute]);
      store.add(Labels.of("__name__", "five"), minute * 60_000L, 5);
      store.add(Labels.of("__name__", "old"), minute * 60_000L, minute < 2 ? 0 : Row.ABSENT);
      store.add(Labels.of("__name__", "new"), minute * 60_000L, minute < 2 ? Row.ABSENT : 6);
    }
    var shards = store.shards(2, new Random(1));
    Result result = TestStore.run(query, times, pushDown, shards, TestStore.budget()).result();
    return String.join(" ", Results.series(result).stream().map(AnswersTest::describe).toList());
  }

  private static String describe(Result.Series series) {
    Labels labels = series.labels();
    return labels.metric()
        + labels.without(Labels.METRIC_NAME)
        + " "
        + Arrays.toString(series.values());
  }
}
