package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.model.QueryException;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import io.skerry.series.SeriesSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class PushDownTest {
  @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
  void pushedDownAnswersEqualPlainOnesWhereverSeriesAre(@ForAll long seed) {
    var random = new Random(seed);
    var queries = new RandomQueries(random);
    TestStore store = queries.store();
    List<SeriesSnapshot> together = store.shards(1, random);
    List<SeriesSnapshot> apart = store.shards(1 + random.nextInt(6), random);
    for (int round = 0; round < 10; round++) {
      String text = queries.query();
      QueryTimes times = queries.times();
      var plain = answer(text, times, false, together);
      var pushed = answer(text, times, true, apart);
      try {
        assertThat(pushed.isPresent()).isEqualTo(plain.isPresent());
        plain.ifPresent(series -> Results.assertSame(pushed.orElseThrow(), series, true, 1e-9));
      } catch (AssertionError e) {
        throw new AssertionError(text + " at " + times + ": " + e.getMessage(), e);
      }
    }
  }

  /** A range query is, by definition, an instant query at each step. */
  @Property(tries = 100, seed = "2", shrinking = ShrinkingMode.OFF)
  void eachStepOfARangeEqualsTheInstantAnswer(@ForAll long seed) {
    var random = new Random(seed);
    var queries = new RandomQueries(random);
    List<SeriesSnapshot> shards = queries.store().shards(3, random);
    for (int round = 0; round < 10; round++) {
      String text = queries.query().replace("end()", "800");
      long at = 500_000 + 70_000L * random.nextInt(8);
      var range = answer(text, new QueryTimes(500_000, 1_000_000, 70_000), true, shards);
      if (range.isPresent()) {
        List<Result.Series> column = new ArrayList<>();
        for (Result.Series series : range.get()) {
          int index = Arrays.binarySearch(series.millis(), at);
          if (index >= 0) {
            column.add(
                new Result.Series(
                    series.labels(), new long[] {at}, new double[] {series.values()[index]}));
          }
        }
        Results.assertSame(
            answer(text, QueryTimes.instant(at), true, shards).orElseThrow(), column, false, 1e-9);
      }
    }
  }

  @Test
  void anAggregationLeavesTheNodesAsOneFragment() {
    String text = "max by (zone) (max_over_time((abs(rate(a[5m])) * 2 > time())[1h:]))";
    List<Fragment> fragments =
        TestStore.plan(text, QueryTimes.instant(0), true, TestStore.budget()).fragments();
    assertThat(fragments).hasSize(1);
    assertThat(fragments.getFirst().pipeline().stages()).hasSize(4);
    assertThat(fragments.getFirst().pipeline().output()).isInstanceOf(Pipeline.Aggregation.class);
  }

  @Test
  void operatorsBetweenTheFieldsOfADeviceStayOnTheNodes() {
    List<Fragment> fragments =
        TestStore.plan("sum(a * b)", QueryTimes.instant(0), true, TestStore.budget()).fragments();
    assertThat(fragments)
        .extracting(fragment -> fragment.pipeline().output().getClass().getSimpleName())
        .containsExactly("KeptAsPartner", "Aggregation");
  }

  @Test
  void tiesGoToTheSmallerLabelsInWhateverOrderSeriesArrive() {
    var store = new TestStore();
    for (int id = 999; id >= 100; id--) {
      store.add(Labels.of("__name__", "a", "id", "" + id), 0, id % 2);
    }
    var picked =
        answer("topk(2, a)", QueryTimes.instant(0), true, store.shards(3, new Random(1)))
            .orElseThrow();
    assertThat(picked)
        .extracting(series -> series.labels().get("id"))
        .containsExactly("101", "103");
  }

  /** Empty if the data makes the query fail, as duplicate matches do. */
  private static Optional<List<Result.Series>> answer(
      String text, QueryTimes times, boolean pushDown, List<SeriesSnapshot> shards) {
    try {
      return Optional.of(
          Results.series(
              TestStore.run(text, times, pushDown, shards, TestStore.budget()).result()));
    } catch (QueryException e) {
      assertThat(e.kind())
          .as("%s: %s", text, e.getMessage())
          .isEqualTo(QueryException.Kind.EXECUTION);
      return Optional.empty();
    }
  }
}
