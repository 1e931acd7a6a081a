package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.codec.Codec;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.Parser;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import io.skerry.series.SeriesSnapshot;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimitsTest {
  private static final QueryTimes NOW = QueryTimes.instant(900_000);
  private final List<SeriesSnapshot> shards =
      new RandomQueries(new Random(1)).store().shards(2, new Random(1));

  @Test
  void mistakesGetAnErrorThatNamesTheCause() {
    refused("sum(a", "1:6: parse error: unexpected end of input");
    refused("a{zone=x}", "expected a quoted label value");
    refused("a{zone=~'\\d'}", "write \\\\ for a backslash");
    refused("a{zone=~'(?=x)'}", "error parsing regexp");
    refused("rate(a)", "expected type range vector, got instant vector");
    refused("rate(sum(a)[5m])", "a subquery is [range:step]");
    refused("rat(a[5m])", "unknown function with name \"rat\"");
    refused("a[5min]", "bad number or duration syntax");
    refused("{zone=~'.*'}", "at least one non-empty matcher");
    refused("rate(a[5m] smoothed anchored)", "must follow a selector's range, once");
    refused("rate(a[5m:] smoothed)", "must follow a selector's range");
    refused("a anchored", "must follow a selector's range");
    refused("rate(a[5m:] anchored)", "must follow a selector's range");
    refused("info(a, b)", "expected label selectors");
    refused("1 > 2", "BOOL");
    refused("timezone_offset('Berlin')", "is not a time zone");
    refused("rate(a[0.0004])", "must be greater than 0");
    refused("sum_over_time(nope(a)[1ms:1h])", "unknown function");
  }

  @Test
  void oversizedQueriesAreRefusedBeforeTheyRun() {
    refused("(".repeat(20_000), "nested more than 100");
    refused("(".repeat(90) + "a" + ("+a".repeat(100) + ")").repeat(90), "nested more than 256");
    refused("a" + "+a".repeat(20_000), "nested more than 256");
    refused("a[" + "-".repeat(20_000) + "1]", "nested more than 100");
    refused(" ".repeat(70_000), "longer than");
    refused("# it's\n" + "a or ".repeat(14_000) + "a # '", "outside of quotes");
    refused("a{zone='" + "x".repeat(1 << 20) + "'}", "longer than");
    refused("sum_over_time(a[1y:1s])", "more than 1000000 steps");
    refused("a[999y]", "bad number or duration");
  }

  @Test
  void theDeepestQueriesFitOnASmallStack() throws Exception {
    for (String wrapper :
        List.of(
            "sort(X)",
            "sum(X)",
            "absent(X)",
            "vector(scalar(X))",
            "last_over_time(X[1m:])",
            "X or b")) {
      var task =
          new FutureTask<>(
              () -> {
                for (String text = "sum(a)"; ; text = wrapper.replace("X", text)) {
                  TestStore.run(text, NOW, true, shards, TestStore.budget());
                }
              });
      Thread.ofPlatform().stackSize(512 << 10).start(task);
      assertThatThrownBy(task::get).hasMessageContaining("nested more than");
    }
  }

  @Test
  void aValueThatDoublesWithEachCallRunsOutOfBudget() {
    String text = "label_join(".repeat(60) + "a" + ",'id','','id','id')".repeat(60);
    refused(text, "MiB of memory");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m * on () group_left (note) info",
        "info * on () group_right (note) m",
        "label_replace(m, 'LONG', '1', '', '')",
        "label_join(m, 'LONG', '', 'id')"
      })
  void labelsThatAreCopiedToEachSeriesAreCharged(String query) {
    assertThat(countOverManySeries(query, "x")).isEqualTo(1000);
    assertThatThrownBy(() -> countOverManySeries(query, "x".repeat(16_000)))
        .hasMessageContaining("MiB of memory");
  }

  @Test
  void theSignaturesOfAJoinAreCharged() {
    String wide = "label_replace(m, 'LONG', '1', '', '')";
    String name = "x".repeat(2400);
    assertThat(countOverManySeries("m and on (id) " + wide, name)).isEqualTo(1000);
    assertThatThrownBy(() -> countOverManySeries("m unless ignoring (le) " + wide, name))
        .hasMessageContaining("MiB of memory");
  }

  @Test
  void labelsThatAreReplacedAgainAndAgainAreChargedOnce() {
    String query = "label_replace(".repeat(10) + "m" + ", 'LONG', '1', '', '')".repeat(10);
    assertThat(countOverManySeries(query, "x".repeat(1000))).isEqualTo(1000);
  }

  @Test
  void scalarsThatAreTooLargeToSendAreAppliedOnTheGateway() {
    String text = "count_over_time((a" + " < time() + 1e9".repeat(5) + ")[3d:1s])";
    Query query = TestStore.plan(text, NOW, true, TestStore.budget());
    assertThat(Codec.of(Pipeline.class).encode(query.fragments().getFirst().pipeline()).length)
        .isBetween(1 << 20, 5 << 20);
    var store = new TestStore();
    store.add(Labels.of("__name__", "a"), 0, 1);
    Result result =
        TestStore.run(text, NOW, true, store.shards(1, new Random(1)), TestStore.budget()).result();
    assertThat(Results.series(result).getFirst().values()).containsExactly(300);
  }

  /** Counts the result, with 4 MiB of memory and the text in place of LONG. */
  private static double countOverManySeries(String query, String text) {
    var store = new TestStore();
    store.add(Labels.of("__name__", "info", "note", text), 900_000, 1);
    for (int id = 0; id < 1000; id++) {
      store.add(Labels.of("__name__", "m", "id", "" + id, "le", "+Inf"), 900_000, 1);
    }
    Result result =
        TestStore.run(
                "count(" + query.replace("LONG", text) + ")",
                NOW,
                true,
                store.shards(1, new Random(1)),
                new QueryMemory(8 << 20).newBudget())
            .result();
    return Results.series(result).getFirst().values()[0];
  }

  @Test
  void theExpressionsOfRelabelingAreChargedToTheQuery() {
    String text = "label_replace(".repeat(20) + "a" + ",'id','$1','id','(x{1000}){18}')".repeat(20);
    refused(text, "MiB of memory");
  }

  @Test
  void aSelectorThatIsTooLargeCanStillNameAStoredOne() {
    String text = "a{id=~`" + ".?\\Q\\E{1000}".repeat(12) + "`}";
    refused(text, "too large");
    assertThatThrownBy(() -> Parser.parseSelector(text)).hasMessageContaining("too large");
    assertThat(Parser.parseStoredSelector(text).getLast().matches("m1")).isTrue();
  }

  @Test
  void largeQueriesLeaveMemoryForSmallOnes() {
    var memory = new QueryMemory(64 << 20);
    memory.newBudget().reserve(30 << 20);
    assertThatThrownBy(() -> memory.newBudget().reserve(30 << 20))
        .hasMessageContaining("other queries");
    memory.newBudget().reserve(18 << 20);
    assertThat(
            Results.series(TestStore.run("sum(a)", NOW, true, shards, memory.newBudget()).result()))
        .hasSize(1);
  }

  @Test
  void aClosedBudgetStopsTheQuery() {
    QueryBudget budget = TestStore.budget();
    budget.close();
    assertThatThrownBy(() -> TestStore.run("sum(a)", NOW, true, shards, budget))
        .hasMessageContaining("cancelled");
  }

  private void refused(String text, String cause) {
    assertThatThrownBy(
            () -> TestStore.run(text, NOW, true, shards, new QueryMemory(8 << 20).newBudget()))
        .isInstanceOf(QueryException.class)
        .hasMessageContaining(cause);
  }
}
