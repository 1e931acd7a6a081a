package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.plan.Division;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.SeriesSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The plans that let a fleet's result be larger than memory. */
class DivisionTest {
  private static final QueryTimes TIMES = new QueryTimes(300_000, 900_000, 60_000);
  private static final int PARTS = 7;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(consumption(a[1m]) and topk by (id) (1, ts_of_last_over_time(a[1m] offset 1m))) or a * 0",
        "sgn(topk by (zone, id) (1, ts_of_last_over_time(a[1h])))",
        "sum by (le) (a * on (zone, id) group_left () topk by (zone, id) (1, b))",
        "count(max by (id) (a) - min by (id) (b))",
        "a > 1 and on () minute() > 7 or b"
      })
  void aBillIsFinishedInParts(String text) {
    var random = new Random(1);
    assertThat(isSameInParts(text, new RandomQueries(random).store().shards(3, random))).isTrue();
  }

  @Test
  void anyQueryThatIsDividedGivesTheSameAnswer() {
    int divided = 0;
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      var queries = new RandomQueries(random);
      List<SeriesSnapshot> shards = queries.store().shards(3, random);
      for (int round = 0; round < 20; round++) {
        divided += isSameInParts(queries.query(), shards) ? 1 : 0;
      }
    }
    assertThat(divided).isGreaterThan(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"and", "unless"})
  void aMaskOfTimesIsAppliedWhereTheSeriesAre(String operator) {
    var random = new Random(2);
    List<SeriesSnapshot> shards = new RandomQueries(random).store().shards(3, random);
    String masked = "sum_over_time((sum_over_time(a[1m]) %s on () (minute() > 7%s))[3m:30s])";
    String text = masked.formatted(operator, "");
    assertThat(TestStore.plan(text, TIMES, true, TestStore.budget()).passesAnyThrough()).isTrue();
    List<Result.Series> joined = answer(masked.formatted(operator, " or none"), shards);
    assertThat(joined).isNotEmpty();
    Results.assertSame(answer(text, shards), joined, true, 0);
  }

  private static List<Result.Series> answer(String text, List<SeriesSnapshot> shards) {
    return Results.series(TestStore.run(text, TIMES, true, shards, TestStore.budget()).result());
  }

  /** False if the query cannot be divided, or fails on this data. */
  private static boolean isSameInParts(String text, List<SeriesSnapshot> shards) {
    List<Result.Series> whole;
    try {
      whole = answer(text, shards);
    } catch (QueryException duplicates) {
      return false;
    }
    QueryBudget budget = TestStore.budget();
    Query query =
        TestStore.plan(text, TIMES, true, budget).alone(0, text.length() % 2 == 0, budget);
    Division division = query.division().orElse(null);
    if (division == null) {
      return false;
    }
    List<List<Partial>> outputs = TestStore.outputs(query, shards, budget);
    List<Result.Series> inParts = new ArrayList<>();
    query.finishInParts(
        IntStream.range(0, PARTS).mapToObj(part -> partOf(outputs, division, part)).iterator(),
        TestStore.budget(),
        inParts::addAll);
    try {
      Results.assertSame(inParts, whole, false, 1e-9);
      inParts.forEach(
          series ->
              series.labels().forEach((name, _) -> assertThat(division.mayYield(name)).isTrue()));
    } catch (AssertionError e) {
      throw new AssertionError(text + ": " + e.getMessage(), e);
    }
    return true;
  }

  private static List<List<Partial>> partOf(List<List<Partial>> all, Division division, int part) {
    return all.stream()
        .map(
            output ->
                output.stream()
                    .filter(each -> division.hashOf(Slice.of(each.labels().key())) % PARTS == part)
                    .toList())
        .toList();
  }
}
